package io.ecstream.packing;

import static io.ecstream.packing.FloatColumnFormat.BINARY_TRANSFORM;
import static io.ecstream.packing.FloatColumnFormat.MAX_DIGITS;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFT;
import static io.ecstream.packing.FloatColumnFormat.getPowerOfTen;

/**
 * Writes columns in the {@link FloatColumnFormat}: as decimals if the table stays small, and
 * otherwise in binary. The bytes depend only on the column. Not thread-safe.
 */
final class FloatColumnEncoder {
  /** Adding this rounds a value below {@link #MAX_INTEGER} to an integer in the sum's low bits. */
  private static final double SHIFTER = 0x1.8p52;

  private static final long SHIFTER_BITS = Double.doubleToRawLongBits(SHIFTER);
  private static final double MAX_INTEGER = 0x1p51;
  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

  /** With longer integers, many full-precision values would be decimals by coincidence. */
  private static final int MAX_DETECTED_INTEGER_BITS = 45;

  /** While at most one row in this many adds a table entry, that is cheaper than another digit. */
  private static final int ROWS_PER_RARE_ENTRY = 16;

  /** The decimal transform is abandoned above this many entries plus half of the rows read. */
  private static final int INITIAL_TABLE_LIMIT = 8;

  private static final ThreadLocal<FloatColumnEncoder> ENCODERS =
      ThreadLocal.withInitial(() -> new FloatColumnEncoder(0));

  private final long[] integers;
  private final ValueTable table;

  private FloatColumnEncoder(int maxRowCount) {
    integers = new long[maxRowCount];
    table = new ValueTable(maxRowCount);
  }

  /** Returns the current thread's encoder, for columns of up to {@code maxRowCount} rows. */
  static FloatColumnEncoder getThreadEncoder(int maxRowCount) {
    if (ENCODERS.get().integers.length < maxRowCount) {
      ENCODERS.set(new FloatColumnEncoder(maxRowCount));
    }
    return ENCODERS.get();
  }

  /**
   * Writes the rows from {@code firstRow} up to {@code endRow} of {@code column}, which has {@code
   * codes}, with only the table entries and the width that they need.
   */
  void writeSlice(
      PackedColumn column, long[] codes, int firstRow, int endRow, PackedWriter writer) {
    int tableSize = column.table.length;
    int rowCount = endRow - firstRow;
    System.arraycopy(codes, firstRow, integers, 0, rowCount);
    table.copyEntries(column.table, integers, rowCount);

    // Adding MIN_VALUE makes the comparisons unsigned. For the minimum, table indexes wrap around.
    long minBias = Long.MIN_VALUE - tableSize;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = firstRow; row < endRow; row++) {
      min = Math.min(min, codes[row] + minBias);
      max = Math.max(max, codes[row] + Long.MIN_VALUE);
    }
    long minCode = min - minBias;
    long codeCount = max < Long.MIN_VALUE + tableSize ? 0 : max - Long.MIN_VALUE - minCode + 1;
    writeIntegers(column.transform, rowCount, column.block.base, minCode, codeCount, writer);
  }

  /** Writes the first {@code rowCount} of {@code values}. */
  void writeColumn(double[] values, int rowCount, PackedWriter writer) {
    if (!tryWriteDecimals(values, rowCount, 0, writer)) {
      writeBinaries(values, rowCount, writer);
    }
  }

  /** Starts again with more digits when too many values need them. */
  private boolean tryWriteDecimals(
      double[] values, int rowCount, int digitCount, PackedWriter writer) {
    table.clearEntries();
    double power = getPowerOfTen(digitCount);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      double value = values[row];
      if (isDecimal(value, power)) {
        long integer = Double.doubleToRawLongBits(value * power + SHIFTER) - SHIFTER_BITS;
        integers[row] = integer;
        min = Math.min(min, integer);
        max = Math.max(max, integer);
        continue;
      }
      if (table.getSize() >= row / ROWS_PER_RARE_ENTRY) {
        int requiredCount = findDigitCount(value, digitCount);
        if (requiredCount > digitCount) {
          return tryWriteDecimals(values, rowCount, requiredCount, writer);
        }
      }
      table.addRow(row, Double.doubleToRawLongBits(value));
      if (table.getSize() > INITIAL_TABLE_LIMIT + row / 2) {
        return false;
      }
    }
    writeIntegers(digitCount, rowCount, 0, min, min > max ? 0 : max - min + 1, writer);
    return true;
  }

  /** Zeros and NaN go to the table, because their exponents would widen every code. */
  private void writeBinaries(double[] values, int rowCount, PackedWriter writer) {
    table.clearEntries();
    long usedBits = 1L << MAX_SHIFT;
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int row = 0; row < rowCount; row++) {
      long bits = Double.doubleToRawLongBits(values[row]);
      long magnitude = bits & Long.MAX_VALUE;
      if (magnitude == 0 || magnitude >= INFINITY_BITS) {
        table.addRow(row, bits);
      } else {
        usedBits |= magnitude;
        min = Math.min(min, magnitude);
        max = Math.max(max, magnitude);
      }
    }
    int shift = Long.numberOfTrailingZeros(usedBits);
    for (int row = 0; row < rowCount; row++) {
      long bits = Double.doubleToRawLongBits(values[row]);
      integers[row] = ((bits & Long.MAX_VALUE) >>> shift << 1) | (bits >>> 63);
    }
    long integerCount = min > max ? 0 : (((max - min) >>> shift) + 1) << 1;
    writeIntegers(BINARY_TRANSFORM + shift, rowCount, 0, min >>> shift << 1, integerCount, writer);
  }

  /**
   * The rows outside the table use the unsigned {@code integerCount} {@link #integers} from {@code
   * min}, to which the decoder is to add {@code offset}.
   */
  private void writeIntegers(
      int transform, int rowCount, long offset, long min, long integerCount, PackedWriter writer) {
    long base = integerCount == 0 ? 0 : min - table.getSize();
    writer.writeByte(transform);
    table.writeTable(writer, integers, base);
    writer.writeSignedVarint(base + offset);
    writer.writeCodes(integers, rowCount, base, integerCount + table.getSize() - 1);
  }

  /** Returns the fewest digits above {@code digitCount} that express a value, else digitCount. */
  private static int findDigitCount(double value, int digitCount) {
    int freeBitCount = MAX_DETECTED_INTEGER_BITS - Math.getExponent(value);
    int maxCount = Math.min(MAX_DIGITS, freeBitCount * 3 / 10);
    if (maxCount <= digitCount || !isDecimal(value, getPowerOfTen(maxCount))) {
      return digitCount;
    }
    int count = digitCount + 1;
    while (!isDecimal(value, getPowerOfTen(count))) {
      count++;
    }
    return count;
  }

  private static boolean isDecimal(double value, double power) {
    double integer = (value * power + SHIFTER) - SHIFTER;
    double decoded = power == 1 ? integer : integer / power;
    return Math.abs(integer) < MAX_INTEGER
        && Double.doubleToRawLongBits(decoded) == Double.doubleToRawLongBits(value);
  }
}
