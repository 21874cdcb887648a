package io.ecstream.packing;

/**
 * One packed column of float64 values:
 *
 * <pre>
 * uint8      transform: 0 to 18 is decimal with that many digits d; 64 + s is binary with shift s
 * varint     table size t
 * float64[]  t table entries
 * block      one code for each row: below t it is a table index, else base + code is an integer i
 * </pre>
 *
 * A decimal integer means {@code i / 10^d}. A binary integer holds the sign in bit 0, and above it
 * the value's other bits without the lowest s. The table holds the values that the transform cannot
 * express, such as NaN and -0.0; if it holds every value, it is a dictionary.
 */
final class FloatColumnFormat {
  static final int MAX_DIGITS = 18;
  static final int BINARY_TRANSFORM = 64;
  static final int MAX_SHIFT = 52;

  /** The sum of this and an integer below 2^51 in magnitude holds the integer in its low bits. */
  static final double SHIFTER = 0x1.8p52;

  static final long SHIFTER_BITS = Double.doubleToRawLongBits(SHIFTER);
  static final double MAX_SHIFTED_MAGNITUDE = 0x1p51;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18
  };

  private FloatColumnFormat() {}

  static double convertBinary(long integer, int shift) {
    return Double.longBitsToDouble((integer << 63) | (integer >>> 1 << shift));
  }

  static double getPowerOfTen(int digitCount) {
    return POWERS_OF_TEN[digitCount];
  }
}
