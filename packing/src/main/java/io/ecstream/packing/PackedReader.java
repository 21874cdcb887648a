package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what {@link PackedWriter} wrote, and checks every length against the input. */
public final class PackedReader {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int SHORT_COPY_BYTES = 3 * Long.BYTES;

  /** Keeps the JIT from removing the reads of {@link #prefetchBytes}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  private final byte[] bytes;
  private final int startOffset;
  private final int endOffset;
  private final CodeBlock block;
  private int offset;

  /** Reads the array of {@code packed} in place if it is accessible, and otherwise a copy. */
  public PackedReader(ByteBuffer packed) {
    ByteBuffer input = ensureArray(packed);
    bytes = input.array();
    startOffset = input.arrayOffset() + input.position();
    endOffset = startOffset + input.remaining();
    offset = startOffset;
    block = new CodeBlock(bytes);
  }

  /** Returns {@code buffer} if its array is accessible, and otherwise a copy. */
  static ByteBuffer ensureArray(ByteBuffer buffer) {
    return buffer.hasArray()
        ? buffer
        : ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
  }

  public int readByte() {
    if (offset == endOffset) {
      throw createTruncationError(1);
    }
    return bytes[offset++] & 0xFF;
  }

  public long readLong() {
    return getLong(skipBytes(Long.BYTES));
  }

  /** Returns 8 bytes that {@link #skipBytes} has passed. */
  long getLong(int sourceOffset) {
    return (long) PackedWriter.LONGS.get(bytes, sourceOffset);
  }

  /** Reads a varint that must not exceed {@code maxCount}; {@code name} is for the error. */
  public int readCount(String name, int maxCount) {
    return requireAtMost(name, readVarint(), maxCount);
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Advances past a signed block of {@code count} codes. The next block replaces the view. */
  public CodeBlock viewSignedBlock(int count) {
    int width = requireAtMost("a bit width", readByte(), PackedWriter.MAX_UNALIGNED_WIDTH);
    return viewCodes(-(1L << width >> 1), width, count);
  }

  /** Advances past an integer block of {@code count} codes. The next block replaces the view. */
  CodeBlock viewBlock(int count) {
    long base = readSignedVarint();
    int width = readByte();
    if (width != Long.SIZE) {
      requireAtMost("a bit width other than 64", width, PackedWriter.MAX_UNALIGNED_WIDTH);
    }
    return viewCodes(base, width, count);
  }

  /**
   * Loads the input into the cache with independent reads. A reader that skips from header to
   * header would otherwise wait for each cache miss in turn (journal/unpacking.md).
   */
  void prefetchBytes() {
    int sum = 0;
    for (int index = offset; index < endOffset; index += CACHE_LINE_BYTES) {
      sum += bytes[index];
    }
    prefetchedSum = sum;
  }

  private CodeBlock viewCodes(long base, int width, int count) {
    int codeOffset = skipBytes(PackedWriter.countCodeBytes(count, width));
    if (bytes.length - offset >= Long.BYTES) {
      block.setCodes(base, width, bytes, codeOffset);
    } else {
      block.setCodes(base, width, Arrays.copyOfRange(bytes, codeOffset, offset + Long.BYTES), 0);
    }
    return block;
  }

  /** Returns the {@code count} values of an integer block. */
  public long[] readBlock(int count) {
    viewBlock(count);
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = block.base + block.readCode(index);
    }
    return values;
  }

  CodeBlock getBlock() {
    return block;
  }

  /** Advances by {@code byteCount} and returns the previous offset. */
  int skipBytes(long byteCount) {
    if (byteCount > endOffset - offset) {
      throw createTruncationError(byteCount);
    }
    int start = offset;
    offset += (int) byteCount;
    return start;
  }

  /**
   * Copies bytes that {@link #skipBytes} has passed, and may overwrite those that follow them in
   * {@code target}. Short values all take the same moves, since their lengths are unpredictable.
   */
  void copyBytes(int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length <= SHORT_COPY_BYTES
        && sourceOffset <= bytes.length - SHORT_COPY_BYTES
        && targetOffset <= target.length - SHORT_COPY_BYTES) {
      for (int index = 0; index < SHORT_COPY_BYTES; index += Long.BYTES) {
        PackedWriter.LONGS.set(
            target,
            targetOffset + index,
            (long) PackedWriter.LONGS.get(bytes, sourceOffset + index));
      }
    } else {
      System.arraycopy(bytes, sourceOffset, target, targetOffset, length);
    }
  }

  public void requireEnd() {
    if (offset != endOffset) {
      throw new IllegalArgumentException(
          "the packed data has %d bytes, but its values end after %d"
              .formatted(endOffset - startOffset, offset - startOffset));
    }
  }

  /** Returns {@code value} if it is from 0 to {@code max}; {@code name} is for the error. */
  static int requireAtMost(String name, long value, int max) {
    if (value < 0 || value > max) {
      throw new IllegalArgumentException(
          "%s is %s, expected at most %d".formatted(name, Long.toUnsignedString(value), max));
    }
    return (int) value;
  }

  private IllegalArgumentException createTruncationError(long byteCount) {
    return new IllegalArgumentException(
        "%d bytes are needed at offset %d, but the packed data has %d"
            .formatted(byteCount, offset - startOffset, endOffset - startOffset));
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      long part = readByte();
      value |= (part & 0x7F) << shift;
      if (part < 0x80) {
        return value;
      }
    }
    throw new IllegalArgumentException("the varint before offset " + offset + " exceeds 10 bytes");
  }
}
