package io.ecstream.packing;

import static io.ecstream.packing.PackedWriter.GROUP_SIZE;
import static io.ecstream.packing.PackedWriter.MAX_GROUPED_WIDTH;

/**
 * A view of an integer block (see {@link PackedWriter}), whose length has been checked. A {@link
 * PackedReader} has one instance, which shows the block that it read last.
 *
 * <p>The loops take several codes from one load. Those that write float64 values have no tail: they
 * overwrite up to {@link PackedWriter#GROUP_SIZE} - 1 elements after {@code count}.
 */
public final class CodeBlock {
  long base;

  /** The largest unsigned code that the block's width allows. */
  long codeMask;

  private byte[] bytes;
  private int offset;
  private int width;

  CodeBlock(byte[] bytes) {
    this.bytes = bytes;
  }

  /** {@code bytes} has 8 more bytes after the codes, which start at {@code offset}. */
  void setCodes(long base, int width, byte[] bytes, int offset) {
    this.base = base;
    this.width = width;
    this.bytes = bytes;
    this.offset = offset;
    codeMask = width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  public long getCodeMask() {
    return codeMask;
  }

  public long getBase() {
    return base;
  }

  /** Returns the array that holds the codes, which callers must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getOffset() {
    return offset;
  }

  public int getWidth() {
    return width;
  }

  /**
   * Sets {@code values}, which has {@link ColumnReader#PADDING}, to the {@code count} integers of a
   * signed block times the power of two {@code unit}.
   */
  public void readIntegers(double[] values, int count, double unit) {
    if (-base < FloatColumnFormat.MAX_SHIFTED_MAGNITUDE) {
      double shifter = FloatColumnFormat.SHIFTER * unit;
      readCodes(values, count, Double.doubleToRawLongBits(shifter) + base);
      for (int index = 0; index < count; index++) {
        values[index] -= shifter;
      }
    } else {
      readCodes(values, count, base);
      convertIntegers(values, count, unit);
    }
  }

  long readCode(int index) {
    return readBits(bytes, getBitOffset(index)) & codeMask;
  }

  /** Sets the bits of each value to {@code bias + code}. */
  void readCodes(double[] values, int count, long bias) {
    if (width <= MAX_GROUPED_WIDTH) {
      readGroups(values, count, bias);
    } else if (width <= 2 * MAX_GROUPED_WIDTH) {
      readPairs(values, count, bias);
    } else {
      readSingleCodes(values, count, bias);
    }
  }

  /** Sets each value to {@code entries[code]}, for a width up to {@code MAX_GROUPED_WIDTH}. */
  void lookUpCodes(double[] entries, double[] values, int count) {
    int mask = (int) codeMask;
    long bitOffset = getBitOffset(0);
    for (int index = 0; index < count; index += GROUP_SIZE) {
      long bits = readBits(bytes, bitOffset);
      values[index] = entries[(int) bits & mask];
      values[index + 1] = entries[(int) (bits >>>= width) & mask];
      values[index + 2] = entries[(int) (bits >>>= width) & mask];
      values[index + 3] = entries[(int) (bits >>> width) & mask];
      bitOffset += (long) GROUP_SIZE * width;
    }
  }

  /** Writes {@code count} codes from {@code firstIndex}, without decoding them. */
  void copyCodes(int firstIndex, int count, PackedWriter writer) {
    writer.copyBits(bytes, getBitOffset(firstIndex), (long) count * width);
  }

  /** Replaces each value with the integer that its bits are, times {@code unit}. */
  static void convertIntegers(double[] values, int count, double unit) {
    for (int index = 0; index < count; index++) {
      values[index] = (double) Double.doubleToRawLongBits(values[index]) * unit;
    }
  }

  private void readGroups(double[] values, int count, long bias) {
    long bitOffset = getBitOffset(0);
    for (int index = 0; index < count; index += GROUP_SIZE) {
      long bits = readBits(bytes, bitOffset);
      values[index] = Double.longBitsToDouble(bias + (bits & codeMask));
      values[index + 1] = Double.longBitsToDouble(bias + ((bits >>>= width) & codeMask));
      values[index + 2] = Double.longBitsToDouble(bias + ((bits >>>= width) & codeMask));
      values[index + 3] = Double.longBitsToDouble(bias + ((bits >>> width) & codeMask));
      bitOffset += (long) GROUP_SIZE * width;
    }
  }

  private void readPairs(double[] values, int count, long bias) {
    long bitOffset = getBitOffset(0);
    for (int index = 0; index < count; index += 2, bitOffset += 2L * width) {
      long bits = readBits(bytes, bitOffset);
      values[index] = Double.longBitsToDouble(bias + (bits & codeMask));
      values[index + 1] = Double.longBitsToDouble(bias + ((bits >>> width) & codeMask));
    }
  }

  private void readSingleCodes(double[] values, int count, long bias) {
    long bitOffset = getBitOffset(0);
    for (int index = 0; index < count; index++, bitOffset += width) {
      values[index] = Double.longBitsToDouble(bias + (readBits(bytes, bitOffset) & codeMask));
    }
  }

  private long getBitOffset(int index) {
    return (long) offset * Byte.SIZE + (long) index * width;
  }

  private static long readBits(byte[] bytes, long bitOffset) {
    return (long) PackedWriter.LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> ((int) bitOffset & 7);
  }
}
