package io.ecstream.core.model;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The difference between two versions of a {@link WeightTable}: for each changed entry, the
 * exclusive or of its two values. So the same changes lead from either version to the other, and
 * several can be applied in any order. Immutable. Serialized little-endian, as one int32 index and
 * one int64 mask for each entry.
 */
final class TableChanges {
  static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

  static final TableChanges NONE = new TableChanges(new int[0], new long[0]);

  private final int[] indexes;
  private final long[] masks;

  /** Takes ownership of both arrays. An index may repeat. */
  TableChanges(int[] indexes, long[] masks) {
    this.indexes = indexes;
    this.masks = masks;
  }

  /** Reads to the end of {@code source}; throws {@link IllegalArgumentException} if invalid. */
  static TableChanges readFrom(ByteBuffer source, int tableSize) {
    int[] indexes = new int[Math.ceilDiv(source.remaining(), ENTRY_BYTES)];
    if (indexes.length * ENTRY_BYTES != source.remaining()) {
      throw new IllegalArgumentException(
          "the table changes of " + source.remaining() + " bytes are truncated");
    }
    long[] masks = new long[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      indexes[position] = source.getInt();
      masks[position] = source.getLong();
      Ranges.requireRange("the index of a changed weight", indexes[position], 0, tableSize - 1);
    }
    return new TableChanges(indexes, masks);
  }

  void writeTo(ByteBuffer target) {
    for (int position = 0; position < indexes.length; position++) {
      target.putInt(indexes[position]).putLong(masks[position]);
    }
  }

  int getByteCount() {
    return indexes.length * ENTRY_BYTES;
  }

  void applyTo(long[] entries) {
    for (int position = 0; position < indexes.length; position++) {
      entries[indexes[position]] ^= masks[position];
    }
  }

  /** Sets the bit of each block that has a changed entry. */
  void markBlocks(BitSet blocks) {
    for (int index : indexes) {
      blocks.set(index / TableEditor.BLOCK_SIZE);
    }
  }

  void applyTo(TableEditor editor) {
    editor.reserveCapacity(indexes.length);
    for (int position = 0; position < indexes.length; position++) {
      editor.setEntry(indexes[position], editor.getEntry(indexes[position]) ^ masks[position]);
    }
  }
}
