package io.ecstream.core.numeric;

import static io.ecstream.core.numeric.StandardizedColumns.standardizeCode;

import io.ecstream.packing.CodeBlock;
import io.ecstream.packing.PackedColumn;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks columns and planes on the Vector API, with the bits that {@link StandardizedColumns} and
 * {@link CodeBlock#readIntegers} give without it. As in {@link VectorKernels}, no kernel branches
 * on a value.
 */
final class VectorDecoder {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
  private static final VectorSpecies<Byte> BYTES = DOUBLES.withLanes(byte.class);
  private static final int LANE_COUNT = DOUBLES.length();

  /** This many codes take a whole number of bytes, which is their width. */
  private static final int GROUP_SIZE = Byte.SIZE;

  private static final int WIDTH_COUNT = Long.SIZE + 1;
  private static final int MAX_TABLE_SIZE = 2;

  /** The sum of a signed integer of this width and a shifter keeps the shifter's exponent. */
  private static final int MAX_SHIFTED_WIDTH = 52;

  /** For each width and each code of a group: the index of each of its bytes in its vector. */
  private static final byte[] BYTE_INDEXES = new byte[WIDTH_COUNT * GROUP_SIZE * Long.BYTES];

  /** For each width and each code of a group: the index of its first bit in its first byte. */
  private static final long[] BIT_INDEXES = new long[WIDTH_COUNT * GROUP_SIZE];

  private static final long[] FLAG_BITS = {1, 2, 4, 8, 16, 32, 64, 128};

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

  static boolean canDecodeColumn(PackedColumn column, int rowCount) {
    return column.getTableSize() <= MAX_TABLE_SIZE
        && canLoadCodes(column.getBlock(), rowCount)
        && (!column.isDecimal() || column.hasSmallDividends());
  }

  static boolean canDecodeIntegers(CodeBlock block, int count) {
    return block.getWidth() <= MAX_SHIFTED_WIDTH && canLoadCodes(block, count);
  }

  /** The last load may extend by one vector beyond the codes. */
  private static boolean canLoadCodes(CodeBlock block, int count) {
    long groupCount = Kernels.alignLength(count) / GROUP_SIZE;
    return count > 0
        && block.getOffset() + groupCount * block.getWidth() + BYTES.length()
            <= block.getBytes().length;
  }

  /** Does {@link CodeBlock#readIntegers}. */
  static void decodeIntegers(CodeBlock block, double unit, double[] values, int length) {
    byte[] bytes = block.getBytes();
    int width = block.getWidth();
    long mask = block.getCodeMask();
    double shifter = Float64.INTEGER_SHIFTER * unit;
    long bias = Double.doubleToRawLongBits(shifter) + block.getBase();
    for (int firstCode = 0; firstCode < GROUP_SIZE; firstCode += LANE_COUNT) {
      int tableIndex = width * GROUP_SIZE + firstCode;
      ByteVector byteIndexes = ByteVector.fromArray(BYTES, BYTE_INDEXES, tableIndex * Long.BYTES);
      LongVector bitIndexes = LongVector.fromArray(LONGS, BIT_INDEXES, tableIndex);
      int groupOffset = block.getOffset() + firstCode * width / Byte.SIZE;
      for (int index = firstCode; index < length; index += GROUP_SIZE, groupOffset += width) {
        byteIndexes
            .selectFrom(ByteVector.fromArray(BYTES, bytes, groupOffset))
            .reinterpretAsLongs()
            .lanewise(VectorOperators.LSHR, bitIndexes)
            .and(mask)
            .add(bias)
            .reinterpretAsDoubles()
            .sub(shifter)
            .intoArray(values, index);
      }
    }
  }

  /** Sets {@code values} to the standardized column. */
  static void decodeColumn(
      PackedColumn column, double offset, double scale, double[] values, int length) {
    CodeBlock block = column.getBlock();
    int tableSize = column.getTableSize();
    if (block.getWidth() > 1 && column.isDecimal()) {
      long firstBits = tableSize > 0 ? standardizeToBits(column, 0, offset, scale) : 0;
      long secondBits = tableSize > 1 ? standardizeToBits(column, 1, offset, scale) : 0;
      double divisor = column.getDivisor();
      decodeDecimals(
          block, tableSize, firstBits, secondBits, divisor, offset, scale, values, length);
      return;
    }
    // These kernels replace the codes 0 and 1 whatever the size of the table.
    long firstBits = standardizeToBits(column, 0, offset, scale);
    long secondBits = standardizeToBits(column, 1, offset, scale);
    if (block.getWidth() == 0) {
      Arrays.fill(values, 0, length, Double.longBitsToDouble(firstBits));
    } else if (block.getWidth() == 1) {
      decodeFlags(block, firstBits, secondBits, values, length);
    } else {
      decodeBinaries(
          block, firstBits, secondBits, column.getShift(), offset, scale, values, length);
    }
  }

  private static long standardizeToBits(
      PackedColumn column, int code, double offset, double scale) {
    return Double.doubleToRawLongBits(standardizeCode(column, code, offset, scale));
  }

  /** Decodes codes of one bit, which need no arithmetic. */
  static void decodeFlags(
      CodeBlock block, long firstBits, long secondBits, double[] values, int length) {
    byte[] bytes = block.getBytes();
    int offset = block.getOffset();
    LongVector firstEntry = LongVector.broadcast(LONGS, firstBits);
    LongVector secondEntry = LongVector.broadcast(LONGS, secondBits);
    for (int firstCode = 0; firstCode < GROUP_SIZE; firstCode += LANE_COUNT) {
      LongVector laneBits = LongVector.fromArray(LONGS, FLAG_BITS, firstCode);
      for (int group = 0; group < length / GROUP_SIZE; group++) {
        secondEntry
            .blend(firstEntry, laneBits.and(bytes[offset + group]).eq(0))
            .reinterpretAsDoubles()
            .intoArray(values, group * GROUP_SIZE + firstCode);
      }
    }
  }

  /**
   * The divider is the bottleneck, so the first division is a multiplication and a correction. The
   * estimate is within one ulp of the quotient, and the reciprocal is correctly rounded: by
   * Markstein's theorem the corrected estimate is then correctly rounded.
   */
  static void decodeDecimals(
      CodeBlock block,
      int tableSize,
      long firstBits,
      long secondBits,
      double divisor,
      double offset,
      double scale,
      double[] values,
      int length) {
    byte[] bytes = block.getBytes();
    int width = block.getWidth();
    long mask = block.getCodeMask();
    long bias = Double.doubleToRawLongBits(Float64.INTEGER_SHIFTER) + block.getBase();
    // No code is -1.
    long firstKey = (tableSize - 1L) >> 1;
    long secondKey = (tableSize & 2) - 1L;
    double reciprocal = 1 / divisor;
    double reciprocalError = Math.fma(-reciprocal, divisor, 1) * reciprocal;
    DoubleVector reciprocals = DoubleVector.broadcast(DOUBLES, reciprocal);
    DoubleVector negatedDivisors = DoubleVector.broadcast(DOUBLES, -divisor);
    LongVector firstEntry = LongVector.broadcast(LONGS, firstBits);
    LongVector secondEntry = LongVector.broadcast(LONGS, secondBits);
    for (int firstCode = 0; firstCode < GROUP_SIZE; firstCode += LANE_COUNT) {
      int tableIndex = width * GROUP_SIZE + firstCode;
      ByteVector byteIndexes = ByteVector.fromArray(BYTES, BYTE_INDEXES, tableIndex * Long.BYTES);
      LongVector bitIndexes = LongVector.fromArray(LONGS, BIT_INDEXES, tableIndex);
      int groupOffset = block.getOffset() + firstCode * width / Byte.SIZE;
      for (int index = firstCode; index < length; index += GROUP_SIZE, groupOffset += width) {
        LongVector codes =
            byteIndexes
                .selectFrom(ByteVector.fromArray(BYTES, bytes, groupOffset))
                .reinterpretAsLongs()
                .lanewise(VectorOperators.LSHR, bitIndexes)
                .and(mask);
        DoubleVector dividend = codes.add(bias).reinterpretAsDoubles().sub(Float64.INTEGER_SHIFTER);
        DoubleVector estimate = dividend.fma(reciprocals, dividend.mul(reciprocalError));
        estimate
            .fma(negatedDivisors, dividend)
            .fma(reciprocals, estimate)
            .sub(offset)
            .div(scale)
            .reinterpretAsLongs()
            .blend(firstEntry, codes.eq(firstKey))
            .blend(secondEntry, codes.eq(secondKey))
            .reinterpretAsDoubles()
            .intoArray(values, index);
      }
    }
  }

  static void decodeBinaries(
      CodeBlock block,
      long firstBits,
      long secondBits,
      int shift,
      double offset,
      double scale,
      double[] values,
      int length) {
    byte[] bytes = block.getBytes();
    int width = block.getWidth();
    long mask = block.getCodeMask();
    long base = block.getBase();
    LongVector firstEntry = LongVector.broadcast(LONGS, firstBits);
    LongVector secondEntry = LongVector.broadcast(LONGS, secondBits);
    for (int firstCode = 0; firstCode < GROUP_SIZE; firstCode += LANE_COUNT) {
      int tableIndex = width * GROUP_SIZE + firstCode;
      ByteVector byteIndexes = ByteVector.fromArray(BYTES, BYTE_INDEXES, tableIndex * Long.BYTES);
      LongVector bitIndexes = LongVector.fromArray(LONGS, BIT_INDEXES, tableIndex);
      int groupOffset = block.getOffset() + firstCode * width / Byte.SIZE;
      for (int index = firstCode; index < length; index += GROUP_SIZE, groupOffset += width) {
        LongVector codes =
            byteIndexes
                .selectFrom(ByteVector.fromArray(BYTES, bytes, groupOffset))
                .reinterpretAsLongs()
                .lanewise(VectorOperators.LSHR, bitIndexes)
                .and(mask);
        LongVector integers = codes.add(base);
        DoubleVector standardized =
            integers
                .lanewise(VectorOperators.LSHR, 1)
                .lanewise(VectorOperators.LSHL, shift)
                .or(integers.lanewise(VectorOperators.LSHL, Long.SIZE - 1))
                .reinterpretAsDoubles()
                .sub(offset)
                .div(scale);
        DoubleVector.zero(DOUBLES)
            .blend(standardized, standardized.eq(standardized))
            .reinterpretAsLongs()
            .blend(firstEntry, codes.eq(0))
            .blend(secondEntry, codes.eq(1))
            .reinterpretAsDoubles()
            .intoArray(values, index);
      }
    }
  }
}
