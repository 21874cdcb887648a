package io.ecstream.packing;

import static io.ecstream.packing.FloatColumnFormat.BINARY_TRANSFORM;
import static io.ecstream.packing.FloatColumnFormat.MAX_DIGITS;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFT;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFTED_MAGNITUDE;
import static io.ecstream.packing.FloatColumnFormat.SHIFTER;
import static io.ecstream.packing.FloatColumnFormat.SHIFTER_BITS;

/**
 * A cursor over consecutive columns in the {@link FloatColumnFormat}: the header of the current
 * one, and a view of its codes. Not thread-safe.
 *
 * <p>A column is decoded in steps, so that a caller can apply a function to the values once per
 * entry, and in the same loop as the division: {@link #convertCode} for each entry; then, unless
 * {@link #hasOnlyEntries}, {@link #readDividends}; then {@link #applyEntries}. Arrays of values
 * have the row count plus {@link ColumnReader#PADDING} elements, and {@code entryRows} has a bit
 * for each row.
 */
public final class PackedColumn {
  private static final double MAX_DECIMAL_MAGNITUDE = 0x1p63;

  /** With this many rows for each possible code, converting every code first is faster. */
  private static final int MIN_ROWS_PER_CODE = 7;

  final CodeBlock block;
  int transform;

  private final PackedReader reader;
  private final int rowCount;
  private int headerOffset;
  private int tableOffset;
  private int tableSize;

  /** Creates a cursor before the next column of {@code reader}. */
  public PackedColumn(PackedReader reader, int rowCount) {
    this.reader = reader;
    this.rowCount = rowCount;
    block = reader.getBlock();
  }

  /**
   * Reads the next header and skips the codes. Any codes are valid, so nothing later can fail.
   *
   * @throws IllegalArgumentException if the column is malformed
   */
  public void readNext() {
    headerOffset = reader.skipBytes(0);
    transform = reader.readByte();
    if (isDecimal()) {
      PackedReader.requireAtMost("a digit count", transform, MAX_DIGITS);
    } else {
      PackedReader.requireAtMost("a shift", transform - BINARY_TRANSFORM, MAX_SHIFT);
    }
    tableSize = reader.readCount("a table size", rowCount);
    tableOffset = reader.skipBytes((long) tableSize * Long.BYTES);
    reader.viewBlock(rowCount);
  }

  /** Returns the size of all that precedes the codes. */
  int countHeaderBytes() {
    long codeBytes = PackedWriter.countCodeBytes(rowCount, block.getWidth());
    return reader.skipBytes(0) - headerOffset - (int) codeBytes;
  }

  /** Writes the first {@code byteCount} bytes of the column. */
  void copyHeader(int byteCount, PackedWriter writer) {
    writer.copyBytes(reader, headerOffset, byteCount);
  }

  /** Returns whether each dividend is an integer. */
  public boolean isDecimal() {
    return transform < BINARY_TRANSFORM;
  }

  /** Returns whether every possible code, and not only each of the table, has an entry. */
  public boolean hasOnlyEntries() {
    return block.getWidth() <= PackedWriter.MAX_GROUPED_WIDTH
        && (block.codeMask + 1) * MIN_ROWS_PER_CODE <= rowCount;
  }

  public CodeBlock getBlock() {
    return block;
  }

  public int getTableSize() {
    return tableSize;
  }

  long getTableEntry(int index) {
    return reader.getLong(tableOffset + index * Long.BYTES);
  }

  /** Returns the shift of a column that is not decimal. */
  public int getShift() {
    return transform - BINARY_TRANSFORM;
  }

  /** Returns whether the column is decimal, with integers below 2^51 in magnitude. */
  public boolean hasSmallDividends() {
    return isDecimal()
        && getMinDividend() > -MAX_SHIFTED_MAGNITUDE
        && getMaxDividend() < MAX_SHIFTED_MAGNITUDE;
  }

  /**
   * Returns what to add to a code to get its integer, or if {@link #hasSmallDividends}, the bits of
   * the sum of its integer and 1.5 * 2^52.
   */
  private long getCodeBias() {
    return hasSmallDividends() ? SHIFTER_BITS + block.base : block.base;
  }

  /** Returns the power of ten of a decimal column, and otherwise 1. */
  public double getDivisor() {
    return isDecimal() ? FloatColumnFormat.getPowerOfTen(transform) : 1;
  }

