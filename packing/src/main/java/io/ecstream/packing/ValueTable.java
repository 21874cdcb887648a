package io.ecstream.packing;

/** The table of a float64 column that is being encoded, and the rows that refer to it. */
final class ValueTable {
  private static final int SLOT_BITS = 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The latest entry with each hash. A collision only stores a value twice. */
  private final int[] entryIndexesByHash = new int[1 << SLOT_BITS];

  private final long[] entries;
  private final int[] rows;
  private final int[] entryIndexes;
  private int size;
  private int rowCount;

  ValueTable(int maxRowCount) {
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
    int entryIndex = entryIndexesByHash[hash];
    if (entryIndex >= size || entries[entryIndex] != bits) {
      entryIndex = size++;
      entries[entryIndex] = bits;
      entryIndexesByHash[hash] = entryIndex;
    }
    rows[rowCount] = row;
    entryIndexes[rowCount++] = entryIndex;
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
