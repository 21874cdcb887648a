package io.ecstream.core.model;

import java.util.Arrays;

/**
 * The sum of the residuals, and the number of rows, of each table index that a micro-batch selects.
 * Its memory follows the micro-batch and not the table. One thread's scratch space.
 */
final class SparseGradient {
  private static final int HASH_FACTOR = 0x9E37_79B9;

  /** Shared by all learners, because a node keeps those of many jobs and challengers. */
  private static final ThreadLocal<SparseGradient> INSTANCES =
      ThreadLocal.withInitial(SparseGradient::new);

  /** An open-addressing map from a table index to its position plus 1. About half is unused. */
  private int[] slots = {};

  private int slotBits;

  // By position, which is the order of the first occurrences.
  private int[] indexes = {};
  private int[] rowCounts = {};
  private double[] sums = {};
  private long[] entries = {};

  private int count;

  private SparseGradient() {}

  static SparseGradient getForCurrentThread() {
    return INSTANCES.get();
  }

  /** Returns the bytes of the arrays after a {@link #reset} with {@code maxCount}. */
  static long boundBytes(int maxCount) {
    long slotCount = 1L << countSlotBits(maxCount);
    return slotCount * Integer.BYTES
        + (slotCount / 2 + 1) * (2 * Integer.BYTES + Double.BYTES + Long.BYTES);
  }

  /** The largest count is a power of two plus 1, which must not double the arrays. */
  private static int countSlotBits(int maxCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, maxCount - 2)) + 1;
  }

  /** Removes all indexes, and prepares for up to {@code maxCount} different ones. */
  void reset(int maxCount) {
    slotBits = countSlotBits(maxCount);
    if (slots.length < 1 << slotBits) {
      slots = new int[1 << slotBits];
      indexes = new int[slots.length / 2 + 1];
      rowCounts = new int[indexes.length];
      sums = new double[indexes.length];
    }
    Arrays.fill(slots, 0, 1 << slotBits, 0);
    count = 0;
  }

  /** Adds each row's residual to its index, in row order. */
  void addRows(int[] rowIndexes, double[] residuals) {
    int slotMask = (1 << slotBits) - 1;
    for (int row = 0; row < rowIndexes.length; row++) {
      int index = rowIndexes[row];
      int slot = (index * HASH_FACTOR) >>> (Integer.SIZE - slotBits);
      while (slots[slot] != 0 && indexes[slots[slot] - 1] != index) {
        slot = (slot + 1) & slotMask;
      }
      int position = slots[slot] - 1;
      if (position < 0) {
        slots[slot] = count + 1;
        indexes[count] = index;
        rowCounts[count] = 1;
        sums[count++] = residuals[row];
      } else {
        rowCounts[position]++;
        sums[position] += residuals[row];
      }
    }
  }

  /** Returns scratch space for one table entry at each position. */
  long[] getEntryBuffer() {
    if (entries.length < count) {
      entries = new long[Math.min(2 * count, indexes.length)];
    }
    return entries;
  }

  int getCount() {
    return count;
  }

  int getIndex(int position) {
    return indexes[position];
  }

  int getRowCount(int position) {
    return rowCounts[position];
  }

  double getSum(int position) {
    return sums[position];
  }
}
