package io.ecstream.core.coding;

import static io.ecstream.core.numeric.FixedPointProducts.DIGIT_COUNT;

import io.ecstream.core.numeric.DigitPlanes;
import io.ecstream.core.numeric.FixedPointAccumulator;
import io.ecstream.core.numeric.FixedPointProducts;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.TermList;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.PackedReader;
import io.ecstream.packing.PackedWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A processor's reply: the exact dot product of each row of a piece, as a sum of terms. An instance
 * is one thread's scratch space for reading one. It has one of two forms, little-endian:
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

  /** The sum of each row's terms; NaN if a term is out of range. */
  final SumEstimates estimates = new SumEstimates();

  private double[][] digits = new double[DIGIT_COUNT][0];
  private int rowCount;

  /** Null for a fixed-point reply. */
  private @Nullable TermList terms;

  private int[] termOffsets = {};

  static ByteBuffer writeFixedPointReply(FixedPointProducts products, PackedWriter writer) {
    writer.clearBytes();
    writer.writeByte(FIXED_POINT);
    writer.writeVarint(products.getRowCount());
    writer.writeSignedVarint(products.getLowestExponent());
    writer.writeByte(products.getDigitBits());
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      DigitPlanes.writePlane(products.getDigits(digit), products.getRowCount(), writer);
    }
    return writer.toBuffer();
  }

  static ByteBuffer writeTermListReply(byte[] termCounts, TermList terms) {
    ByteBuffer target = LittleEndian.allocateBytes(1 + termCounts.length + terms.getByteCount());
    terms.writeTo(target.put(TERM_LISTS).put(termCounts));
    return target.rewind();
  }

  /** Reads the reply for {@code rowCount} rows, followed by zero rows up to {@code stripeCount}. */
  void readReply(ByteBuffer bytes, int rowCount, int stripeCount) {
    this.rowCount = rowCount;
    estimates.clearSums(stripeCount);
    if (bytes.hasRemaining() && bytes.get(bytes.position()) == FIXED_POINT) {
      readDigits(new PackedReader(bytes));
    } else {
      readTermLists(LittleEndian.viewBytes(bytes));
    }
  }

  /** Adds {@code factor} times the exact sum of {@code row} to {@code target}. */
  void accumulateRow(int row, double factor, FixedPointAccumulator target) {
    if (row >= rowCount) {
      return;
    }
    if (terms != null) {
      terms.accumulateTerms(termOffsets[row], termOffsets[row + 1], factor, target);
      return;
    }
    for (double[] plane : digits) {
      target.addProduct(plane[row], factor, 0);
    }
  }

  private void readDigits(PackedReader reader) {
    terms = null;
    reader.readByte();
    if (reader.readCount("the row count", rowCount) != rowCount) {
      throw new IllegalArgumentException("the reply has fewer than " + rowCount + " rows");
    }
    if (digits[0].length < rowCount + ColumnReader.PADDING) {
      digits = new double[DIGIT_COUNT][rowCount + ColumnReader.PADDING];
    }
    int exponent = (int) reader.readSignedVarint();
    int digitBits = reader.readByte();
    for (double[] plane : digits) {
      if (DigitPlanes.readPlane(reader, exponent, plane, rowCount).maxMagnitude() != 0) {
        estimates.addTerms(plane, rowCount);
      }
      exponent += digitBits;
    }
    reader.requireEnd();
  }

  private void readTermLists(ByteBuffer source) {
    if (source.remaining() <= rowCount) {
      throw new IllegalArgumentException(
          "a reply of %d bytes cannot hold %d rows".formatted(source.remaining(), rowCount));
    }
    source.get();
    termOffsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      termOffsets[row + 1] = termOffsets[row] + Byte.toUnsignedInt(source.get());
    }
    terms = TermList.readFrom(source, termOffsets[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      for (int index = termOffsets[row]; index < termOffsets[row + 1]; index++) {
        estimates.addTerm(row, terms.getUnscaledTerm(index));
      }
    }
  }
}
