package io.ecstream.core.coding;

import io.ecstream.core.numeric.FixedPointAccumulator;
import io.ecstream.core.numeric.FixedPointProducts;
import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.TermList;
import io.ecstream.packing.PackedReader;
import io.ecstream.packing.PackedWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A processor's reply: the exact dot product of each row of a piece, as a sum of terms. It has one
 * of two forms, little-endian:
 *
 * <pre>
 * uint8     0: {@link FixedPointProducts}        uint8     1: term lists, for a wider range
 * varint    row count                            uint8[]   the term count of each row
 * varint    lowest exponent, zigzag-encoded      float64[] the terms
 * uint8     bits per digit                       int16[]   their exponents; absent if all are zero
 * plane[]   {@link DigitPlanes}, lowest first
 * </pre>
 */
final class Reply {
  private static final byte FIXED_POINT = 0;
  private static final byte TERM_LISTS = 1;

  /** With {@link #lows}, each row's sum to about 100 bits; NaN if a term is out of range. */
  final double[] highs;

  final double[] lows;

  /** The sum of the magnitudes of each row's terms. */
  final double[] magnitudes;

  private final TermList terms;
  private final int[] termOffsets;

  /** Reads the reply for {@code rowCount} rows, followed by zero rows up to {@code stripeCount}. */
  Reply(ByteBuffer bytes, int rowCount, int stripeCount) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    byte[] termCounts = new byte[stripeCount];
    boolean isFixedPoint = source.hasRemaining() && source.get() == FIXED_POINT;
    if (isFixedPoint) {
      Arrays.fill(termCounts, 0, rowCount, (byte) FixedPointProducts.DIGIT_COUNT);
    } else if (source.remaining() >= rowCount) {
      source.get(termCounts, 0, rowCount);
    } else {
      throw new IllegalArgumentException(
          "a reply of %d bytes cannot hold %d rows".formatted(bytes.remaining(), rowCount));
    }
    termOffsets = new int[stripeCount + 1];
    for (int row = 0; row < stripeCount; row++) {
      termOffsets[row + 1] = termOffsets[row] + Byte.toUnsignedInt(termCounts[row]);
    }
    terms =
        isFixedPoint
            ? readFixedPointTerms(new PackedReader(source), rowCount)
            : TermList.readFrom(source, termOffsets[stripeCount]);
    highs = new double[stripeCount];
    lows = new double[stripeCount];
    magnitudes = new double[stripeCount];
    for (int row = 0; row < rowCount; row++) {
      estimateSum(row);
    }
  }

  static ByteBuffer writeFixedPointReply(FixedPointProducts products) {
    long[][] digits = products.digits();
    int rowCount = digits[0].length;
    PackedWriter writer = new PackedWriter((rowCount + 2) * digits.length * Long.BYTES);
    writer.writeByte(FIXED_POINT);
    writer.writeVarint(rowCount);
    writer.writeSignedVarint(products.lowestExponent());
    writer.writeByte(products.digitBits());
    for (int digit = 0; digit < digits.length; digit++) {
      if (digit + 1 < digits.length) {
        DigitPlanes.propagateCarries(
            digits[digit + 1], digits[digit], rowCount, products.digitBits());
      }
      DigitPlanes.writePlane(digits[digit], rowCount, writer);
    }
    return writer.viewBytes();
  }

  static ByteBuffer writeTermListReply(byte[] termCounts, TermList terms) {
    ByteBuffer target = LittleEndian.allocateBytes(1 + termCounts.length + terms.getByteCount());
    terms.writeTo(target.put(TERM_LISTS).put(termCounts));
    return target.rewind();
  }

  /** Adds {@code factor} times the exact sum of {@code row} to {@code target}. */
  void accumulateRow(int row, double factor, FixedPointAccumulator target) {
    terms.accumulateTerms(termOffsets[row], termOffsets[row + 1], factor, target);
  }

  private static TermList readFixedPointTerms(PackedReader reader, int rowCount) {
    if (reader.readCount("the row count", rowCount) != rowCount) {
      throw new IllegalArgumentException("the reply has fewer than " + rowCount + " rows");
    }
    int lowestExponent = (int) reader.readSignedVarint();
    int digitBits = reader.readByte();
    long[] digits = new long[rowCount];
    double[] values = new double[rowCount * FixedPointProducts.DIGIT_COUNT];
    for (int digit = 0; digit < FixedPointProducts.DIGIT_COUNT; digit++) {
      double unit = Float64.computePowerOfTwo(lowestExponent + digit * digitBits);
      DigitPlanes.readPlane(reader, digits, rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[row * FixedPointProducts.DIGIT_COUNT + digit] = (double) digits[row] * unit;
      }
    }
    reader.requireEnd();
    return TermList.wrapTerms(values);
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
