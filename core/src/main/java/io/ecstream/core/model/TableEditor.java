package io.ecstream.core.model;

import java.util.Arrays;

/** Changes the entries of a table in place, and tracks the changes and the new reference. */
final class TableEditor {
  private final long[] entries;
  private final int size;
  private long id;
  private int usedCount;
  private int[] indexes = {};
  private long[] masks = {};
  private int changeCount;

  /** {@code entries} have the content of {@code reference}. */
  TableEditor(long[] entries, TableReference reference) {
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
    indexes[changeCount] = index;
    masks[changeCount++] = entry ^ previous;
    id += TableReference.hashEntry(index, entry) - TableReference.hashEntry(index, previous);
    usedCount += (entry == 0 ? 0 : 1) - (previous == 0 ? 0 : 1);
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
