package io.ecstream.core.numeric;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A growable list of exact terms {@code value * 2^exponent}. Not thread-safe.
 *
 * <p>A term with exponent 0 is zero or between 2^-900 and 2^900 in magnitude, so error-free float64
 * transformations of it neither overflow nor underflow.
 */
public final class TermList {
  static final int MIN_UNSCALED_EXPONENT = -900;
  static final int MAX_UNSCALED_EXPONENT = 860;

  private double[] values;
  private short[] exponents;
  private int size;
  private boolean hasExponents;

  public TermList(int initialCapacity) {
    values = new double[initialCapacity];
    exponents = new short[initialCapacity];
  }

  /** Reads {@code size} terms that {@link #writeTo} wrote, which end at the limit of the buffer. */
  public static TermList readFrom(ByteBuffer source, int size) {
    boolean hasExponents = source.remaining() != (long) size * Double.BYTES;
    if (hasExponents && source.remaining() != (long) size * (Double.BYTES + Short.BYTES)) {
      throw new IllegalArgumentException(
          "%d bytes do not hold %d terms".formatted(source.remaining(), size));
    }
    TermList terms = new TermList(size);
    terms.size = size;
    terms.hasExponents = hasExponents;
    source.asDoubleBuffer().get(terms.values);
    if (hasExponents) {
      source.position(source.position() + size * Double.BYTES).asShortBuffer().get(terms.exponents);
    }
    return terms;
  }

  /** Writes every float64 value and then, unless all are zero, every int16 exponent. */
  public void writeTo(ByteBuffer target) {
    target.asDoubleBuffer().put(values, 0, size);
    if (hasExponents) {
      target.position(target.position() + size * Double.BYTES);
      target.asShortBuffer().put(exponents, 0, size);
    }
  }

  public int getByteCount() {
    return size * (hasExponents ? Double.BYTES + Short.BYTES : Double.BYTES);
  }

  public int getSize() {
    return size;
  }

  /** Returns the term as a float64, or NaN if it has an exponent. */
  public double getUnscaledTerm(int index) {
    return hasExponents && exponents[index] != 0 ? Double.NaN : values[index];
  }

  /** Adds {@code factor} times each term from {@code start} up to {@code end} to the target. */
  public void accumulateTerms(int start, int end, double factor, FixedPointAccumulator target) {
    for (int index = start; index < end; index++) {
      target.addProduct(values[index], factor, exponents[index]);
    }
  }

  void addTerm(double value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size + 1);
      exponents = Arrays.copyOf(exponents, values.length);
    }
    values[size++] = value;
  }

  /** Appends {@code digit * 2^exponent} for a digit below 2^32 in magnitude. */
  void addScaledTerm(long digit, int exponent) {
    double value = (double) digit;
    if (exponent >= MIN_UNSCALED_EXPONENT && exponent <= MAX_UNSCALED_EXPONENT) {
      addTerm(value * Float64.computePowerOfTwo(exponent));
    } else {
      addTerm(value);
      exponents[size - 1] = (short) exponent;
      hasExponents = true;
    }
  }

  /** Removes the terms from {@code start} on, none of which has an exponent. */
  void truncateTerms(int start) {
    size = start;
  }
}
