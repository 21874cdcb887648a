package io.ecstream.packing;

import static io.ecstream.packing.PackedWriter.GROUP_SIZE;
import static io.ecstream.packing.PackedWriter.MAX_GROUPED_WIDTH;

/** A view of an integer block (see {@link PackedWriter}), whose length has been checked. */
final class CodeBlock {
  final long base;

  /** The largest unsigned code that the block's width allows. */
  final long codeMask;

  private final byte[] bytes;
  private final long firstBitOffset;
  private final int width;

  /** {@code bytes} has 8 more bytes after the codes, which start at {@code offset}. */
  CodeBlock(long base, int width, byte[] bytes, int offset) {
    this.base = base;
    this.width = width;
    this.bytes = bytes;
    firstBitOffset = (long) offset * Byte.SIZE;
    codeMask = width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  long readCode(int index) {
    return readBits(bytes, firstBitOffset + (long) index * width) & codeMask;
  }

  /** Reads the first {@code count} codes. */
  void readCodes(long[] codes, int count) {
    byte[] bytes = this.bytes;
    int width = this.width;
    long mask = codeMask;
    long bitOffset = firstBitOffset;
    int groupedCount = width <= MAX_GROUPED_WIDTH ? count & -GROUP_SIZE : 0;
    for (int index = 0; index < groupedCount; index += GROUP_SIZE) {
      long bits = readBits(bytes, bitOffset);
      codes[index] = bits & mask;
      bits >>>= width;
      codes[index + 1] = bits & mask;
      bits >>>= width;
      codes[index + 2] = bits & mask;
      codes[index + 3] = (bits >>> width) & mask;
      bitOffset += (long) GROUP_SIZE * width;
    }
    for (int index = groupedCount; index < count; index++) {
      codes[index] = readBits(bytes, bitOffset) & mask;
      bitOffset += width;
    }
  }

  /** Writes the block of {@code count} codes from {@code firstIndex}, without decoding them. */
  void writeSlice(int firstIndex, int count, PackedWriter writer) {
    writer.writeSignedVarint(base);
    writer.writeByte(width);
    writer.copyBits(bytes, firstBitOffset + (long) firstIndex * width, (long) count * width);
  }

  private static long readBits(byte[] bytes, long bitOffset) {
    return (long) PackedWriter.LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> ((int) bitOffset & 7);
  }
}
