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
  private static final int MAX_LENGTH = Character.MAX_VALUE;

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
    PackedReader reader = new PackedReader(packed);
    int prefixLength = reader.readCount("the prefix length", MAX_LENGTH);
    int prefixOffset = reader.skipBytes(prefixLength);
    long[] suffixLengths = reader.readBlock(reader.readCount("the entry count", rowCount));
    int[] suffixOffsets = new int[suffixLengths.length];
    for (int entry = 0; entry < suffixLengths.length; entry++) {
      PackedReader.requireAtMost(
          "an entry length", suffixLengths[entry], MAX_LENGTH - prefixLength);
      suffixOffsets[entry] = reader.skipBytes(suffixLengths[entry]);
    }
    long[] entryIndexes = reader.readBlock(rowCount);
    reader.requireEnd();

    ByteBuffer lengths =
        ByteBuffer.allocate(rowCount * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long totalBytes = 0;
    for (long entryIndex : entryIndexes) {
      int entry = PackedReader.requireAtMost("an index", entryIndex, suffixLengths.length - 1);
      lengths.putChar((char) (prefixLength + suffixLengths[entry]));
      totalBytes += prefixLength + suffixLengths[entry];
    }
    byte[] bytes =
        new byte[PackedReader.requireAtMost("the unpacked size", totalBytes, maxTotalBytes)];
    int offset = 0;
    for (long entryIndex : entryIndexes) {
      int suffixLength = (int) suffixLengths[(int) entryIndex];
      reader.copyBytes(prefixOffset, bytes, offset, prefixLength);
      reader.copyBytes(suffixOffsets[(int) entryIndex], bytes, offset + prefixLength, suffixLength);
      offset += prefixLength + suffixLength;
    }
    return new TextColumn(lengths.rewind(), ByteBuffer.wrap(bytes));
  }
}
