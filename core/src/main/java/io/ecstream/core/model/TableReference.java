package io.ecstream.core.model;

import java.nio.ByteBuffer;

/**
 * Names the content of a {@link WeightTable}. Equal tables have equal references on every node.
 *
 * @param id a digest of the size and the entries, which docs/internals/formats.md specifies
 * @param size the number of weights
 * @param usedCount the number of entries that are not zero
 */
public record TableReference(long id, int size, int usedCount) {
  static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

  private static final long INDEX_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  static TableReference createEmpty(int size) {
    return new TableReference(HashLayout.mixBits(size), size, 0);
  }

  /** Returns what the entry at {@code index} adds to the id. */
  static long hashEntry(int index, long entry) {
    return entry == 0 ? 0 : HashLayout.mixBits(entry + (index + 1L) * INDEX_FACTOR);
  }

  static TableReference readFrom(ByteBuffer source) {
    return new TableReference(source.getLong(), source.getInt(), source.getInt());
  }

  void writeTo(ByteBuffer target) {
    target.putLong(id).putInt(size).putInt(usedCount);
  }

  /** Returns about the size of the table's {@link TableSnapshot}. */
  public long estimateSnapshotBytes() {
    return (Long.BYTES + 1L) * usedCount;
  }
}
