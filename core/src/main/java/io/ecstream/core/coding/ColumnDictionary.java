package io.ecstream.core.coding;

import io.ecstream.core.numeric.Kernels;

/** Finds the distinct values of a column that has only a few, such as a flag. Not thread-safe. */
final class ColumnDictionary {
  static final int MAX_SIZE = 8;

  private static final int SAMPLE_SIZE = 24;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final Kernels KERNELS = Kernels.getPreferred();

  final double[] entries = new double[MAX_SIZE];

  /**
   * Sets {@link #entries} to the distinct ones of the first {@code count} finite {@code values}.
   *
   * @return their number, or 0 if there are more than {@link #MAX_SIZE}
   */
  int findEntries(double[] values, int count) {
    if (countHashes(values, Math.min(count, SAMPLE_SIZE)) > MAX_SIZE) {
      return 0;
    }
    int size = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      int rowCount = Math.min(Long.SIZE, count - start);
      long unmatchedRows = -1L >>> (Long.SIZE - rowCount);
      for (int entry = 0; unmatchedRows != 0; entry++) {
        if (entry == MAX_SIZE) {
          return 0;
        }
        if (entry == size) {
          entries[size++] = values[start + Long.numberOfTrailingZeros(unmatchedRows)];
        }
        unmatchedRows &=
            ~KERNELS.matchValue(values, entries[entry], start, Kernels.alignLength(rowCount));
      }
    }
    return size;
  }

  /** Returns a lower bound of the number of distinct values, which rules out most columns. */
  private static int countHashes(double[] values, int count) {
    long hashes = 0;
    for (int index = 0; index < count; index++) {
      // The addition turns -0.0 into 0.0.
      long bits = Double.doubleToRawLongBits(values[index] + 0.0);
      hashes |= 1L << ((bits * HASH_MULTIPLIER) >>> (Long.SIZE - 6));
    }
    return Long.bitCount(hashes);
  }
}
