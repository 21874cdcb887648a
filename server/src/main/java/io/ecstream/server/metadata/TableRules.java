package io.ecstream.server.metadata;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.models.ModelHistory;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MarkedEntries;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ReportTables;
import io.ecstream.server.wire.RetainBackupTables;
import io.ecstream.server.wire.SavedModel;
import io.ecstream.server.wire.SkipInput;
import io.ecstream.server.wire.SkipPlan;
import java.util.Set;
import java.util.stream.Stream;

/** Ties the models of the metadata to the tables of the {@link TableRegistry}. */
public final class TableRules {
  /**
   * The three kinds of kept versions then take 3/16 of a disk. Beside the backlog's half and the
   * free eighth, as much is left for the tables of checkpoints, without which no input is released.
   */
  private static final int DISK_BYTES_PER_HISTORY_BYTE = 16;

  private TableRules() {}

  /** Returns the disk space for the tables of one kind of kept versions. */
  public static long getMaxHistoryTableBytes(MetadataState state) {
    return state.getSessions().findMinDiskBytes() / DISK_BYTES_PER_HISTORY_BYTE;
  }

  static Outcome applyReport(MetadataState state, String nodeId, ReportTables report) {
    if (state.getClusterVersion() >= ClusterVersion.V6) {
      state.getSessions().recordDiskBytes(nodeId, report.getDiskBytes());
    }
    return state.getTables().applyReport(nodeId, report);
  }

  /** Returns the models that {@code next} adds to metadata whose checkpoint is {@code current}. */
  public static Stream<ByteString> streamModels(Checkpoint next, Checkpoint current) {
    return Stream.concat(
        Stream.of(next.getModel()),
        ModelHistory.listUnsavedModels(next, current).stream()
            .map(saved -> saved.getState().getModel()));
  }

  /** Returns the models that {@code plan} adds to the order. */
  public static Stream<ByteString> streamModels(SkipPlan plan) {
    return plan.getMarkedEntriesList().stream().map(marked -> marked.getSkip().getNextModel());
  }

  /** Returns whether the sinks cannot score {@code entry}, because its hashed weights are lost. */
  public static boolean lacksTable(MetadataState state, OrderedBatch entry) {
    if (state.getTables().listTables().isEmpty() || !entry.hasRecord() || entry.hasSkip()) {
      return false;
    }
    BatchOrder order = state.getOrder();
    for (long batch = entry.getBatch() - 1;
        batch >= order.getCheckpoint().getNextBatch();
        batch--) {
      OrderedBatch earlier = order.getBatch(batch);
      if (!earlier.getSkip().getNextModel().isEmpty()) {
        return state.getTables().isLost(earlier.getSkip().getNextModel());
      }
      if (!earlier.getRestoredModel().isEmpty()) {
        return state.getTables().isLost(earlier.getRestoredModel());
      }
      if (earlier.getSkip().getResetsHashedWeights()
          || (earlier.hasRecord() && !earlier.hasSkip())) {
        return false;
      }
    }
    return state.getTables().isLost(order.getCheckpoint().getModel());
  }

  static boolean areTablesSafe(MetadataState state, Checkpoint next) {
    return streamModels(next, state.getOrder().getCheckpoint()).allMatch(state.getTables()::isSafe);
  }

  static Outcome saveExport(MetadataState state, Checkpoint exported, MetadataLimits limits) {
    return state.getTables().isSafe(exported.getModel())
        ? state.getModelHistory().saveExport(exported, state.getOrder().getCheckpoint(), limits)
        : TableRegistry.UNSAFE_TABLE;
  }

  /** A plan with a table that is not safe closes its survey without a skip. */
  static Outcome applySkipStep(MetadataState state, SkipInput step) {
    boolean isSafe = streamModels(step.getPlan()).allMatch(state.getTables()::isSafe);
    Outcome outcome =
        state
            .getSkips()
            .applyStep(
                isSafe ? step : step.toBuilder().setCancel(true).build(),
                state.getOrder(),
                state.getSubscriptions().getRetainedOffset());
    if (outcome instanceof Outcome.Answered) {
      for (MarkedEntries marked : step.getPlan().getMarkedEntriesList()) {
        state.getTables().retainUntil(marked.getSkip().getNextModel(), marked.getEndBatch());
      }
    }
    return isSafe ? outcome : TableRegistry.UNSAFE_TABLE;
  }

  /** Adds the tables of {@code command}, the checkpoint and the history to a backup's lease. */
  static Outcome retainBackupTables(MetadataState state, RetainBackupTables command) {
    if (!command.getTableIdsList().stream().allMatch(id -> state.getTables().isSafe(id))) {
      return TableRegistry.UNSAFE_TABLE;
    }
    Set<Long> ids = listModelTables(state);
    ids.addAll(command.getTableIdsList());
    return state.getBackupLeases().retainTables(command.getToken(), ids);
  }

  /** Call after a change of the checkpoint, the history, a lease or a request. */
  static void releaseTables(MetadataState state) {
    if (!state.getTables().listTables().isEmpty()) {
      long maxTableBytes = getMaxHistoryTableBytes(state);
      if (maxTableBytes < LimitSets.MAX_HISTORY_TABLE_BYTES) {
        state.getModelHistory().evictTables(maxTableBytes);
      }
      Set<Long> ids = listModelTables(state);
      state.getBackupLeases().listLeases().forEach(lease -> ids.addAll(lease.getTableIdsList()));
      state.getTables().releaseTables(ids, state.getOrder().getCheckpoint().getNextBatch());
    }
  }

  /** Returns the tables of the checkpoint and the history. */
  static Set<Long> listModelTables(MetadataState state) {
    return TableRegistry.listTableIds(
        Stream.concat(
                Stream.of(state.getOrder().getCheckpoint()),
                state.getModelHistory().listModels().stream().map(SavedModel::getState))
            .map(Checkpoint::getModel));
  }
}
