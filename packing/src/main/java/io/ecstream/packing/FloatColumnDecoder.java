package io.ecstream.packing;

import static io.ecstream.packing.FloatColumnFormat.BINARY_TRANSFORM;
import static io.ecstream.packing.FloatColumnFormat.MAX_DIGITS;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFT;

/** Reads columns of one length in the {@link FloatColumnFormat}. Not thread-safe. */
final class FloatColumnDecoder {
  private final long[] codes;
  private final long[] table;
  private final long[] valueBits;

  FloatColumnDecoder(int rowCount) {
    codes = new long[rowCount];
    table = new long[rowCount];
    valueBits = new long[rowCount];
  }

  /** Returns the bits of each value, in an array that the next call overwrites. */
  long[] readColumn(PackedReader reader) {
    int transform = reader.readByte();
    int tableSize = reader.readCount("a table size", table.length);
    for (int index = 0; index < tableSize; index++) {
      table[index] = reader.readLong();
    }
    long base = reader.readCodes(codes, codes.length);
    if (transform < BINARY_TRANSFORM) {
      convertDecimals(base, PackedReader.requireAtMost("a digit count", transform, MAX_DIGITS));
    } else {
      convertBinaries(
          base, PackedReader.requireAtMost("a shift", transform - BINARY_TRANSFORM, MAX_SHIFT));
    }
    if (tableSize > 0) {
      applyTable(tableSize);
    }
    return valueBits;
  }

  private void convertDecimals(long base, int digitCount) {
    double power = FloatColumnFormat.getPowerOfTen(digitCount);
    for (int row = 0; row < codes.length; row++) {
      valueBits[row] = Double.doubleToRawLongBits((double) (base + codes[row]) / power);
    }
  }

  private void convertBinaries(long base, int shift) {
    for (int row = 0; row < codes.length; row++) {
      long integer = base + codes[row];
      valueBits[row] = (integer << 63) | (integer >>> 1 << shift);
    }
  }

  private void applyTable(int tableSize) {
    for (int row = 0; row < codes.length; row++) {
      if (Long.compareUnsigned(codes[row], tableSize) < 0) {
        valueBits[row] = table[(int) codes[row]];
      }
    }
  }
}
