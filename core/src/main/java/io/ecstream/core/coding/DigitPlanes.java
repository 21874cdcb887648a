package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.ValueRange;
import io.ecstream.packing.PackedReader;
import io.ecstream.packing.PackedWriter;

/**
 * One digit of each of several fixed-point integers, below 2^53 in magnitude:
 *
 * <pre>
 * uint8   shift, the number of trailing zero bits that all digits share
 * codes   a signed block of the digits without those bits: see {@link PackedWriter}
 * </pre>
 */
final class DigitPlanes {
  private DigitPlanes() {}

  /** Writes the first {@code count} of {@code digits}, which has padding. */
  static void writePlane(long[] digits, int count, PackedWriter writer) {
    long usedBits = 0;
    long magnitudeBits = 0;
    for (int index = 0; index < count; index++) {
      long digit = digits[index];
      usedBits |= digit;
      magnitudeBits |= digit ^ (digit << 1);
    }
    int shift = usedBits == 0 ? 0 : Long.numberOfTrailingZeros(usedBits);
    writer.writeByte(shift);
    int width = Long.SIZE - Long.numberOfLeadingZeros(magnitudeBits) - shift;
    Kernels.getPreferred().writeSignedBlock(digits, count, shift, width, writer);
  }

  /**
   * Sets {@code values}, which has padding, to the digits times 2^{@code unitExponent}, and returns
   * their bounds.
   */
  static ValueRange readPlane(PackedReader reader, int unitExponent, double[] values, int count) {
    int exponent = unitExponent + reader.readCount("a shift", Double.PRECISION);
    double unit = Float64.computePowerOfTwo(exponent);
    return new ValueRange((double) reader.readSignedBlock(values, count, unit) * unit, exponent);
  }
}
