package io.ecstream.core.numeric;

import io.ecstream.packing.CodeBlock;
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
public final class DigitPlanes {
  private DigitPlanes() {}

  /** Writes the first {@code count} of {@code digits}, and may overwrite its padding. */
  public static void writePlane(long[] digits, int count, PackedWriter writer) {
    boolean usesVectors = KernelSelection.HAS_VECTORS && count > 0;
    long transitions;
    if (usesVectors) {
      // A constant number of stores is cheaper than a call of Arrays.fill.
      for (int index = 0; index < Kernels.ALIGNMENT - 1; index++) {
        digits[count + index] = 0;
      }
      transitions = VectorEncoder.findBitTransitions(digits, Kernels.alignLength(count));
    } else {
      transitions = findBitTransitions(digits, count);
    }
    int shift = transitions == 0 ? 0 : Long.numberOfTrailingZeros(transitions);
    int width = Long.SIZE - Long.numberOfLeadingZeros(transitions) - shift;
    writer.writeByte(shift);
    if (usesVectors) {
      VectorEncoder.writeSignedBlock(digits, count, shift, width, writer);
    } else {
      writer.writeSignedBlock(digits, count, shift, width);
    }
  }

  /**
   * Sets {@code values}, which has padding, to the digits times 2^{@code unitExponent}, and returns
   * their bounds.
   */
  public static ValueRange readPlane(
      PackedReader reader, int unitExponent, double[] values, int count) {
    int exponent = unitExponent + reader.readCount("a shift", Double.PRECISION);
    double unit = Float64.computePowerOfTwo(exponent);
    CodeBlock block = reader.viewSignedBlock(count);
    if (KernelSelection.HAS_VECTORS && VectorDecoder.canDecodeIntegers(block, count)) {
      VectorDecoder.decodeIntegers(block, unit, values, Kernels.alignLength(count));
    } else {
      block.readIntegers(values, count, unit);
    }
    return new ValueRange((double) -block.getBase() * unit, exponent);
  }

  /**
   * Returns the bits in which some digit differs from its next lower bit. The lowest of them is the
   * lowest bit that is set in a digit, and the highest is the sign bit of the widest digit.
   */
  static long findBitTransitions(long[] digits, int count) {
    long transitions = 0;
    for (int index = 0; index < count; index++) {
      transitions |= digits[index] ^ (digits[index] << 1);
    }
    return transitions;
  }
}
