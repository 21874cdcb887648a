package io.ecstream.packing;

import static io.ecstream.packing.FloatColumnFormat.BINARY_TRANSFORM;
import static io.ecstream.packing.FloatColumnFormat.MAX_DIGITS;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFT;
import static io.ecstream.packing.FloatColumnFormat.SHIFTER;
import static io.ecstream.packing.FloatColumnFormat.SHIFTER_BITS;
import static io.ecstream.packing.FloatColumnFormat.getPowerOfTen;

import java.util.Arrays;

/**
 * Writes columns in the {@link FloatColumnFormat}: as decimals if the table stays small, and
 * otherwise in binary. The bytes depend only on the column. Not thread-safe.
 */
final class FloatColumnEncoder {
  /** The product of this and an integer of 2^51 or more is infinite. */
  private static final double OVERFLOW_FACTOR = 0x1p973;

  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

  /** With longer integers, many full-precision values would be decimals by coincidence. */
  private static final int MAX_DETECTED_INTEGER_BITS = 45;

  /** While at most one row in this many adds a table entry, that is cheaper than another digit. */
  private static final int ROWS_PER_RARE_ENTRY = 16;

  /** The decimal transform is abandoned above this many entries plus half of the rows read. */
  private static final int INITIAL_TABLE_LIMIT = 8;

  /** These first rows are converted apart, because they usually decide the digit count. */
  private static final int PROBE_ROW_COUNT = 20;

  /** A table of up to this size, such as NaN and -0.0, is repeated in each slice. */
  private static final int MAX_REPEATED_TABLE_SIZE = 2;

  private static final ThreadLocal<FloatColumnEncoder> ENCODERS =
      ThreadLocal.withInitial(() -> new FloatColumnEncoder(0));

  private final long[] integers;
  private final double[] shiftedValues;
  private final double[] errors;
  private final double[] zeros;
  private final int[] inexactRows;
  private final ValueTable table;

  private FloatColumnEncoder(int maxRowCount) {
    integers = new long[maxRowCount];
    shiftedValues = new double[maxRowCount];
    errors = new double[maxRowCount];
    zeros = new double[maxRowCount];
    inexactRows = new int[maxRowCount];
    table = new ValueTable(maxRowCount);
  }

  /** Returns the current thread's encoder, for columns of up to {@code maxRowCount} rows. */
  static FloatColumnEncoder getThreadEncoder(int maxRowCount) {
    if (ENCODERS.get().integers.length < maxRowCount) {
      ENCODERS.set(new FloatColumnEncoder(maxRowCount));
    }
    return ENCODERS.get();
  }

  /** Writes the rows from {@code firstRows[i]} up to {@code firstRows[i + 1]} to each writer i. */
  void writeSlices(PackedColumn column, int[] firstRows, PackedWriter[] writers) {
    int headerBytes = column.countHeaderBytes();
    for (int part = 0; part < writers.length; part++) {
      int rowCount = firstRows[part + 1] - firstRows[part];
      if (canRepeatHeader(column, rowCount)) {
        column.copyHeader(headerBytes, writers[part]);
        column.block.copyCodes(firstRows[part], rowCount, writers[part]);
      } else {
        for (int row = 0; row < rowCount; row++) {
          integers[row] = column.block.readCode(firstRows[part] + row);
        }
        recodeRows(column, rowCount, writers[part]);
      }
    }
  }

  /** Writes the rows of {@code column} that have the indexes {@code rows}. */
  void writeRows(PackedColumn column, int[] rows, PackedWriter writer) {
    for (int index = 0; index < rows.length; index++) {
      integers[index] = column.block.readCode(rows[index]);
    }
    if (canRepeatHeader(column, rows.length)) {
      // writeCodes writes the header's last byte, the width.
      column.copyHeader(column.countHeaderBytes() - 1, writer);
      writer.writeCodes(integers, rows.length, 0, column.block.codeMask);
    } else {
      recodeRows(column, rows.length, writer);
    }
  }

  private static boolean canRepeatHeader(PackedColumn column, int rowCount) {
    return column.getTableSize() <= Math.min(rowCount, MAX_REPEATED_TABLE_SIZE);
  }

