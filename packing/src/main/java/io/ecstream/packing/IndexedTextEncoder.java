package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a sequence of text columns so that each value is sent once, for one {@link
 * IndexedTextDecoder}. Not thread-safe. An indexed text column is:
 *
 * <pre>
 * varint  the number of entries that the dictionary keeps: all, or 0
 * bytes   a text column, whose entries are appended to those, and whose rows index them all
 * </pre>
 */
public final class IndexedTextEncoder {
  static final int MAX_ENTRY_COUNT = Short.MAX_VALUE;
  static final int MAX_DICTIONARY_BYTES = 512 << 10;

  /** An index takes up to 2 bytes, so a smaller column is not worth the time. */
  private static final int MIN_BYTES_PER_ROW = 3;

  private @Nullable TextIndex index;

  /** Returns the memory of the dictionary, which is at most 2,176 KiB. */
  public long getHeapBytes() {
    return index == null ? 0 : index.getHeapBytes();
  }

  /** Frees the dictionary. The next column tells the decoder to do the same. */
  public void clearDictionary() {
    index = null;
  }

  /**
   * Returns the indexed form of a column of {@link TextColumnCodec}. Returns nothing, and changes
   * nothing, if the column is small already or its entries exceed the dictionary.
   */
  public Optional<ByteBuffer> indexColumn(ByteBuffer packed, int rowCount) {
    if (packed.remaining() < (long) MIN_BYTES_PER_ROW * rowCount) {
      return Optional.empty();
    }
    ByteBuffer padded = ByteBuffer.allocate(packed.remaining() + PackedText.HEAD_BYTES);
    PackedText text = new PackedText(padded.put(packed.duplicate()).flip(), rowCount);
    int entryCount = text.getEntryCount();
    long entryBytes = text.countEntryBytes();
    if (entryCount > MAX_ENTRY_COUNT || entryBytes > MAX_DICTIONARY_BYTES) {
      return Optional.empty();
    }
    if (index == null
        || index.getSize() + entryCount > MAX_ENTRY_COUNT
        || index.getByteCount() + entryBytes > MAX_DICTIONARY_BYTES) {
      index = new TextIndex();
    }
    return Optional.of(writeColumn(text, rowCount, index));
  }

  /** An entry without rows is left out, since a source does not check that it is valid text. */
  private static ByteBuffer writeColumn(PackedText text, int rowCount, TextIndex index) {
    long[] indexes = text.readEntryIndexes();
    int keptCount = index.getSize();
    long keptBytes = index.getByteCount();
    int[] indexesByEntry = index.findEntries(text);
    int[] newEntries = new int[indexesByEntry.length];
    for (int row = 0; row < rowCount; row++) {
      int entry = (int) indexes[row];
      if (indexesByEntry[entry] == TextIndex.NOT_FOUND) {
        int nextIndex = index.getSize();
        indexesByEntry[entry] = index.findOrAddEntry(text, entry);
        // The next new entry overwrites this element, unless this entry is new.
        newEntries[nextIndex - keptCount] = entry;
      }
      indexes[row] = indexesByEntry[entry];
    }
    int newCount = index.getSize() - keptCount;
    TextDictionary newValues =
        new TextDictionary((int) (index.getByteCount() - keptBytes), newCount);
    for (int position = 0; position < newCount; position++) {
      newValues.appendEntry(text, newEntries[position]);
    }
    PackedWriter writer = new PackedWriter(MIN_BYTES_PER_ROW * rowCount);
    writer.writeVarint(keptCount);
    newValues.writeEntries(writer);
    writer.writeBlock(indexes, rowCount);
    return writer.viewBytes();
  }
}
