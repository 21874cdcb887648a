package io.ecstream.bench.check;

import com.google.protobuf.ByteString;
import io.ecstream.bench.workload.EventGenerator;
import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** The checks of one micro-batch that depend on no other, given its model. Thread-safe. */
final class PredictionChecker {
  private final Workload workload;
  private final Learner learner;
  private final Violations violations;
  private final ThreadLocal<RowRegenerator> regenerators;

  PredictionChecker(Workload workload, Learner learner, Violations violations) {
    this.workload = workload;
    this.learner = learner;
    this.violations = violations;
    regenerators = ThreadLocal.withInitial(() -> new RowRegenerator(workload, learner));
  }

  /** Sets the bit in {@code wrongRows} of each result with a wrong stream, label or prediction. */
  void checkBatch(ResultBatch batch, long[] eventIds, double[] coefficients, BitSet wrongRows) {
    checkAttributes(batch, eventIds, wrongRows);
    ByteBuffer rows = regenerators.get().regenerateRows(eventIds, eventIds.length);
    ByteBuffer expected = learner.computePredictions(learner.computeMargins(coefficients, rows));
    ByteBuffer actual = Columns.viewColumn(batch.getPredictions());
    if (expected.equals(actual)) {
      return;
    }
    double[] expectedValues = LittleEndian.decodeDoubles(expected);
    for (int row = 0; row < eventIds.length; row++) {
      double prediction = actual.getDouble(row * Double.BYTES);
      if (Double.compare(prediction, expectedValues[row]) != 0) {
        wrongRows.set(row);
        violations.addViolation(
            Invariant.PREDICTIONS_ARE_EXACT,
            "offset %d has prediction %s, expected %s"
                .formatted(batch.getFirstOffset() + row, prediction, expectedValues[row]));
      }
    }
  }

  private void checkAttributes(ResultBatch batch, long[] eventIds, BitSet wrongRows) {
    EventColumns expected =
        EventGenerator.generateEvents(workload, eventIds).toBuilder().clearFeatures().build();
    if (expected.equals(batch.getEvents())) {
      return;
    }
    for (int row = 0; row < eventIds.length; row++) {
      String actualText = describeEvent(Columns.sliceEvents(batch.getEvents(), row, 1));
      String expectedText = describeEvent(Columns.sliceEvents(expected, row, 1));
      if (!actualText.equals(expectedText)) {
        wrongRows.set(row);
        violations.addViolation(
            Invariant.RESULTS_MATCH_EVENTS,
            "offset %d has %s, expected %s"
                .formatted(batch.getFirstOffset() + row, actualText, expectedText));
      }
    }
  }

  private static String describeEvent(EventColumns event) {
    ByteString stream = event.getStreamNames();
    double label = Columns.viewColumn(event.getLabels()).getDouble(0);
    return "stream '" + stream.toStringUtf8() + "' and label " + label;
  }
}
