package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a whole {@link WeightTable}. Equal tables have equal bytes. Little-endian:
 *
 * <pre>
 * int32     number of weights
 * for each entry that is not zero, by ascending index, to the end of the buffer:
 *   varint    number of zero entries since the preceding one
 *   int64     the entry
 * </pre>
 */
public final class TableSnapshot {
  private static final int VARINT_BITS = 7;
  private static final int VARINT_CONTINUATION = 1 << VARINT_BITS;

  private TableSnapshot() {}

  public static ByteBuffer encodeTable(WeightTable table) {
    TableReference reference = table.getReference();
    long[] entries = table.copyEntries();
    // Each further byte of a varint stands for at least 127 more zero entries.
    ByteBuffer target =
        LittleEndian.allocateBytes(
            Integer.BYTES + (int) reference.estimateSnapshotBytes() + reference.size() / 127);
    target.putInt(reference.size());
    int nextIndex = 0;
    for (int index = 0; index < reference.size(); index++) {
      if (entries[index] != 0) {
        int gap = index - nextIndex;
        for (; gap >= VARINT_CONTINUATION; gap >>>= VARINT_BITS) {
          target.put((byte) (gap | VARINT_CONTINUATION));
        }
        target.put((byte) gap).putLong(entries[index]);
        nextIndex = index + 1;
      }
    }
    return target.flip();
  }

  /**
   * Returns the table, with the reference of its content.
   *
   * @param isDetached whether the table is only to be read; see {@link WeightTable#detach}
   * @throws IllegalArgumentException if {@code bytes} are no snapshot
   */
  public static WeightTable decodeTable(ByteBuffer bytes, boolean isDetached) {
    long[] entries = new long[readSize(LittleEndian.viewBytes(bytes)) + 1];
    return WeightTable.wrapEntries(entries, readEntries(bytes, entries), isDetached);
  }

  /** Like {@link #decodeTable}, but returns only the reference. */
  public static TableReference computeReference(ByteBuffer bytes) {
    return readEntries(bytes, null);
  }

  private static TableReference readEntries(ByteBuffer bytes, long @Nullable [] entries) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    int size = readSize(source);
    long id = TableReference.createEmpty(size).id();
    int usedCount = 0;
    try {
      for (long index = 0; source.hasRemaining(); index++, usedCount++) {
        index += readVarint(source);
        long entry = source.getLong();
        if (index >= size || entry == 0) {
          throw new IllegalArgumentException("the table snapshot has an invalid entry at " + index);
        }
        id += TableReference.hashEntry((int) index, entry);
        if (entries != null) {
          entries[(int) index] = entry;
        }
      }
    } catch (BufferUnderflowException _) {
      throw new IllegalArgumentException(
          "the table snapshot of " + bytes.remaining() + " bytes is truncated");
    }
    return new TableReference(id, size, usedCount);
  }

  private static int readSize(ByteBuffer source) {
    int size = source.remaining() < Integer.BYTES ? 0 : source.getInt();
    Ranges.requireRange("the number of hashed weights", size, 1, 1 << HashSettings.MAX_BITS);
    return size;
  }

  private static long readVarint(ByteBuffer source) {
    int value = 0;
    for (int shift = 0; ; shift += VARINT_BITS) {
      int part = source.get();
      value |= (part & (VARINT_CONTINUATION - 1)) << shift;
      if (part >= 0) {
        return Integer.toUnsignedLong(value);
      }
    }
  }
}