  /**
   * Writes the codes of {@code column} that are in {@link #integers}, with only the table entries
   * and the width that they need.
   */
  private void recodeRows(PackedColumn column, int rowCount, PackedWriter writer) {
    int tableSize = column.getTableSize();
    table.copyEntries(column, integers, rowCount);

    // Adding MIN_VALUE makes the comparisons unsigned. For the minimum, table indexes wrap around.
    long minBias = Long.MIN_VALUE - tableSize;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, integers[row] + minBias);
      max = Math.max(max, integers[row] + Long.MIN_VALUE);
    }
    long minCode = min - minBias;
    long codeCount = max < Long.MIN_VALUE + tableSize ? 0 : max - Long.MIN_VALUE - minCode + 1;
    writeIntegers(column.transform, rowCount, column.block.base, minCode, codeCount, writer);
  }

  /** Writes the first {@code rowCount} of {@code values}. */
  void writeColumn(double[] values, int rowCount, PackedWriter writer) {
    int digitCount = isDecimal(values[0], 1) ? 0 : findDigitCount(values[0], 0);
    if (!tryWriteDecimals(values, rowCount, digitCount, writer)) {
      writeBinaries(values, rowCount, writer);
    }
  }

  /** Starts again with more digits when too many values need them. */
  private boolean tryWriteDecimals(
      double[] values, int rowCount, int digitCount, PackedWriter writer) {
    table.clearEntries();
    int startRow = 0;
    while (startRow < rowCount) {
      int endRow = startRow == 0 ? Math.min(rowCount, PROBE_ROW_COUNT) : rowCount;
      if (digitCount == 0) {
        convertIntegers(values, startRow, endRow, shiftedValues, errors);
      } else {
        convertDecimals(values, startRow, endRow, getPowerOfTen(digitCount), shiftedValues, errors);
      }
      int inexactCount = findInexactRows(startRow, endRow);
      for (int index = 0; index < inexactCount; index++) {
        int row = inexactRows[index];
        if (!Double.isNaN(values[row]) && table.getSize() >= row / ROWS_PER_RARE_ENTRY) {
          int requiredCount = findDigitCount(values[row], digitCount);
          if (requiredCount > digitCount) {
            return tryWriteDecimals(values, rowCount, requiredCount, writer);
          }
        }
        table.addRow(row, Double.doubleToRawLongBits(values[row]));
        if (table.getSize() > INITIAL_TABLE_LIMIT + row / 2) {
          return false;
        }
      }
      startRow = endRow;
    }
    for (int row = 0; row < rowCount; row++) {
      integers[row] = Double.doubleToRawLongBits(shiftedValues[row]);
    }
    boolean hasIntegers = table.maskRows(integers, rowCount);
    IntegerRange range = IntegerRange.measureValues(integers, rowCount);
    writeIntegers(
        digitCount,
        rowCount,
        -SHIFTER_BITS,
        range.min(),
        hasIntegers ? range.max() - range.min() + 1 : 0,
        writer);
    return true;
  }

  /** Has no branch and no cast, so that the JIT vectorizes it without AVX-512. */
  private static void convertDecimals(
      double[] values,
      int startRow,
      int endRow,
      double power,
      double[] shiftedValues,
      double[] errors) {
    for (int row = startRow; row < endRow; row++) {
      double value = values[row];
      shiftedValues[row] = value * power + SHIFTER;
      errors[row] = computeError(value, power);
    }
  }

  /** Does {@link #convertDecimals} for the power 1, without the division. */
  private static void convertIntegers(
      double[] values, int startRow, int endRow, double[] shiftedValues, double[] errors) {
    for (int row = startRow; row < endRow; row++) {
      double value = values[row];
      shiftedValues[row] = value + SHIFTER;
      errors[row] = computeError(value, 1);
    }
  }

  /**
   * Fills {@link #inexactRows} with the rows that decode to other bits, and returns their count.
   */
  private int findInexactRows(int startRow, int endRow) {
    int firstIndex = Arrays.mismatch(errors, startRow, endRow, zeros, startRow, endRow);
    int count = 0;
    // Without a branch, because the rows with missing values are unpredictable.
    for (int row = firstIndex < 0 ? endRow : startRow + firstIndex; row < endRow; row++) {
      long bits = Double.doubleToRawLongBits(errors[row]);
      inexactRows[count] = row;
      count += (int) ((bits | -bits) >>> 63);
    }
    return count;
  }

  /** Zeros and NaN go to the table, because their exponents would widen every code. */
  private void writeBinaries(double[] values, int rowCount, PackedWriter writer) {
    table.clearEntries();
    for (int row = 0; row < rowCount; row++) {
      integers[row] = Double.doubleToRawLongBits(values[row]);
    }
    MaskedRange magnitudes = MaskedRange.measureValues(integers, rowCount, Long.MAX_VALUE);
    if (magnitudes.min() == 0 || magnitudes.max() >= INFINITY_BITS) {
      for (int row = 0; row < rowCount; row++) {
        long magnitude = integers[row] & Long.MAX_VALUE;
        if (magnitude == 0 || magnitude >= INFINITY_BITS) {
          table.addRow(row, integers[row]);
        }
      }
      if (!table.maskRows(integers, rowCount)) {
        writeIntegers(BINARY_TRANSFORM + MAX_SHIFT, rowCount, 0, 0, 0, writer);
        return;
      }
      magnitudes = MaskedRange.measureValues(integers, rowCount, Long.MAX_VALUE);
    }
    int shift = Math.min(MAX_SHIFT, Long.numberOfTrailingZeros(magnitudes.usedBits()));
    for (int row = 0; row < rowCount; row++) {
      integers[row] = ((integers[row] & Long.MAX_VALUE) >>> shift << 1) | (integers[row] >>> 63);
    }
    long min = magnitudes.min();
    long integerCount = (((magnitudes.max() - min) >>> shift) + 1) << 1;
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
    writer.writeSignedVarint(integerCount == 0 ? 0 : base + offset);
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
    return Double.doubleToRawLongBits(computeError(value, power)) == 0;
  }

  /**
   * Returns +0.0 only if {@code value} has the bits of an integer below 2^51, divided by {@code
   * power}.
   */
  private static double computeError(double value, double power) {
    double integer = (value * power + SHIFTER) - SHIFTER;
    return value - integer * OVERFLOW_FACTOR * (1 / OVERFLOW_FACTOR) / power;
  }
}
