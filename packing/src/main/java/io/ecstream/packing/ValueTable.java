package io.ecstream.packing;

/** The table of a float64 column that is being encoded, and the rows that refer to it. */
final class ValueTable {
  private static final int SLOT_BITS = 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The latest entry in each slot. A collision only stores a value twice. */
  private final int[] entryIndexesBySlot;

  private final long[] entries;
  private final int[] rows;
  private final int[] entryIndexes;
  private int size;
  private int rowCount;

  ValueTable(int maxRowCount) {
    entryIndexesBySlot = new int[Math.max(1 << SLOT_BITS, maxRowCount)];
    entries = new long[maxRowCount];
    rows = new int[maxRowCount];
    entryIndexes = new int[maxRowCount];
  }

  int getSize() {
    return size;
  }

  void clearEntries() {
    size = 0;
    rowCount = 0;
  }

  void addRow(int row, long bits) {
    int hash = (int) (((bits ^ (bits >>> 32)) * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
    addToSlot(row, bits, hash);
  }

  /** Becomes the table entries of {@code column} to which the first {@code count} codes refer. */
  void copyEntries(PackedColumn column, long[] codes, int count) {
    clearEntries();
    int sourceSize = column.getTableSize();
    if (sourceSize == 0) {
      return;
    }
    // Without a branch, because the rows with missing values are unpredictable.
    int referenceCount = 0;
    for (int row = 0; row < count; row++) {
      rows[referenceCount] = row;
      referenceCount += (int) (((codes[row] - sourceSize) & ~codes[row]) >>> 63);
    }
    // Each index has its own slot, so the table cannot grow.
    for (int index = 0; index < referenceCount; index++) {
      long code = codes[rows[index]];
      addToSlot(rows[index], code, (int) code);
    }
    for (int index = 0; index < size; index++) {
      entries[index] = column.getTableEntry((int) entries[index]);
    }
  }

  private void addToSlot(int row, long bits, int slot) {
    int entryIndex = entryIndexesBySlot[slot];
    if (entryIndex >= size || entries[entryIndex] != bits) {
      entryIndex = size++;
      entries[entryIndex] = bits;
      entryIndexesBySlot[slot] = entryIndex;
    }
    rows[rowCount] = row;
    entryIndexes[rowCount++] = entryIndex;
  }

  /**
   * Gives each row of the table, which were added in ascending order, the integer of another row,
   * so that it does not affect their range.
   *
   * @return false if all {@code count} rows are in the table
   */
  boolean maskRows(long[] integers, int count) {
    if (rowCount == count) {
      return false;
    }
    int otherRow = 0;
    while (otherRow < rowCount && rows[otherRow] == otherRow) {
      otherRow++;
    }
    for (int index = 0; index < rowCount; index++) {
      integers[rows[index]] = integers[otherRow];
    }
    return true;
  }

  /** Writes the table, and sets the integer of each added row to {@code base} plus its index. */
  void writeTable(PackedWriter writer, long[] integers, long base) {
    writer.writeVarint(size);
    for (int index = 0; index < size; index++) {
      writer.writeLong(entries[index]);
    }
    for (int index = 0; index < rowCount; index++) {
      integers[rows[index]] = base + entryIndexes[index];
    }
  }
}
