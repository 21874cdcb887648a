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

  private final long[] integers;
  private final ValueTable table;

  FloatColumnEncoder(int maxRowCount) {
    integers = new long[maxRowCount];
    table = new ValueTable(maxRowCount);
  }

  /** Writes the first {@code rowCount} of {@code valueBits}. */
  void writeColumn(long[] valueBits, int rowCount, PackedWriter writer) {
    if (!tryWriteDecimals(valueBits, rowCount, 0, writer)) {
      writeBinaries(valueBits, rowCount, writer);
    }
  }

  /** Starts again with more digits when too many values need them. */
  private boolean tryWriteDecimals(
      long[] valueBits, int rowCount, int digitCount, PackedWriter writer) {
    table.clearEntries();
    double power = getPowerOfTen(digitCount);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      long bits = valueBits[row];
      if (isDecimal(bits, power)) {
        long integer =
            Double.doubleToRawLongBits(Double.longBitsToDouble(bits) * power + SHIFTER)
                - SHIFTER_BITS;
        integers[row] = integer;
        min = Math.min(min, integer);
        max = Math.max(max, integer);
        continue;
      }
      if (table.getSize() >= row / ROWS_PER_RARE_ENTRY) {
        int requiredCount = findDigitCount(bits, digitCount);
        if (requiredCount > digitCount) {
          return tryWriteDecimals(valueBits, rowCount, requiredCount, writer);
        }
      }
      table.addRow(row, bits);
      if (table.getSize() > INITIAL_TABLE_LIMIT + row / 2) {
        return false;
      }
    }
    writeIntegers(digitCount, rowCount, min, min > max ? 0 : max - min + 1, writer);
    return true;
  }

  /** Zeros and NaN go to the table, because their exponents would widen every code. */
  private void writeBinaries(long[] valueBits, int rowCount, PackedWriter writer) {
    table.clearEntries();
    long usedBits = 1L << MAX_SHIFT;
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int row = 0; row < rowCount; row++) {
      long magnitude = valueBits[row] & Long.MAX_VALUE;
      if (magnitude == 0 || magnitude >= INFINITY_BITS) {
        table.addRow(row, valueBits[row]);
      } else {
        usedBits |= magnitude;
        min = Math.min(min, magnitude);
        max = Math.max(max, magnitude);
      }
    }
    int shift = Long.numberOfTrailingZeros(usedBits);
    for (int row = 0; row < rowCount; row++) {
      integers[row] = ((valueBits[row] & Long.MAX_VALUE) >>> shift << 1) | (valueBits[row] >>> 63);
    }
    long integerCount = min > max ? 0 : (((max - min) >>> shift) + 1) << 1;
    writeIntegers(BINARY_TRANSFORM + shift, rowCount, min >>> shift << 1, integerCount, writer);
  }

  /** The rows outside the table use the unsigned {@code integerCount} integers from {@code min}. */
  private void writeIntegers(
      int transform, int rowCount, long min, long integerCount, PackedWriter writer) {
    long base = integerCount == 0 ? 0 : min - table.getSize();
    writer.writeByte(transform);
    table.writeTable(writer, integers, base);
    writer.writeBlock(integers, rowCount, base, integerCount + table.getSize() - 1);
  }

  /** Returns the fewest digits above {@code digitCount} that express a value, else digitCount. */
  private static int findDigitCount(long bits, int digitCount) {
    int freeBitCount = MAX_DETECTED_INTEGER_BITS - Math.getExponent(Double.longBitsToDouble(bits));
    int maxCount = Math.min(MAX_DIGITS, freeBitCount * 3 / 10);
    if (maxCount <= digitCount || !isDecimal(bits, getPowerOfTen(maxCount))) {
      return digitCount;
    }
    int count = digitCount + 1;
    while (!isDecimal(bits, getPowerOfTen(count))) {
      count++;
    }
    return count;
  }

  private static boolean isDecimal(long bits, double power) {
    double integer = (Double.longBitsToDouble(bits) * power + SHIFTER) - SHIFTER;
    return Math.abs(integer) < MAX_INTEGER && Double.doubleToRawLongBits(integer / power) == bits;
  }
}
