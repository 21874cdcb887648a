package io.ecstream.verify.check;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Compares the rows of a micro-batch, and sets the bit in {@code wrongRows} of each wrong one. */
record RowChecker(Reference reference, Violations violations) {
  /** Advances the reference by this micro-batch. */
  void checkPredictions(ResultBatch batch, long[] eventIds, BitSet wrongRows) {
    double[] expected = reference.processBatch(eventIds);
    ByteBuffer actual = Columns.viewColumn(batch.getPredictions());
    for (int row = 0; row < expected.length; row++) {
      double prediction = actual.getDouble(row * Double.BYTES);
      if (!reference.acceptsPrediction(prediction, expected[row])) {
        wrongRows.set(row);
        violations.addViolation(
            Invariant.PREDICTIONS_ARE_EXACT,
            "offset %d has prediction %s, expected %s"
                .formatted(batch.getFirstOffset() + row, prediction, expected[row]));
      }
    }
  }

  void checkAttributes(ResultBatch batch, EventColumns expected, BitSet wrongRows) {
    EventColumns actual = batch.getEvents();
    if (haveEqualBytes(actual.getStreamLengths(), expected.getStreamLengths())
        && haveEqualBytes(actual.getStreamNames(), expected.getStreamNames())
        && haveEqualBytes(actual.getLabels(), expected.getLabels())) {
      return;
    }
    for (int row = 0; row < Columns.countEvents(expected); row++) {
      String actualText = describeEvent(Columns.sliceEvents(actual, row, 1));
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

  /** {@link ByteBuffer#equals} is vectorized. */
  private static boolean haveEqualBytes(ByteString actual, ByteString expected) {
    return actual.asReadOnlyByteBuffer().equals(expected.asReadOnlyByteBuffer());
  }

  private static String describeEvent(EventColumns event) {
    ByteString stream = event.getStreamNames();
    double label = Columns.viewColumn(event.getLabels()).getDouble(0);
    return "stream '" + stream.toStringUtf8() + "' and label " + label;
  }
}
