package io.ecstream.core.model;

import java.util.Arrays;
import java.util.BitSet;

/** Changes the entries of a table in place, and tracks the changes and the new reference. */
final class TableEditor {
  /** The entries of one cache line. */
  static final int BLOCK_SIZE = 8;

  private final long[] entries;
  private final BitSet usedBlocks;
  private final int size;
  private long id;
  private int usedCount;
  private int[] indexes = {};
  private long[] masks = {};
  private int changeCount;

  /**
   * {@code entries} have the content of {@code reference}, and are zero outside the blocks of
   * {@code usedBlocks}. The editor keeps that true.
   */
  TableEditor(long[] entries, BitSet usedBlocks, TableReference reference) {
    this.usedBlocks = usedBlocks;
    this.entries = entries;
    size = reference.size();
    id = reference.id();
    usedCount = reference.usedCount();
  }

  void reserveCapacity(int addedCount) {
    if (changeCount + addedCount > indexes.length) {
      indexes = Arrays.copyOf(indexes, changeCount + addedCount);
      masks = Arrays.copyOf(masks, changeCount + addedCount);
    }
  }

  long getEntry(int index) {
    return entries[index];
  }

  void setEntry(int index, long entry) {
    long previous = entries[index];
    if (entry == previous) {
      return;
    }
    if (changeCount == indexes.length) {
      reserveCapacity(changeCount + 1);
    }
    entries[index] = entry;
    if (previous == 0) {
      usedBlocks.set(index / BLOCK_SIZE);
    }
    indexes[changeCount] = index;
    masks[changeCount++] = entry ^ previous;
    id += TableReference.hashEntry(index, entry) - TableReference.hashEntry(index, previous);
    usedCount += (entry == 0 ? 0 : 1) - (previous == 0 ? 0 : 1);
  }

  /** Sets whole blocks to zero. Reads only the used ones, so that a frequent erasure is cheap. */
  void eraseBlocks(int firstBlock, int endBlock) {
    for (int block = usedBlocks.nextSetBit(firstBlock);
        block >= 0 && block < endBlock;
        block = usedBlocks.nextSetBit(block + 1)) {
      for (int index = block * BLOCK_SIZE; index < (block + 1) * BLOCK_SIZE; index++) {
        setEntry(index, 0);
      }
    }
    usedBlocks.clear(firstBlock, endBlock);
  }

  TableReference getReference() {
    return new TableReference(id, size, usedCount);
  }

  TableChanges getChanges() {
    return changeCount == indexes.length
        ? new TableChanges(indexes, masks)
        : new TableChanges(Arrays.copyOf(indexes, changeCount), Arrays.copyOf(masks, changeCount));
  }
}