  /** Returns a lower bound of the dividends of a decimal column. */
  public double getMinDividend() {
    return canOverflow() ? -MAX_DECIMAL_MAGNITUDE : (double) block.base;
  }

  /** Returns an upper bound of the dividends of a decimal column. */
  public double getMaxDividend() {
    return canOverflow() ? MAX_DECIMAL_MAGNITUDE : (double) (block.base + block.codeMask);
  }

  /** Returns the number of codes that have an entry. */
  public int getEntryCount() {
    return hasOnlyEntries() ? (int) block.codeMask + 1 : tableSize;
  }

  /**
   * Writes numbers such that the value of a row is {@code (number - shifter) / getDivisor()},
   * unless it is marked in {@code entryRows}. Returns that shifter, which is 0 unless the column is
   * decimal.
   */
  public double readDividends(double[] values, long[] entryRows) {
    long bias = getCodeBias();
    block.readCodes(values, rowCount, bias);
    for (int start = 0; tableSize > 0 && start < rowCount; start += Long.SIZE) {
      entryRows[start / Long.SIZE] =
          markTableRows(values, start, Math.min(rowCount, start + Long.SIZE), bias);
    }
    if (hasSmallDividends()) {
      return SHIFTER;
    }
    if (isDecimal()) {
      CodeBlock.convertIntegers(values, rowCount, 1);
    } else {
      convertBinaries(values, rowCount, getShift());
    }
    return 0;
  }

  /** Sets the value of each row that has an entry. */
  public void applyEntries(double[] entries, double[] values, long[] entryRows) {
    if (hasOnlyEntries()) {
      block.lookUpCodes(entries, values, rowCount);
    } else if (tableSize > 0) {
      applyTable(entries, values, entryRows);
    }
  }

  double readValue(int row) {
    return convertCode(block.readCode(row));
  }

  /** Returns an upper bound of the magnitudes of the values other than NaN, from the header. */
  double computeMagnitudeBound() {
    double bound = isDecimal() ? MAX_DECIMAL_MAGNITUDE : computeBinaryBound();
    for (int index = 0; index < tableSize; index++) {
      double magnitude = Math.abs(Double.longBitsToDouble(getTableEntry(index)));
      if (magnitude > bound) {
        bound = magnitude;
      }
    }
    return bound;
  }

  /** Magnitudes order like their bits, unless the sum or the shift overflows. */
  private double computeBinaryBound() {
    int shift = getShift();
    long maxInteger = block.base + block.codeMask;
    boolean isFinite =
        Long.compareUnsigned(maxInteger, block.base) >= 0
            && maxInteger >>> 1 <= Double.doubleToRawLongBits(Double.MAX_VALUE) >>> shift;
    return isFinite ? Double.longBitsToDouble(maxInteger >>> 1 << shift) : Double.POSITIVE_INFINITY;
  }

  private boolean canOverflow() {
    return block.codeMask < 0 || block.base + block.codeMask < block.base;
  }

  /** Returns the value of a row that has {@code code}. */
  public double convertCode(long code) {
    if (code < tableSize && code >= 0) {
      return Double.longBitsToDouble(getTableEntry((int) code));
    }
    return isDecimal()
        ? (double) (block.base + code) / getDivisor()
        : FloatColumnFormat.convertBinary(block.base + code, getShift());
  }

  /** Has no branch, because the rows with missing values are unpredictable. */
  private long markTableRows(double[] biasedCodes, int start, int end, long bias) {
    long mask = 0;
    for (int row = end - 1; row >= start; row--) {
      long code = Double.doubleToRawLongBits(biasedCodes[row]) - bias;
      mask = 2 * mask + (((code - tableSize) & ~code) >>> 63);
    }
    return mask;
  }

  private void applyTable(double[] entries, double[] values, long[] entryRows) {
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      for (long mask = entryRows[start / Long.SIZE]; mask != 0; mask &= mask - 1) {
        int row = start + Long.numberOfTrailingZeros(mask);
        values[row] = entries[(int) block.readCode(row)];
      }
    }
  }

  private static void convertBinaries(double[] values, int count, int shift) {
    for (int row = 0; row < count; row++) {
      values[row] = FloatColumnFormat.convertBinary(Double.doubleToRawLongBits(values[row]), shift);
    }
  }
}
