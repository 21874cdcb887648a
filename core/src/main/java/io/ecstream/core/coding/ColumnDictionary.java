package io.ecstream.core.coding;

import io.ecstream.core.numeric.Kernels;
import java.util.Arrays;

/** Finds the distinct values of a column that has only a few, such as a flag. Not thread-safe. */
final class ColumnDictionary {
  /** Each entry has one byte of an indicator. */
  static final int MAX_SIZE = Long.BYTES;

  /** Each entry takes a pass over the rows, so prefixes of these lengths are tried first. */
  private static final int[] PREFIX_LENGTHS = {16, 96};

  private static final Kernels KERNELS = Kernels.getPreferred();

  final double[] entries = new double[MAX_SIZE];

  /**
   * Sets each row's indicator to 1 in the byte of its entry, so that one combination of indicators
   * sums the coefficients of every entry at once. No value is NaN. Overwrites the padding of both
   * arrays.
   *
   * @return the number of {@link #entries}, or 0 if there are more than {@link #MAX_SIZE}
   */
  int encodeIndicators(double[] values, int count, long[] indicators) {
    int length = Kernels.alignLength(count);
    Arrays.fill(values, count, length, values[0]);
    for (int prefixLength : PREFIX_LENGTHS) {
      if (prefixLength < length && findEntries(values, prefixLength, indicators) == 0) {
        return 0;
      }
    }
    return findEntries(values, length, indicators);
  }

  private int findEntries(double[] values, int length, long[] indicators) {
    Arrays.fill(indicators, 0, length, 0);
    int size = 0;
    int markedCount = 0;
    for (int row = 0; markedCount < length; row++) {
      if (indicators[row] == 0) {
        if (size == MAX_SIZE) {
          return 0;
        }
        markedCount +=
            KERNELS.markEqualValues(
                values, values[row], 1L << (size * Byte.SIZE), indicators, length);
        entries[size++] = values[row];
      }
    }
    return size;
  }
}
