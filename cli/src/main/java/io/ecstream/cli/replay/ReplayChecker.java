package io.ecstream.cli.replay;

import io.ecstream.client.Result;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares results, in offset order, with the uncoded run of their events. Every method throws
 * {@link IllegalArgumentException} at the first disagreement.
 */
final class ReplayChecker {
  private static final String CHANGE_OPTIONS =
      "each change of the run needs its --import, --job-update, --rollback, --freeze or --unfreeze";

  private final ReplayedRun run;
  private final EventFinder finder;
  private final boolean hasServedPredictions;
  private final int maxBatchEvents;
  private final IdentityHashMap<List<String>, FeatureMapping> mappings = new IdentityHashMap<>();
  private @Nullable Learner mappedLearner;

  // The current micro-batch.
  private final List<Result> results = new ArrayList<>();
  private final List<EventFinder.Event> events = new ArrayList<>();

  private long nextOffset;
  private long batchCount;

  ReplayChecker(ReplayedRun run, EventFinder finder, boolean hasServedPredictions) {
    this.hasServedPredictions = hasServedPredictions;
    this.run = run;
    this.finder = finder;
    nextOffset = run.getFirstOffset();
    maxBatchEvents = run.getJobsByEpoch().lastEntry().getValue().getBatchEventLimit();
  }

  void addResult(Result result) throws InterruptedException {
    if (result.offset() != nextOffset) {
      throw createMismatch(
          result,
          "expected offset %d; the results must be complete from %d"
              .formatted(nextOffset, run.getFirstOffset()));
    }
    if (!results.isEmpty() && result.batch() != results.getLast().batch()) {
      if (result.batch() < results.getLast().batch()) {
        throw createMismatch(result, "the batch number decreases to " + result.batch());
      }
      checkBatch();
    }
    if (results.size() == maxBatchEvents) {
      throw createMismatch(
          result, "batch %d has more than %d events".formatted(result.batch(), results.size()));
    }
    EventFinder.Key key = finder.createKey(result.stream(), result.formatId(), result.label());
    EventFinder.Event event =
        finder.takeEvent(key, candidate -> givesPrediction(candidate, result));
    if (event == null) {
      throw createMismatch(
          result,
          "the result is a duplicate or has no input event (" + key + ")" + getEpochAdvice());
    }
    if (hasServedPredictions
        && Double.compare(result.servedPrediction(), event.servedPrediction()) != 0) {
      throw createMismatch(
          result,
          "served_prediction is %s, expected %s"
              .formatted(result.servedPrediction(), event.servedPrediction()));
    }
    results.add(result);
    events.add(event);
    nextOffset++;
  }

  /** Checks the results that were added since the last call, as one micro-batch. */
  void checkBatch() {
    if (results.isEmpty()) {
      return;
    }
    ReferenceRun reference = run.advanceToBatch(results.getFirst().batch());
    Learner learner = reference.getLearner();
    int columnBytes = results.size() * Double.BYTES;
    ByteBuffer features = LittleEndian.allocateBytes(columnBytes * learner.getFeatureCount());
    ByteBuffer labels = LittleEndian.allocateBytes(columnBytes);
    ByteBuffer sampleWeights = LittleEndian.allocateBytes(columnBytes);
    for (int row = 0; row < results.size(); row++) {
      EventFinder.Event event = events.get(row);
      features.put(getMapping(event, learner).mapRows(event.features()));
      labels.putDouble(results.get(row).label());
      sampleWeights.putDouble(event.sampleWeight());
    }
    long version = reference.getModel().getVersion();
    learner.standardizeRows(features.flip());
    double[] predictions = reference.processBatch(features, labels.flip(), sampleWeights.flip());
    for (int row = 0; row < predictions.length; row++) {
      checkResult(results.get(row), version, predictions[row]);
    }
    results.clear();
    events.clear();
    batchCount++;
  }

  long getBatchCount() {
    return batchCount;
  }

  /** The earlier micro-batches must have been checked. */
  private boolean givesPrediction(EventFinder.Event event, Result result) {
    ReferenceRun reference = run.advanceToBatch(result.batch());
    Learner learner = reference.getLearner();
    ByteBuffer row = LittleEndian.allocateBytes(learner.getFeatureCount() * Double.BYTES);
    learner.standardizeRows(row.put(getMapping(event, learner).mapRows(event.features())).flip());
    double[] margins = learner.computeMargins(reference.getModel().getCoefficients(), row);
    double prediction = LittleEndian.decodeDoubles(learner.computePredictions(margins))[0];
    return Double.compare(prediction, result.prediction()) == 0;
  }

  private FeatureMapping getMapping(EventFinder.Event event, Learner learner) {
    if (learner != mappedLearner) {
      mappedLearner = learner;
      mappings.clear();
    }
    return mappings.computeIfAbsent(
        event.sentNames(), names -> new FeatureMapping(names, learner.getJob().getFeatureNames()));
  }

  private void checkResult(Result result, long version, double prediction) {
    if (result.modelVersion() != version) {
      throw createMismatch(
          result,
          "model_version is %d, expected %d; %s"
              .formatted(result.modelVersion(), version, CHANGE_OPTIONS));
    }
    if (Double.compare(result.prediction(), prediction) != 0) {
      throw createMismatch(
          result,
          "probability is %s, expected %s".formatted(result.prediction(), prediction)
              + getEpochAdvice());
    }
  }

  /** Results do not record the job epoch of their producer. */
  private String getEpochAdvice() {
    return run.getJobsByEpoch().lastKey() == 0
        ? ""
        : "; if a producer started or restarted under an earlier job, pass --input-epoch FILE=EPOCH[,EPOCH@COUNT]";
  }

  private static IllegalArgumentException createMismatch(Result result, String reason) {
    return new IllegalArgumentException(
        "mismatch at offset %d: %s".formatted(result.offset(), reason));
  }
}
