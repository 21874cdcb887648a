package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Packs byte strings as a dictionary:
 *
 * <pre>
 * varint  length of the prefix that all entries share
 * bytes   the prefix
 * varint  entry count d
 * block   d lengths of the entries without the prefix
 * bytes   the entries without the prefix, concatenated
 * block   one entry index for each row
 * </pre>
 */
public final class TextColumnCodec {

  private TextColumnCodec() {}

  /** Packs a column whose lengths add up to the size of its bytes. */
  public static ByteBuffer packColumn(TextColumn column) {
    ByteBuffer lengths = column.lengths().slice().order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = lengths.remaining() / Character.BYTES;
    TextDictionary dictionary = new TextDictionary(column.bytes(), rowCount);
    long[] entryIndexes = new long[rowCount];
    int offset = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = lengths.getChar(row * Character.BYTES);
      entryIndexes[row] = dictionary.addValue(offset, length);
      offset += length;
    }
    PackedWriter writer = new PackedWriter(offset + lengths.remaining());
    dictionary.writeEntries(writer);
    writer.writeBlock(entryIndexes, rowCount);
    return writer.toBuffer();
  }

  /** Returns {@code rowCount} values, which may have at most {@code maxTotalBytes} in all. */
  public static TextColumn unpackColumn(ByteBuffer packed, int rowCount, int maxTotalBytes) {
    PackedText text = new PackedText(packed, rowCount);

    ByteBuffer lengths =
        ByteBuffer.allocate(rowCount * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long totalBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = text.getEntryLength(text.getEntryIndex(row));
      lengths.putChar((char) length);
      totalBytes += length;
    }
    byte[] bytes =
        new byte[PackedReader.requireAtMost("the unpacked size", totalBytes, maxTotalBytes)];
    int offset = 0;
    for (int row = 0; row < rowCount; row++) {
      offset += text.copyEntry(text.getEntryIndex(row), bytes, offset);
    }
    return new TextColumn(lengths.rewind(), ByteBuffer.wrap(bytes));
  }
}
