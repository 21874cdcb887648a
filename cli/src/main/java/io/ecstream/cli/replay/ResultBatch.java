package io.ecstream.cli.replay;

import io.ecstream.cli.replay.EventFinder.Event;
import io.ecstream.client.Result;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of one micro-batch, and the input event of each. */
record ResultBatch(List<Result> results, List<Event> events) {
  /** Approximates the memory of a result and an event without the features. */
  private static final int ROW_OVERHEAD_BYTES = 256;

  record Mismatch(long offset, String reason) {
    IllegalArgumentException createException() {
      return new IllegalArgumentException("mismatch at offset %d: %s".formatted(offset, reason));
    }
  }

  /** Returns whether {@code event}, sent under {@code jobIndex}, has the result's prediction. */
  static boolean givesPrediction(ReplayedRun run, Event event, int jobIndex, Result result) {
    ReferenceRun reference = run.advanceToBatch(result.batch());
    Learner learner = reference.getLearner();
    ByteBuffer row = event.standardizeFeatures(jobIndex, learner);
    if (!Arrays.stream(LittleEndian.decodeDoubles(row)).allMatch(Double::isFinite)) {
      return false; // The cluster refuses such an event.
    }
    double[] margins = learner.computeMargins(reference.getModel().getCoefficients(), row);
    double prediction = LittleEndian.decodeDoubles(learner.computePredictions(margins))[0];
    return Double.compare(prediction, result.prediction()) == 0;
  }

  long estimateBytes() {
    return events.stream()
        .mapToLong(event -> ROW_OVERHEAD_BYTES + event.features().remaining())
        .sum();
  }

  /**
   * Processes the events in {@code run}, and returns the first result that differs, if any.
   *
   * @param jobIndexes for each event, the one of its {@link ProducerJobs} under which it was sent
   */
  @Nullable Mismatch replayEvents(ReplayedRun run, int[] jobIndexes) {
    ReferenceRun reference = run.advanceToBatch(results.getFirst().batch());
    Learner learner = reference.getLearner();
    int columnBytes = results.size() * Double.BYTES;
    ByteBuffer features = LittleEndian.allocateBytes(columnBytes * learner.getFeatureCount());
    ByteBuffer labels = LittleEndian.allocateBytes(columnBytes);
    ByteBuffer sampleWeights = LittleEndian.allocateBytes(columnBytes);
    for (int row = 0; row < results.size(); row++) {
      Event event = events.get(row);
      features.put(event.mapFeatures(jobIndexes[row], learner.getJob()));
      labels.putDouble(results.get(row).label());
      sampleWeights.putDouble(event.sampleWeight());
    }
    long version = reference.getModel().getVersion();
    learner.standardizeRows(features.flip());
    double[] predictions = reference.processBatch(features, labels.flip(), sampleWeights.flip());
    for (int row = 0; row < predictions.length; row++) {
      Result result = results.get(row);
      if (result.modelVersion() != version) {
        return new Mismatch(
            result.offset(),
            "model_version is %d, expected %d; each change of the run needs its --import, --job-update, --rollback, --freeze or --unfreeze"
                .formatted(result.modelVersion(), version));
      }
      if (Double.compare(result.prediction(), predictions[row]) != 0) {
        return new Mismatch(
            result.offset(),
            "probability is %s, expected %s".formatted(result.prediction(), predictions[row])
                + run.getEpochAdvice());
      }
    }
    return null;
  }
}
