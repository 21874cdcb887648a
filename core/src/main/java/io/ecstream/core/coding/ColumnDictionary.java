package io.ecstream.core.coding;

import java.util.Arrays;

/** Finds the distinct values of a column that has only a few, such as a flag. Not thread-safe. */
final class ColumnDictionary {
  /** Each entry has one byte of an indicator. */
  static final int MAX_SIZE = Long.BYTES;

  private static final int SLOT_BITS = 7;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A NaN, which no standardized value is. */
  private static final long EMPTY_SLOT = -1;

  final double[] entries = new double[MAX_SIZE];
  private final long[] slotValues = new long[1 << SLOT_BITS];
  private final long[] slotIndicators = new long[1 << SLOT_BITS];

  /**
   * Sets each row's indicator to 1 in the byte of its entry, so that one combination of indicators
   * sums the coefficients of every entry at once.
   *
   * @return the number of {@link #entries}, or 0 if there are more than {@link #MAX_SIZE}
   */
  int encodeIndicators(double[] values, int count, long[] indicators) {
    Arrays.fill(slotValues, EMPTY_SLOT);
    int size = 0;
    for (int row = 0; row < count; row++) {
      long bits = Double.doubleToRawLongBits(values[row]);
      int slot = (int) (((bits ^ (bits >>> 32)) * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
      while (slotValues[slot] != bits) {
        if (slotValues[slot] != EMPTY_SLOT) {
          slot = (slot + 1) % slotValues.length;
        } else if (size == MAX_SIZE) {
          return 0;
        } else {
          slotValues[slot] = bits;
          slotIndicators[slot] = 1L << (size * Byte.SIZE);
          entries[size++] = values[row];
        }
      }
      indicators[row] = slotIndicators[slot];
    }
    return size;
  }
}
