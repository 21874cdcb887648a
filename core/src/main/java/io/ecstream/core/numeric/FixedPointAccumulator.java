package io.ecstream.core.numeric;

import java.util.Arrays;

/**
 * An exact sum of products of finite float64 values, over their whole exponent range.
 *
 * <p>Digit i has the weight 2^(32 i - {@value #POINT_POSITION}). Digits are signed 64-bit values,
 * so 2^30 products can be added before any carry is propagated. Not thread-safe.
 */
public final class FixedPointAccumulator {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
  private static final int DIGIT_COUNT = 160;
  private static final int POINT_POSITION = 2432;
  private static final int PRODUCT_DIGIT_COUNT = 5;

  private final long[] digits = new long[DIGIT_COUNT];
  private int startIndex = DIGIT_COUNT;
  private int endIndex;

  /** Returns whether no nonzero product was added since the accumulator was last drained. */
  boolean isEmpty() {
    return endIndex == 0;
  }

  /** Adds {@code left * right * 2^exponent}. */
  public void addProduct(double left, double right, int exponent) {
    if (left == 0 || right == 0) {
      return;
    }
    long leftBits = Double.doubleToRawLongBits(left);
    long rightBits = Double.doubleToRawLongBits(right);
    long leftSignificand = getSignificand(leftBits);
    long rightSignificand = getSignificand(rightBits);
    long low = leftSignificand * rightSignificand;
    long high = Math.multiplyHigh(leftSignificand, rightSignificand);
    long sign = ((leftBits ^ rightBits) >> 63) | 1;
    int position = getUlpExponent(leftBits) + getUlpExponent(rightBits) + exponent + POINT_POSITION;
    int index = position >> 5;
    int shift = position & (DIGIT_BITS - 1);
    long part0 = (low & DIGIT_MASK) << shift;
    long part1 = (low >>> DIGIT_BITS) << shift;
    long part2 = (high & DIGIT_MASK) << shift;
    long part3 = (high >>> DIGIT_BITS) << shift;
    digits[index] += sign * (part0 & DIGIT_MASK);
    digits[index + 1] += sign * ((part0 >>> DIGIT_BITS) | (part1 & DIGIT_MASK));
    digits[index + 2] += sign * ((part1 >>> DIGIT_BITS) | (part2 & DIGIT_MASK));
    digits[index + 3] += sign * ((part2 >>> DIGIT_BITS) | (part3 & DIGIT_MASK));
    digits[index + 4] += sign * (part3 >>> DIGIT_BITS);
    startIndex = Math.min(startIndex, index);
    endIndex = Math.max(endIndex, index + PRODUCT_DIGIT_COUNT);
  }

  /** Appends the sum to {@code terms}, one term for each nonzero digit, and resets it to zero. */
  void drainTerms(TermList terms) {
    long sign = normalizeDigits();
    for (int index = endIndex - 1; index >= startIndex; index--) {
      if (digits[index] != 0) {
        terms.addScaledTerm(sign * digits[index], index * DIGIT_BITS - POINT_POSITION);
      }
    }
    clearDigits();
  }

  /**
   * Returns the sum divided by the positive {@code divisor}, rounded once to nearest even, and
   * resets the sum to zero. A zero result is +0.0.
   */
  public double drainQuotient(int divisor) {
    long sign = normalizeDigits();
    int index = endIndex;
    long remainder = 0;
    long leadingDigit = 0;
    while (leadingDigit == 0 && (index > startIndex || remainder != 0)) {
      long dividend = (remainder << DIGIT_BITS) | digits[--index];
      leadingDigit = dividend / divisor;
      remainder = dividend % divisor;
    }
    if (leadingDigit == 0) {
      clearDigits();
      return 0;
    }
    int leadingIndex = index;
    long trailingDigits = 0;
    for (int count = 0; count < 2; count++) {
      long dividend = (remainder << DIGIT_BITS) | digits[--index];
      trailingDigits = (trailingDigits << DIGIT_BITS) | (dividend / divisor);
      remainder = dividend % divisor;
    }
    int leadingBitCount = Long.SIZE - Long.numberOfLeadingZeros(leadingDigit);
    long significand = (leadingDigit << -leadingBitCount) | (trailingDigits >>> leadingBitCount);
    long discardedBits = remainder | (trailingDigits << -leadingBitCount);
    while (index > startIndex) {
      discardedBits |= digits[--index];
    }
    clearDigits();
    int exponent = leadingIndex * DIGIT_BITS - POINT_POSITION + leadingBitCount - 1;
    return (double) sign * roundMagnitude(significand | (discardedBits == 0 ? 0 : 1), exponent)
        + 0.0;
  }

  /** Rounds an unsigned significand whose bit 63 is set and has the weight 2^{@code exponent}. */
  private static double roundMagnitude(long significand, int exponent) {
    if (exponent > Double.MAX_EXPONENT) {
      return Double.POSITIVE_INFINITY;
    }
    if (exponent < Float64.LOWEST_BIT_EXPONENT - 1) {
      return 0;
    }
    int normalExponent = Math.max(exponent, Double.MIN_EXPONENT);
    int keptBitCount = Double.PRECISION - (normalExponent - exponent);
    long keptBits = significand >>> 1 >>> (Long.SIZE - 1 - keptBitCount);
    long droppedBits = significand << keptBitCount;
    boolean roundsUp = droppedBits < 0 && ((droppedBits << 1) | (keptBits & 1)) != 0;
    // The implicit bit, and a carry from rounding, increment the exponent field.
    long exponentField = (long) (normalExponent - Double.MIN_EXPONENT) << Float64.FRACTION_BITS;
    return Double.longBitsToDouble(exponentField + keptBits + (roundsUp ? 1 : 0));
  }

  /** Replaces the digits with the unsigned 32-bit digits of the magnitude; returns the sign. */
  private long normalizeDigits() {
    if (isEmpty()) {
      return 1;
    }
    endIndex++;
    if (propagateCarries(1) == 0) {
      return 1;
    }
    propagateCarries(-1);
    return -1;
  }

  private long propagateCarries(long sign) {
    long carry = 0;
    for (int index = startIndex; index < endIndex; index++) {
      long value = sign * digits[index] + carry;
      digits[index] = value & DIGIT_MASK;
      carry = value >> DIGIT_BITS;
    }
    return carry;
  }

  private void clearDigits() {
    Arrays.fill(digits, Math.min(startIndex, endIndex), endIndex, 0);
    startIndex = DIGIT_COUNT;
    endIndex = 0;
  }

  private static int getUlpExponent(long bits) {
    int exponentField = (int) (bits << 1 >>> (Float64.FRACTION_BITS + 1));
    return Math.max(exponentField, 1) - 1 + Float64.LOWEST_BIT_EXPONENT;
  }

  private static long getSignificand(long bits) {
    long excessExponent = (long) getUlpExponent(bits) - Float64.LOWEST_BIT_EXPONENT;
    return (bits & Long.MAX_VALUE) - (excessExponent << Float64.FRACTION_BITS);
  }
}
