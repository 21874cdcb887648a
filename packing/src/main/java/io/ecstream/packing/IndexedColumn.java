package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A validated column of an {@link IndexedTextDecoder}. It shares the dictionary's arrays, to which
 * later columns only append, so another thread may unpack it while the decoder continues.
 */
public final class IndexedColumn {
  /** Shorter values are copied with this fixed length, for which the arrays have padding. */
  static final int WORD_COPY_BYTES = 3 * Long.BYTES;

  private final byte[] bytes;
  private final int[] offsets;
  private final int[] entryIndexes;
  private final int maxEntryLength;

  IndexedColumn(byte[] bytes, int[] offsets, int[] entryIndexes, int maxEntryLength) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.entryIndexes = entryIndexes;
    this.maxEntryLength = maxEntryLength;
  }

  /** Returns an upper bound of the size of the unpacked values and their lengths. */
  public long getMaxUnpackedBytes() {
    return (long) entryIndexes.length * (maxEntryLength + Character.BYTES);
  }

  /** Throws IllegalArgumentException if the values exceed 1 GiB. */
  public TextColumn unpackColumn() {
    int rowCount = entryIndexes.length;
    char[] lengths = new char[rowCount];
    int[] starts = new int[rowCount];
    long totalBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      int entry = entryIndexes[row];
      starts[row] = offsets[entry];
      lengths[row] = (char) (offsets[entry + 1] - offsets[entry]);
      totalBytes += lengths[row];
    }
    byte[] values =
        new byte
            [PackedReader.requireAtMost("the unpacked size", totalBytes, 1 << 30)
                + WORD_COPY_BYTES];
    int offset = 0;
    for (int row = 0; row < rowCount; row++) {
      copyValue(starts[row], values, offset, lengths[row]);
      offset += lengths[row];
    }
    ByteBuffer lengthColumn =
        ByteBuffer.allocate(rowCount * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    lengthColumn.asCharBuffer().put(lengths);
    return new TextColumn(lengthColumn, ByteBuffer.wrap(values, 0, offset));
  }

  /** May overwrite the bytes of {@code target} that follow the value. */
  private void copyValue(int start, byte[] target, int offset, int length) {
    if (length > WORD_COPY_BYTES) {
      System.arraycopy(bytes, start, target, offset, length);
      return;
    }
    for (int index = 0; index < WORD_COPY_BYTES; index += Long.BYTES) {
      PackedWriter.LONGS.set(
          target, offset + index, (long) PackedWriter.LONGS.get(bytes, start + index));
    }
  }
}
