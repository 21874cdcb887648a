package io.ecstream.cli.replay;

import io.ecstream.cli.replay.EventSpool.Event;
import io.ecstream.client.Result;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compares results, in offset order, with the uncoded run of their events. Every method throws
 * {@link IllegalArgumentException} at the first disagreement.
 */
final class ReplayChecker {
  private final ReplayedRun run;
  private final ResultMatcher matcher;
  private final boolean hasServedPredictions;
  private final int maxBatchEvents;

  // The current micro-batch.
  private final List<Result> results = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();

  private long batchCount;

  ReplayChecker(ReplayedRun run, ResultMatcher matcher, boolean hasServedPredictions) {
    this.hasServedPredictions = hasServedPredictions;
    this.run = run;
    this.matcher = matcher;
    maxBatchEvents = run.getJobsByEpoch().lastEntry().getValue().getBatchEventLimit();
  }

  /** Checks the current micro-batch if {@code result} starts another. */
  void advanceToResult(Result result) {
    if (!results.isEmpty() && result.batch() != results.getLast().batch()) {
      if (result.batch() < results.getLast().batch()) {
        throw matcher.createMismatch(result, "the batch number decreases to " + result.batch());
      }
      checkBatch();
    }
    if (results.size() == maxBatchEvents) {
      throw matcher.createMismatch(
          result, "batch %d has more than %d events".formatted(result.batch(), results.size()));
    }
  }

  /** Call {@link #advanceToResult} first. */
  void addResult(Result result, Event event) {
    double servedPrediction = event.view().getServedPrediction(event.index());
    if (hasServedPredictions && Double.compare(result.servedPrediction(), servedPrediction) != 0) {
      throw matcher.createMismatch(
          result,
          "served_prediction is %s, expected %s"
              .formatted(result.servedPrediction(), servedPrediction));
    }
    results.add(result);
    events.add(event);
  }

  /** Checks the results that were added since the last call, as one micro-batch. */
  void checkBatch() {
    if (results.isEmpty()) {
      return;
    }
    List<ReferenceRun> references = run.advanceToBatch(results.getFirst().batch());
    long version = references.getFirst().getModel().getVersion();
    double[] predictions = selectPredictions(references);
    for (int row = 0; row < predictions.length; row++) {
      Result result = results.get(row);
      if (result.modelVersion() != version) {
        throw matcher.createMismatch(
            result,
            "model_version is %d, expected %d; each change of the run needs its --import, --job-update, --rollback, --freeze or --unfreeze"
                .formatted(result.modelVersion(), version));
      }
      if (Double.compare(result.prediction(), predictions[row]) != 0) {
        throw matcher.createMismatch(
            result,
            "probability is %s, expected %s".formatted(result.prediction(), predictions[row])
                + run.getEpochAdvice());
      }
    }
    results.clear();
    events.clear();
    batchCount++;
  }

  long getBatchCount() {
    return batchCount;
  }

  /** Discards the runs that disagree with the results; if all do, returns the first's values. */
  private double[] selectPredictions(List<ReferenceRun> references) {
    double[] actual = results.stream().mapToDouble(Result::prediction).toArray();
    List<double[]> mismatches = new ArrayList<>();
    for (ReferenceRun reference : references) {
      double[] predictions = processEvents(reference);
      if (!Arrays.equals(predictions, actual)) {
        mismatches.add(predictions);
        run.discardRun(reference);
      }
    }
    return mismatches.size() < references.size() ? actual : mismatches.getFirst();
  }

  private double[] processEvents(ReferenceRun reference) {
    Learner learner = reference.getLearner();
    int columnBytes = results.size() * Double.BYTES;
    ByteBuffer features = LittleEndian.allocateBytes(columnBytes * learner.getFeatureCount());
    ByteBuffer labels = LittleEndian.allocateBytes(columnBytes);
    ByteBuffer sampleWeights = LittleEndian.allocateBytes(columnBytes);
    for (int row = 0; row < results.size(); row++) {
      features.put(events.get(row).mapFeatures(learner.getJob()));
      labels.putDouble(results.get(row).label());
      sampleWeights.putDouble(events.get(row).getSampleWeight());
    }
    learner.standardizeRows(features.flip());
    return reference.processBatch(features, labels.flip(), sampleWeights.flip());
  }
}
