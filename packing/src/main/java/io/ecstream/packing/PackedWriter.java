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
 *
 * A signed block omits the base, which is -2^(width - 1), or 0 for the width 0.
 */
public final class PackedWriter {
  /** A code of up to this many bits lies within the 8 bytes that start at its first bit. */
  static final int MAX_UNALIGNED_WIDTH = 57;

  /** This many codes of up to {@link #MAX_GROUPED_WIDTH} bits take one load. */
  static final int GROUP_SIZE = 4;

  static final int MAX_GROUPED_WIDTH = MAX_UNALIGNED_WIDTH / GROUP_SIZE;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_VARINT_BYTES = 10;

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

  /** Returns a view of the bytes written, which {@link #clearBytes} invalidates. */
  public ByteBuffer viewBytes() {
    return ByteBuffer.wrap(bytes, 0, size);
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
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
  }

  public void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes the first {@code count} of {@code values} as an integer block. */
  public void writeBlock(long[] values, int count) {
    IntegerRange range = IntegerRange.measureValues(values, count);
    writeSignedVarint(range.min());
    writeCodes(values, count, range.min(), range.max() - range.min());
  }

  /**
   * Writes the first {@code count} of {@code values} as a signed block. Without its lowest {@code
   * shift} bits, which are zero, each is a signed integer of {@code width} bits, at most 57. Shifts
   * those bits out of {@code values}.
   */
  public void writeSignedBlock(long[] values, int count, int shift, int width) {
    for (int index = 0; shift != 0 && index < count; index++) {
      values[index] >>= shift;
    }
    writeCodes(values, count, -(1L << width >> 1), (1L << width) - 1);
  }

  /**
   * Writes the part of an integer block after its base: the codes {@code value - base}, of which
   * none exceeds the unsigned {@code maxCode}.
   */
  void writeCodes(long[] values, int count, long base, long maxCode) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxCode);
    int width = bitCount > MAX_UNALIGNED_WIDTH ? Long.SIZE : bitCount;
    int offset = appendCodeSpace(count, width, CodePacker.SPARE_BYTES);
    CodePacker.packCodes(values, count, base, width, bytes, offset);
  }

  /**
   * Writes {@code width}, and returns the offset in {@link #getArray} at which the caller is to
   * write {@code count} codes. It may overwrite {@code spareBytes} after them.
   */
  public int appendCodeSpace(int count, int width, int spareBytes) {
    writeByte(width);
    int byteCount = Math.toIntExact(countCodeBytes(count, width));
    reserveBytes(byteCount + spareBytes);
    size += byteCount;
    return size - byteCount;
  }

  /** Returns the array that holds the bytes until the next write. */
  public byte[] getArray() {
    return bytes;
  }

  /** Writes bytes that {@code reader} has passed. */
  void copyBytes(PackedReader reader, int sourceOffset, int byteCount) {
    reserveBytes(byteCount);
    reader.copyBytes(sourceOffset, bytes, size, byteCount);
    size += byteCount;
  }

  /**
   * Writes {@code bitCount} bits of {@code source}, which has 8 more bytes after them, and pads
   * them with zeros to a whole byte.
   */
  void copyBits(byte[] source, long firstBitOffset, long bitCount) {
    int byteCount = Math.toIntExact((bitCount + Byte.SIZE - 1) >>> 3);
    reserveBytes(byteCount + Long.BYTES);
    byte[] target = bytes;
    int targetOffset = size;
    int sourceOffset = (int) (firstBitOffset >>> 3);
    int shift = (int) firstBitOffset & 7;
    // The shift leaves 7 complete bytes of each load.
    for (int index = 0; index < byteCount; index += Long.BYTES - 1) {
      LONGS.set(
          target, targetOffset + index, (long) LONGS.get(source, sourceOffset + index) >>> shift);
    }
    target[targetOffset + (int) (bitCount >>> 3)] &= (byte) ((1 << (bitCount & 7)) - 1);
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
