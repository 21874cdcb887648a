package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/** Reads the dictionary of a column of {@link TextColumnCodec} without expanding its rows. */
public final class PackedText {
  public static final int MAX_ENTRY_BYTES = Character.MAX_VALUE;

  private static final long NON_ASCII_BITS = 0x8080_8080_8080_8080L;

  /** {@link #readHeads} reads this many bytes of an entry, whatever its length. */
  static final int HEAD_BYTES = 3 * Long.BYTES;

  /** Element 16 + n has the lowest n bytes set, for n from -16 to {@link #HEAD_BYTES}. */
  private static final long[] BYTE_MASKS =
      LongStream.rangeClosed(-16, HEAD_BYTES)
          .map(count -> count >= Long.BYTES ? -1 : (1L << (Math.max(0, count) * Byte.SIZE)) - 1)
          .toArray();

  private final PackedReader reader;
  private final int prefixLength;
  private final int prefixOffset;
  private final long[] suffixLengths;
  private final int[] suffixOffsets;
  private final int suffixBytes;
  private final int rowCount;
  private final CodeBlock entryIndexes;

  /**
   * This constructor and {@link #getEntryIndex} throw IllegalArgumentException on malformed input.
   */
  public PackedText(ByteBuffer packed, int rowCount) {
    this(new PackedReader(packed), rowCount);
  }

  PackedText(PackedReader reader, int rowCount) {
    this.reader = reader;
    this.rowCount = rowCount;
    prefixLength = reader.readCount("the prefix length", MAX_ENTRY_BYTES);
    prefixOffset = reader.skipBytes(prefixLength);
    suffixLengths = reader.readBlock(reader.readCount("the entry count", rowCount));
    suffixOffsets = new int[suffixLengths.length];
    int firstSuffixOffset = reader.skipBytes(0);
    for (int entry = 0; entry < suffixLengths.length; entry++) {
      PackedReader.requireAtMost(
          "an entry length", suffixLengths[entry], MAX_ENTRY_BYTES - prefixLength);
      suffixOffsets[entry] = reader.skipBytes(suffixLengths[entry]);
    }
    suffixBytes = reader.skipBytes(0) - firstSuffixOffset;
    entryIndexes = reader.viewBlock(rowCount);
    reader.requireEnd();
  }

  public int getEntryCount() {
    return suffixLengths.length;
  }

  public int getEntryIndex(int row) {
    return getEntryIndex(row, suffixLengths.length);
  }

  int getEntryIndex(int row, int entryCount) {
    return PackedReader.requireAtMost(
        "an index", entryIndexes.base + entryIndexes.readCode(row), entryCount - 1);
  }

  /** Returns {@link #getEntryIndex} of each row. */
  long[] readEntryIndexes() {
    long[] indexes = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = getEntryIndex(row);
    }
    return indexes;
  }

  /** Returns the size of the unpacked rows, and throws like {@link #getEntryIndex}. */
  public long countRowBytes() {
    long byteCount = (long) prefixLength * rowCount;
    for (int row = 0; row < rowCount; row++) {
      byteCount += suffixLengths[getEntryIndex(row)];
    }
    return byteCount;
  }

  /** Returns the length of the longest entry, whether or not a row uses it. */
  public int findMaxEntryLength() {
    int maxSuffixLength = 0;
    for (long length : suffixLengths) {
      maxSuffixLength = Math.max(maxSuffixLength, (int) length);
    }
    return prefixLength + maxSuffixLength;
  }

  /** Returns whether every entry is ASCII. */
  public boolean isAscii() {
    return isAscii(prefixOffset, prefixLength)
        && (suffixOffsets.length == 0 || isAscii(suffixOffsets[0], suffixBytes));
  }

  private boolean isAscii(int offset, int length) {
    long usedBits = 0;
    int wordBytes = length & -Long.BYTES;
    for (int index = 0; index < wordBytes; index += Long.BYTES) {
      usedBits |= reader.getLong(offset + index);
    }
    byte[] tail = new byte[Long.BYTES];
    reader.copyBytes(offset + wordBytes, tail, 0, length - wordBytes);
    usedBits |= (long) PackedWriter.LONGS.get(tail, 0);
    return (usedBits & NON_ASCII_BITS) == 0;
  }

  long countEntryBytes() {
    return (long) prefixLength * suffixLengths.length + suffixBytes;
  }

  /**
   * Copies an entry to {@code target} at {@code offset}, and returns its length. May overwrite the
   * bytes after it.
   */
  public int copyEntry(int entryIndex, byte[] target, int offset) {
    int suffixLength = (int) suffixLengths[entryIndex];
    reader.copyBytes(prefixOffset, target, offset, prefixLength);
    reader.copyBytes(suffixOffsets[entryIndex], target, offset + prefixLength, suffixLength);
    return prefixLength + suffixLength;
  }

  /**
   * Returns four words for each entry: its length, and its first {@link #HEAD_BYTES} padded with
   * zeros. The input array has that many bytes after the column.
   */
  long[] readHeads() {
    long[] heads = new long[4 * suffixLengths.length];
    int prefixBytes = Math.min(prefixLength, HEAD_BYTES);
    long prefixMask0 = BYTE_MASKS[prefixBytes + 16];
    long prefixMask1 = BYTE_MASKS[prefixBytes + 8];
    long prefixMask2 = BYTE_MASKS[prefixBytes];
    long prefix0 = reader.getLong(prefixOffset) & prefixMask0;
    long prefix1 = reader.getLong(prefixOffset + 8) & prefixMask1;
    long prefix2 = reader.getLong(prefixOffset + 16) & prefixMask2;
    for (int entry = 0; entry < suffixLengths.length; entry++) {
      int length = getEntryLength(entry);
      int byteCount = Math.min(length, HEAD_BYTES);
      // The suffix is read as if the prefix were directly before it.
      int start = suffixOffsets[entry] - prefixLength;
      heads[4 * entry] = length;
      heads[4 * entry + 1] =
          prefix0 | (reader.getLong(start) & ~prefixMask0 & BYTE_MASKS[byteCount + 16]);
      heads[4 * entry + 2] =
          prefix1 | (reader.getLong(start + 8) & ~prefixMask1 & BYTE_MASKS[byteCount + 8]);
      heads[4 * entry + 3] =
          prefix2 | (reader.getLong(start + 16) & ~prefixMask2 & BYTE_MASKS[byteCount]);
    }
    return heads;
  }

  public int getEntryLength(int entryIndex) {
    return prefixLength + (int) suffixLengths[entryIndex];
  }
}
