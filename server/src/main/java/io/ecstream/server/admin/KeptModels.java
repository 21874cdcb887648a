package io.ecstream.server.admin;

import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ModelSummary;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.ModelHistory;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.SavedModel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The model versions that a sink can return: the initial one, the saved ones and its own. */
final class KeptModels {
  /**
   * The longest interval between periodic versions, which is the precision of a selection by time.
   */
  private static final long MAX_SAVE_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

  private final Learner initialLearner;
  private final long clusterUptimeMillis;
  private final long scoredBatchCount;

  /** Of the entries of one next_batch, that with the highest reason. */
  private final NavigableMap<Long, SavedModel> modelsByBatch = new TreeMap<>();

  /** {@code latest} is the sink's latest state, and must not precede the cluster's checkpoint. */
  KeptModels(MetadataState state, Checkpoint latest, Learner initialLearner, long nowMillis) {
    this.initialLearner = initialLearner;
    scoredBatchCount = latest.getNextBatch();
    Checkpoint checkpoint = state.getOrder().getCheckpoint();
    clusterUptimeMillis =
        checkpoint.getNextBatch() == 0 ? 0 : findUptimeMillis(checkpoint, Long.MAX_VALUE);
    addModel(SavedModel.newBuilder().setReason(Reason.REASON_INITIAL).build());
    state.getModelHistory().listModels().forEach(this::addModel);
    ModelHistory.listUnsavedModels(latest, state.getOrder().getCheckpoint())
        .forEach(this::addModel);
    addModel(
        SavedModel.newBuilder()
            .setState(latest.toBuilder().clearChangeModels())
            .setReason(Reason.REASON_LATEST)
            .build());
    orderTimes(checkpoint, nowMillis);
  }

  List<ModelSummary> listSummaries() {
    return modelsByBatch.values().stream()
        .map(
            saved ->
                ModelSummary.newBuilder()
                    .setModelVersion(readVersion(saved))
                    .setNextBatch(saved.getState().getNextBatch())
                    .setNextOffset(saved.getState().getNextOffset())
                    .setJobEpoch(saved.getState().getJobEpoch())
                    .setIsFrozen(saved.getState().getIsFrozen())
                    .setTimeMillis(saved.getState().getTimeMillis())
                    .setReason(saved.getReason())
                    .setChangeKind(saved.getChangeKind())
                    .build())
        .toList();
  }

  Optional<Checkpoint> findModel(ExportModelRequest request) {
    Stream<SavedModel> newestFirst = modelsByBatch.descendingMap().values().stream();
    Stream<SavedModel> candidates =
        switch (request.getSelectionCase()) {
          case MODEL_VERSION ->
              modelsByBatch.values().stream()
                  .filter(saved -> readVersion(saved) == request.getModelVersion());
          case TIME_MILLIS ->
              newestFirst
                  .filter(
                      saved ->
                          saved.getState().getNextBatch() == 0
                              ? startsAtInitialVersion()
                                  || precedesTraining(request.getTimeMillis())
                              : saved.getState().getTimeMillis() != 0)
                  .filter(saved -> saved.getState().getTimeMillis() <= request.getTimeMillis());
          case SELECTION_NOT_SET -> newestFirst;
        };
    return candidates.findFirst().map(SavedModel::getState);
  }

  /**
   * Returns a version before {@code selected} that has a later time. Then a clock was wrong, and
   * {@code selected} may not have existed at the requested time.
   */
  Optional<Long> findConflictingVersion(Checkpoint selected) {
    return modelsByBatch.headMap(selected.getNextBatch()).values().stream()
        .filter(saved -> saved.getState().getTimeMillis() > selected.getTimeMillis())
        .findFirst()
        .map(this::readVersion);
  }

  /**
   * Returns whether another sink may have computed a version after {@code selected}, from the
   * entries below {@code nextBatch}, whose time this sink cannot bound.
   */
  boolean mayLackSuccessor(Checkpoint selected, long nextBatch) {
    return selected.getNextBatch() >= scoredBatchCount && selected.getNextBatch() < nextBatch;
  }

  /**
   * Returns whether version 0, which has no time, directly precedes the other kept versions. Once
   * the first of those have expired, it would stand for days of training. Without the time of the
   * first entry, the uptime may have started at an upgrade, after any amount of training.
   */
  private boolean startsAtInitialVersion() {
    Map.Entry<Long, SavedModel> next = modelsByBatch.higherEntry(0L);
    if (next == null) {
      return true;
    }
    Checkpoint state = next.getValue().getState();
    return state.hasFirstTimeMillis()
        && findUptimeMillis(state, clusterUptimeMillis) <= MAX_SAVE_INTERVAL_MILLIS;
  }

  /** Returns whether {@code timeMillis} is at most one save interval after the first entry. */
  private boolean precedesTraining(long timeMillis) {
    Map.Entry<Long, SavedModel> next = modelsByBatch.higherEntry(0L);
    if (next == null || !next.getValue().getState().hasFirstTimeMillis()) {
      return false;
    }
    Checkpoint state = next.getValue().getState();
    // Otherwise the clock was ahead at the first entry.
    return state.getFirstTimeMillis() <= state.getTimeMillis()
        && timeMillis <= state.getFirstTimeMillis() + MAX_SAVE_INTERVAL_MILLIS;
  }

  /**
   * Raises a time that is before the predecessor's to the report time, by which the version
   * existed. Either a lagging sink computed the predecessor later, or the version's clock was slow.
   * A predecessor's time beyond that report shows a wrong clock, and stays out of order.
   */
  private void orderTimes(Checkpoint checkpoint, long nowMillis) {
    long previousMillis = 0;
    for (Map.Entry<Long, SavedModel> entry : modelsByBatch.entrySet()) {
      Checkpoint state = entry.getValue().getState();
      long maxMillis;
      if (state.hasReportTimeMillis() || state.getNextBatch() < checkpoint.getNextBatch()) {
        maxMillis = state.getReportTimeMillis();
      } else if (state.getNextBatch() == checkpoint.getNextBatch()) {
        maxMillis = checkpoint.getReportTimeMillis();
      } else {
        // No report exists yet, so the version is only known to exist at nowMillis.
        maxMillis = previousMillis <= nowMillis ? nowMillis : 0;
      }
      long timeMillis =
          state.getTimeMillis() < previousMillis
              ? Math.max(state.getTimeMillis(), maxMillis)
              : state.getTimeMillis();
      if (state.getTimeMillis() != 0) {
        entry.setValue(
            entry.getValue().toBuilder()
                .setState(state.toBuilder().setTimeMillis(timeMillis))
                .build());
        previousMillis = timeMillis;
      }
    }
  }

  private static long findUptimeMillis(Checkpoint checkpoint, long defaultMillis) {
    return checkpoint.hasUptimeMillis() ? checkpoint.getUptimeMillis() : defaultMillis;
  }

  private long readVersion(SavedModel saved) {
    return ModelCodec.readModel(saved.getState(), initialLearner).getVersion();
  }

  private void addModel(SavedModel saved) {
    modelsByBatch.merge(
        saved.getState().getNextBatch(),
        saved,
        BinaryOperator.maxBy(Comparator.comparingInt(SavedModel::getReasonValue)));
  }
}
