package io.ecstream.core.coding;

import io.ecstream.core.numeric.FixedPointAccumulator;
import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.TermList;
import java.nio.ByteBuffer;

/**
 * A processor's reply: the exact dot product of each row of a piece, as a sum of terms.
 * Little-endian:
 *
 * <pre>
 * uint8[]   the term count of each row
 * float64[] the terms
 * int16[]   a binary exponent for each term; absent if all are zero
 * </pre>
 */
final class Reply {
  /** With {@link #lows}, each row's sum to about 100 bits; NaN if a term is out of range. */
  final double[] highs;

  final double[] lows;

  /** The sum of the magnitudes of each row's terms. */
  final double[] magnitudes;

  private final TermList terms;
  private final int[] termOffsets;

  /** Reads the reply for {@code rowCount} rows, followed by zero rows up to {@code stripeCount}. */
  Reply(ByteBuffer bytes, int rowCount, int stripeCount) {
    if (bytes.remaining() < rowCount) {
      throw new IllegalArgumentException(
          "a reply of %d bytes cannot hold %d rows".formatted(bytes.remaining(), rowCount));
    }
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    byte[] termCounts = new byte[stripeCount];
    source.get(termCounts, 0, rowCount);
    termOffsets = new int[stripeCount + 1];
    for (int row = 0; row < stripeCount; row++) {
      termOffsets[row + 1] = termOffsets[row] + Byte.toUnsignedInt(termCounts[row]);
    }
    terms = TermList.readFrom(source, termOffsets[stripeCount]);
    highs = new double[stripeCount];
    lows = new double[stripeCount];
    magnitudes = new double[stripeCount];
    for (int row = 0; row < rowCount; row++) {
      estimateSum(row);
    }
  }

  static ByteBuffer writeReply(byte[] termCounts, TermList terms) {
    ByteBuffer target = LittleEndian.allocateBytes(termCounts.length + terms.getByteCount());
    terms.writeTo(target.put(termCounts));
    return target.rewind();
  }

  /** Adds {@code factor} times the exact sum of {@code row} to {@code target}. */
  void accumulateRow(int row, double factor, FixedPointAccumulator target) {
    terms.accumulateTerms(termOffsets[row], termOffsets[row + 1], factor, target);
  }

  private void estimateSum(int row) {
    double high = 0;
    double low = 0;
    double magnitude = 0;
    for (int index = termOffsets[row]; index < termOffsets[row + 1]; index++) {
      double term = terms.getUnscaledTerm(index);
      double sum = high + term;
      low += Float64.computeSumError(high, term, sum);
      high = sum;
      magnitude += Math.abs(term);
    }
    highs[row] = high;
    lows[row] = low;
    magnitudes[row] = magnitude;
  }
}
