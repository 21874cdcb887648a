package io.ecstream.packing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Appends the elements of the encoding to a growing array. An integer block of n values is:
 *
 * <pre>
 * varint  base, zigzag-encoded
 * uint8   width: 0 to 57, or 64
 * bits    n codes (value - base) of width bits, least significant first, padded to a whole byte
 * </pre>
 */
public final class PackedWriter {
  /** A code of up to this many bits lies within the 8 bytes that start at its first bit. */
  static final int MAX_UNALIGNED_WIDTH = 57;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public PackedWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  int getSize() {
    return size;
  }

  public void clearBytes() {
    size = 0;
  }

  /** Returns a copy of the bytes written. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(Arrays.copyOf(bytes, size));
  }

  public void writeByte(int value) {
    reserveBytes(1);
    bytes[size++] = (byte) value;
  }

  void writeBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void writeLong(long value) {
    reserveBytes(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
  }

  public void writeVarint(long value) {
    long remaining = value;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    writeByte((int) remaining);
  }

  public void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes the first {@code count} of {@code values} as an integer block. */
  public void writeBlock(long[] values, int count) {
    long min = count == 0 ? 0 : values[0];
    long max = min;
    for (int index = 1; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    writeBlock(values, count, min, max - min);
  }

  /**
   * Writes an integer block in which no {@code value - base} exceeds the unsigned {@code maxCode}.
   */
  void writeBlock(long[] values, int count, long base, long maxCode) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxCode);
    int width = bitCount > MAX_UNALIGNED_WIDTH ? Long.SIZE : bitCount;
    writeSignedVarint(base);
    writeByte(width);
    int byteCount = Math.toIntExact(countCodeBytes(count, width));
    reserveBytes(byteCount + Long.BYTES);
    byte[] target = bytes;
    int offset = size;
    long word = 0;
    int usedBitCount = 0;
    for (int index = 0; index < count; index++) {
      long code = values[index] - base;
      word |= code << usedBitCount;
      usedBitCount += width;
      if (usedBitCount >= Long.SIZE) {
        LONGS.set(target, offset, word);
        offset += Long.BYTES;
        usedBitCount -= Long.SIZE;
        // Two shifts, because a single shift by 64 would leave the code unchanged.
        word = code >>> 1 >>> (width - 1 - usedBitCount);
      }
    }
    LONGS.set(target, offset, word);
    size += byteCount;
  }

  static long countCodeBytes(int count, int width) {
    return ((long) count * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(size + byteCount, 2 * bytes.length));
    }
  }
}
