package io.ecstream.packing;

import static io.ecstream.packing.IndexedColumn.WORD_COPY_BYTES;
import static io.ecstream.packing.IndexedTextEncoder.MAX_DICTIONARY_BYTES;
import static io.ecstream.packing.IndexedTextEncoder.MAX_ENTRY_COUNT;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads every column of one {@link IndexedTextEncoder}, in order. Not thread-safe. */
public final class IndexedTextDecoder {
  private byte[] bytes = new byte[0];

  /** The start of each entry in {@link #bytes}, and then the end of the last. */
  private int[] offsets = new int[1];

  private int entryCount;
  private int maxEntryLength;

  /** Throws IllegalArgumentException if the column is malformed, or if one was left out. */
  public IndexedColumn readColumn(ByteBuffer packed, int rowCount) {
    PackedReader reader = new PackedReader(packed);
    int keptCount = reader.readCount("the kept entry count", MAX_ENTRY_COUNT);
    if (keptCount != 0 && keptCount != entryCount) {
      throw new IllegalArgumentException(
          "the kept entry count is %d, expected 0 or %d".formatted(keptCount, entryCount));
    }
    if (keptCount == 0) {
      // Earlier columns still refer to the entries in the old arrays.
      bytes = new byte[0];
      offsets = new int[1];
      entryCount = 0;
      maxEntryLength = 0;
    }
    PackedText text = new PackedText(reader, rowCount);
    appendEntries(text);

    int[] entryIndexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      entryIndexes[row] = text.getEntryIndex(row, entryCount);
    }
    return new IndexedColumn(bytes, offsets, entryIndexes, maxEntryLength);
  }

  private void appendEntries(PackedText text) {
    int endCount =
        PackedReader.requireAtMost(
            "the dictionary's entry count",
            (long) entryCount + text.getEntryCount(),
            MAX_ENTRY_COUNT);
    int endOffset =
        PackedReader.requireAtMost(
            "the dictionary's size",
            offsets[entryCount] + text.countEntryBytes(),
            MAX_DICTIONARY_BYTES);
    if (endCount >= offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * endCount);
    }
    if (endOffset + WORD_COPY_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * endOffset + WORD_COPY_BYTES);
    }
    for (int entry = 0; entryCount < endCount; entry++, entryCount++) {
      int offset = offsets[entryCount];
      int length = text.copyEntry(entry, bytes, offset);
      offsets[entryCount + 1] = offset + length;
      maxEntryLength = Math.max(maxEntryLength, length);
    }
  }
}
