package io.ecstream.core.numeric;

import io.ecstream.packing.CodeBlock;
import io.ecstream.packing.PackedColumn;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks and standardizes a column on the Vector API, with the bits that {@link
 * StandardizedColumns} gives without it. As in {@link VectorKernels}, no kernel branches on a
 * value.
 */
final class VectorDecoder {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
  private static final VectorSpecies<Byte> BYTES = DOUBLES.withLanes(byte.class);
  private static final int LANE_COUNT = DOUBLES.length();

  /** This many codes take a whole number of bytes, which is their width. */
  private static final int GROUP_SIZE = Byte.SIZE;

  private static final int MAX_TABLE_SIZE = 2;

  /** For each width and each code of a group: the index of each of its bytes in its vector. */
  private static final byte[] BYTE_INDEXES = new byte[Long.SIZE * GROUP_SIZE * Long.BYTES];

  /** For each width and each code of a group: the index of its first bit in its first byte. */
  private static final long[] BIT_INDEXES = new long[Long.SIZE * GROUP_SIZE];

  static {
    for (int index = 0; index < BIT_INDEXES.length; index++) {
      int width = index / GROUP_SIZE;
      int code = index % GROUP_SIZE;
      int vectorOffset = (code - code % LANE_COUNT) * width / Byte.SIZE;
      BIT_INDEXES[index] = (long) code * width % Byte.SIZE;
      for (int part = 0; part < Long.BYTES; part++) {
        BYTE_INDEXES[index * Long.BYTES + part] =
            (byte) (code * width / Byte.SIZE - vectorOffset + part);
      }
    }
  }

  private VectorDecoder() {}

  /** The last load may extend by one vector beyond the codes. */
  static boolean canDecode(PackedColumn column, int rowCount) {
    CodeBlock block = column.getBlock();
    long endOffset =
        block.getOffset() + (long) Math.ceilDiv(rowCount, GROUP_SIZE) * block.getWidth();
    return column.getTableSize() <= MAX_TABLE_SIZE
        && block.getWidth() < Long.SIZE
        && endOffset + BYTES.length() <= block.getBytes().length
        && (column.hasSmallDividends() || !column.isDecimal());
  }

  /** {@code entries} holds the standardized table, and has room for the largest. */
  static void decodeColumn(
      PackedColumn column,
      double[] entries,
      double offset,
      double scale,
      double[] values,
      int length) {
    CodeBlock block = column.getBlock();
    long bias = column.getCodeBias();
    readCodes(block.getBytes(), block.getOffset(), block.getWidth(), bias, values, length);
    // No code is -1.
    long firstKey = bias + Math.min(0, column.getTableSize() - 1);
    long secondKey = bias + 2L * (column.getTableSize() / 2) - 1;
    if (column.isDecimal()) {
      convertDecimals(
          values, length, firstKey, secondKey, entries, column.getDivisor(), offset, scale);
    } else {
      convertBinaries(
          values, length, firstKey, secondKey, entries, column.getShift(), offset, scale);
    }
  }

  /** Sets the bits of each value to {@code bias + code}. */
  static void readCodes(
      byte[] bytes, int offset, int width, long bias, double[] values, int length) {
    long mask = (1L << width) - 1;
    for (int firstCode = 0; firstCode < GROUP_SIZE; firstCode += LANE_COUNT) {
      int tableIndex = width * GROUP_SIZE + firstCode;
      ByteVector byteIndexes = ByteVector.fromArray(BYTES, BYTE_INDEXES, tableIndex * Long.BYTES);
      LongVector bitIndexes = LongVector.fromArray(LONGS, BIT_INDEXES, tableIndex);
      int groupOffset = offset + firstCode * width / Byte.SIZE;
      for (int index = firstCode; index < length; index += GROUP_SIZE, groupOffset += width) {
        byteIndexes
            .selectFrom(ByteVector.fromArray(BYTES, bytes, groupOffset))
            .reinterpretAsLongs()
            .lanewise(VectorOperators.LSHR, bitIndexes)
            .and(mask)
            .add(bias)
            .reinterpretAsDoubles()
            .intoArray(values, index);
      }
    }
  }

  /**
   * The divider is the bottleneck, so the first division is a multiplication and a correction. The
   * estimate is within one ulp of the quotient, and the reciprocal is correctly rounded: by
   * Markstein's theorem the corrected estimate is then correctly rounded.
   */
  static void convertDecimals(
      double[] values,
      int length,
      long firstKey,
      long secondKey,
      double[] entries,
      double divisor,
      double offset,
      double scale) {
    double reciprocal = 1 / divisor;
    double reciprocalError = Math.fma(-reciprocal, divisor, 1) / divisor;
    DoubleVector reciprocals = DoubleVector.broadcast(DOUBLES, reciprocal);
    DoubleVector negatedDivisors = DoubleVector.broadcast(DOUBLES, -divisor);
    LongVector firstEntry = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(entries[0]));
    LongVector secondEntry = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(entries[1]));
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector shifted = DoubleVector.fromArray(DOUBLES, values, index);
      DoubleVector dividend = shifted.sub(Float64.INTEGER_SHIFTER);
      DoubleVector estimate = dividend.fma(reciprocals, dividend.mul(reciprocalError));
      DoubleVector quotient = estimate.fma(negatedDivisors, dividend).fma(reciprocals, estimate);
      LongVector keys = shifted.reinterpretAsLongs();
      quotient
          .sub(offset)
          .div(scale)
          .reinterpretAsLongs()
          .blend(firstEntry, keys.eq(firstKey))
          .blend(secondEntry, keys.eq(secondKey))
          .reinterpretAsDoubles()
          .intoArray(values, index);
    }
  }

  static void convertBinaries(
      double[] values,
      int length,
      long firstKey,
      long secondKey,
      double[] entries,
      int shift,
      double offset,
      double scale) {
    LongVector firstEntry = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(entries[0]));
    LongVector secondEntry = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(entries[1]));
    for (int index = 0; index < length; index += LANE_COUNT) {
      LongVector keys = DoubleVector.fromArray(DOUBLES, values, index).reinterpretAsLongs();
      keys.lanewise(VectorOperators.LSHR, 1)
          .lanewise(VectorOperators.LSHL, shift)
          .or(keys.lanewise(VectorOperators.LSHL, Long.SIZE - 1))
          .reinterpretAsDoubles()
          .sub(offset)
          .div(scale)
          .reinterpretAsLongs()
          .blend(firstEntry, keys.eq(firstKey))
          .blend(secondEntry, keys.eq(secondKey))
          .reinterpretAsDoubles()
          .intoArray(values, index);
    }
  }
}
