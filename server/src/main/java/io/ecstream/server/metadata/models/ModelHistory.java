package io.ecstream.server.metadata.models;

import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.HistoryTier;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SavedModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The saved model versions. Periodic versions, exports and the versions around changes each have
 * {@code max_history_bytes}, and {@code max_history_table_bytes} for their hashed weights, so that
 * frequent exports evict no version of another kind.
 */
public final class ModelHistory {
  /** Also bounds the number of versions. */
  private static final int MIN_CHARGE_BYTES = 1 << 10;

  /** Bounds the number of tables, each of which may occupy a file of its own. */
  private static final int MIN_TABLE_CHARGE_BYTES = 2 << 20;

  /** The files of a small disk are smaller, so that this many fit the space of one kind. */
  private static final int MIN_TABLE_FILE_COUNT = 32;

  private final JobTable jobs;

  /** Each list is in the order of eviction: by expiry for this one, by insertion for the others. */
  private final List<SavedModel> periodicModels = new ArrayList<>();

  private final List<SavedModel> exportedModels = new ArrayList<>();
  private final List<SavedModel> changeModels = new ArrayList<>();

  public ModelHistory(MetadataSnapshot snapshot, JobTable jobs) {
    this.jobs = jobs;
    snapshot.getSavedModelsList().forEach(model -> selectList(model.getReason()).add(model));
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    streamModels().forEach(snapshot::addSavedModels);
  }

  /** Returns the saved versions whose job is kept. One checkpoint can occur for several reasons. */
  public List<SavedModel> listModels() {
    return streamModels()
        .filter(model -> jobs.containsEpoch(model.getState().getJobEpoch()))
        .toList();
  }

  public Outcome saveExport(Checkpoint state, Checkpoint checkpoint, MetadataLimits limits) {
    exportedModels.removeIf(model -> model.getState().getNextBatch() == state.getNextBatch());
    exportedModels.add(
        copyReportTime(
            SavedModel.newBuilder().setState(state).setReason(Reason.REASON_EXPORT).build(),
            checkpoint));
    evictModels(exportedModels, limits);
    return Outcome.APPLIED;
  }

  /** Saves versions if {@code next} replaces {@code previous} as the cluster's checkpoint. */
  public void recordCheckpoint(Checkpoint previous, Checkpoint next, MetadataLimits limits) {
    if (next.getNextBatch() <= previous.getNextBatch()) {
      return;
    }
    if (next.getChangeModelsCount() > 0) {
      listUnsavedModels(next, previous)
          .forEach(model -> changeModels.add(copyReportTime(model, next)));
      evictModels(changeModels, limits);
    }
    exportedModels.replaceAll(
        model ->
            model.getState().getNextBatch() > previous.getNextBatch()
                ? copyReportTime(model, next)
                : model);
    long previousMillis = UptimeClock.getUptimeMillis(previous);
    long nextMillis = UptimeClock.getUptimeMillis(next);
    long retentionMillis = 0;
    for (HistoryTier tier : limits.getHistoryTiersList()) {
      long intervalMillis = tier.getIntervalMillis();
      if (previousMillis / intervalMillis < nextMillis / intervalMillis) {
        retentionMillis = Math.max(retentionMillis, tier.getRetentionMillis());
      }
    }
    if (retentionMillis > 0 && previous.getNextBatch() > 0) {
      periodicModels.removeIf(model -> model.getExpiryMillis() < nextMillis);
      periodicModels.add(
          SavedModel.newBuilder()
              .setState(previous)
              .setReason(Reason.REASON_PERIODIC)
              .setExpiryMillis(nextMillis + retentionMillis)
              .build());
      periodicModels.sort(Comparator.comparingLong(SavedModel::getExpiryMillis));
      evictModels(periodicModels, limits);
    }
  }

  /** Evicts versions until the tables of each kind fit {@code maxTableBytes} of a small disk. */
  public void evictTables(long maxTableBytes) {
    List.of(periodicModels, exportedModels, changeModels)
        .forEach(models -> evictTables(models, maxTableBytes));
  }

  /** Returns the change_models of {@code latest} whose change is not before {@code checkpoint}. */
  public static List<SavedModel> listUnsavedModels(Checkpoint latest, Checkpoint checkpoint) {
    return latest.getChangeModelsList().stream()
        .filter(model -> getChangeBatch(model) >= checkpoint.getNextBatch())
        .toList();
  }

  /**
   * Gives {@code model} the report time of {@code checkpoint}, if that is the first to reach it.
   */
  private static SavedModel copyReportTime(SavedModel model, Checkpoint checkpoint) {
    Checkpoint state = model.getState();
    return state.hasReportTimeMillis()
            || !checkpoint.hasReportTimeMillis()
            || state.getNextBatch() > checkpoint.getNextBatch()
        ? model
        : model.toBuilder()
            .setState(state.toBuilder().setReportTimeMillis(checkpoint.getReportTimeMillis()))
            .build();
  }

  private static long getChangeBatch(SavedModel model) {
    long nextBatch = model.getState().getNextBatch();
    return model.getReason() == Reason.REASON_AFTER_CHANGE ? nextBatch - 1 : nextBatch;
  }

  private Stream<SavedModel> streamModels() {
    return Stream.of(periodicModels, exportedModels, changeModels).flatMap(List::stream);
  }

  private List<SavedModel> selectList(Reason reason) {
    return switch (reason) {
      case REASON_PERIODIC -> periodicModels;
      case REASON_EXPORT -> exportedModels;
      default -> changeModels;
    };
  }

  private static void evictModels(List<SavedModel> models, MetadataLimits limits) {
    long chargedBytes = models.stream().mapToLong(ModelHistory::getCharge).sum();
    while (chargedBytes > limits.getMaxHistoryBytes()) {
      chargedBytes -= getCharge(models.removeFirst());
    }
    while (sumTableCharges(models, MIN_TABLE_CHARGE_BYTES) > limits.getMaxHistoryTableBytes()) {
      models.removeFirst();
    }
  }

  /** Returns the last of {@code models} whose tables take at most {@code maxTableBytes}. */
  public static List<SavedModel> listFittingModels(List<SavedModel> models, long maxTableBytes) {
    List<SavedModel> fitting = new ArrayList<>(models);
    evictTables(fitting, maxTableBytes);
    return fitting;
  }

  private static void evictTables(List<SavedModel> models, long maxTableBytes) {
    long minChargeBytes = Math.min(MIN_TABLE_CHARGE_BYTES, maxTableBytes / MIN_TABLE_FILE_COUNT);
    while (sumTableCharges(models, minChargeBytes) > maxTableBytes) {
      models.removeFirst();
    }
  }

  /** Returns whether the history has room for the tables of {@code models}, as one kind. */
  public static boolean hasRoomForTables(List<SavedModel> models) {
    return sumTableCharges(models, MIN_TABLE_CHARGE_BYTES) <= LimitSets.MAX_HISTORY_TABLE_BYTES;
  }

  private static long sumTableCharges(List<SavedModel> models, long minChargeBytes) {
    return models.stream()
        .map(model -> TableRegistry.findReference(model.getState().getModel()))
        .filter(Objects::nonNull)
        .distinct()
        .mapToLong(table -> Math.max(minChargeBytes, table.estimateSnapshotBytes()))
        .sum();
  }

  private static long getCharge(SavedModel model) {
    return Math.max(MIN_CHARGE_BYTES, model.getSerializedSize());
  }
}
