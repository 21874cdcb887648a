package io.ecstream.core.coding;

import io.ecstream.packing.PackedReader;
import io.ecstream.packing.PackedWriter;

/**
 * One digit of each of several fixed-point integers. It is stored as a uint8 shift, the number of
 * trailing zero bits that all share, and an integer block of the shifted digits.
 */
final class DigitPlanes {
  private DigitPlanes() {}

  /** Writes the first {@code count} of {@code digits}. */
  static void writePlane(long[] digits, int count, PackedWriter writer) {
    writer.writeShiftedBlock(digits, count);
  }

  static void readPlane(PackedReader reader, long[] digits, int count) {
    int shift = reader.readByte();

    long base = reader.readCodes(digits, count);
    for (int index = 0; index < count; index++) {
      digits[index] = (base + digits[index]) << shift;
    }
  }

  /** Reduces each low digit to {@code lowBitCount} signed bits, without changing the integer. */
  static void propagateCarries(long[] highs, long[] lows, int count, int lowBitCount) {
    for (int index = 0; index < count; index++) {
      long carry = (lows[index] + (1L << (lowBitCount - 1))) >> lowBitCount;
      lows[index] -= carry << lowBitCount;
      highs[index] += carry;
    }
  }
}
