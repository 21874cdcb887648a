package io.ecstream.core.model;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * The gradient of a set of labelled rows as one fixed-point integer for each coefficient, so that
 * {@link #add} is exact and the total is independent of how the rows were partitioned. Immutable.
 *
 * <p>Digit d has the weight 2^(48 d - 86). Digits are kept from -2^47 to 2^47 - 1, which makes the
 * representation of a value unique. Serialized little-endian:
 *
 * <pre>
 * int32   labelled row count
 * int32   coefficient count n
 * int32   f: n - 1 if the optimizer uses the {@link FeatureMagnitudes}, else 0
 * int64[] 3 f values of those
 * int64[] n values of digit 0, then of digit 1, and so on
 * </pre>
 */
public final class Gradient {
  private static final int DIGIT_BITS = Kernels.GRADIENT_DIGIT_BITS;
  private static final int HEADER_BYTES = 12;

  private final int labelledCount;
  private final int coefficientCount;
  private final FeatureMagnitudes magnitudes;

  /** Indexed by digit and then by coefficient. The last digit is nonzero for some coefficient. */
  private final long[][] digits;

  /** Takes ownership of {@code digits}, whose last can absorb the carries of the others. */
  Gradient(int labelledCount, int coefficientCount, long[][] digits, FeatureMagnitudes magnitudes) {
    this.magnitudes = magnitudes;
    this.labelledCount = labelledCount;
    this.coefficientCount = coefficientCount;
    propagateCarries(digits);
    int digitCount = digits.length;
    while (digitCount > 0 && isZero(digits[digitCount - 1])) {
      digitCount--;
    }
    this.digits = Arrays.copyOf(digits, digitCount);
  }

  /** Reads what {@link #toBytes} wrote; throws {@link IllegalArgumentException} otherwise. */
  public static Gradient fromBytes(ByteBuffer bytes) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    if (source.remaining() >= HEADER_BYTES) {
      int labelledCount = source.getInt();
      int coefficientCount = source.getInt();
      int measuredCount = source.getInt();
      int digitBytes = source.remaining() - countMagnitudeBytes(measuredCount);
      if (labelledCount >= 0
          && coefficientCount > 0
          && coefficientCount <= Job.MAX_FEATURES + 1
          && (measuredCount == 0 || measuredCount == coefficientCount - 1)
          && digitBytes >= 0
          && digitBytes % (coefficientCount * Long.BYTES) == 0) {
        LongBuffer values = source.asLongBuffer();
        FeatureMagnitudes magnitudes = FeatureMagnitudes.readFrom(values, measuredCount);
        long[][] digits = allocateDigits(values.remaining() / coefficientCount, coefficientCount);
        for (long[] digit : digits) {
          values.get(digit);
        }
        return new Gradient(labelledCount, coefficientCount, digits, magnitudes);
      }
    }
    throw new IllegalArgumentException(
        "the gradient of " + bytes.remaining() + " bytes does not match its header");
  }

  public ByteBuffer toBytes() {
    ByteBuffer target =
        LittleEndian.allocateBytes(
            HEADER_BYTES
                + countMagnitudeBytes(magnitudes.getFeatureCount())
                + digits.length * coefficientCount * Long.BYTES);
    LongBuffer values =
        target
            .putInt(labelledCount)
            .putInt(coefficientCount)
            .putInt(magnitudes.getFeatureCount())
            .asLongBuffer();
    magnitudes.writeTo(values);
    for (long[] digit : digits) {
      values.put(digit);
    }
    return target.rewind();
  }

  /** Returns the gradient of the rows of both. */
  public Gradient add(Gradient other) {
    other.requireCoefficientCount(coefficientCount);
    long[][] sums =
        allocateDigits(Math.max(digits.length, other.digits.length) + 1, coefficientCount);
    addDigitsTo(sums);
    other.addDigitsTo(sums);
    return new Gradient(
        labelledCount + other.labelledCount,
        coefficientCount,
        sums,
        magnitudes.add(other.magnitudes));
  }

  public int getLabelledCount() {
    return labelledCount;
  }

  FeatureMagnitudes getMagnitudes() {
    return magnitudes;
  }

  private static int countMagnitudeBytes(int featureCount) {
    return featureCount * FeatureMagnitudes.VALUES_PER_FEATURE * Long.BYTES;
  }

  /** Returns the sums as float64 values, each within an ulp. */
  double[] toDoubles() {
    return toDoubles(1);
  }

  /** Multiplies them by {@code labelScale}, the unit of the residuals. */
  double[] toDoubles(double labelScale) {
    double[] sums = new double[coefficientCount];
    for (int digit = 0; digit < digits.length; digit++) {
      double unit =
          Float64.computePowerOfTwo(Kernels.GRADIENT_GRID_EXPONENT + digit * DIGIT_BITS)
              * labelScale;
      for (int index = 0; index < coefficientCount; index++) {
        sums[index] += (double) digits[digit][index] * unit;
      }
    }
    return sums;
  }

  void requireCoefficientCount(int expectedCount) {
    if (coefficientCount != expectedCount) {
      throw new IllegalArgumentException(
          "the gradient has %d coefficients, expected %d"
              .formatted(coefficientCount, expectedCount));
    }
  }

  /** Reduces every digit but the last to its range, without changing the values. */
  static void propagateCarries(long[][] digits) {
    for (int digit = 0; digit + 1 < digits.length; digit++) {
      long[] current = digits[digit];
      long[] next = digits[digit + 1];
      for (int index = 0; index < current.length; index++) {
        long carry = (current[index] + (1L << (DIGIT_BITS - 1))) >> DIGIT_BITS;
        current[index] -= carry << DIGIT_BITS;
        next[index] += carry;
      }
    }
  }

  /** Is faster than a multidimensional array creation, which calls into the JVM. */
  static long[][] allocateDigits(int digitCount, int coefficientCount) {
    long[][] digits = new long[digitCount][];
    for (int digit = 0; digit < digitCount; digit++) {
      digits[digit] = new long[coefficientCount];
    }
    return digits;
  }

  private void addDigitsTo(long[][] sums) {
    for (int digit = 0; digit < digits.length; digit++) {
      for (int index = 0; index < coefficientCount; index++) {
        sums[digit][index] += digits[digit][index];
      }
    }
  }

  private static boolean isZero(long[] values) {
    long bits = 0;
    for (long value : values) {
      bits |= value;
    }
    return bits == 0;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Gradient gradient
        && labelledCount == gradient.labelledCount
        && coefficientCount == gradient.coefficientCount
        && magnitudes.equals(gradient.magnitudes)
        && Arrays.deepEquals(digits, gradient.digits);
  }

  @Override
  public int hashCode() {
    return 31 * labelledCount + Arrays.deepHashCode(digits);
  }

  @Override
  public String toString() {
    return "Gradient[labelledCount="
        + labelledCount
        + ", sums="
        + Arrays.toString(toDoubles())
        + "]";
  }
}
