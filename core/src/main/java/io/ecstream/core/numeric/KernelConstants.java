package io.ecstream.core.numeric;

/** The constants on which the scalar and the vector kernels must agree. */
final class KernelConstants {

  static final double LOW_GRID_SHIFTER =
      Math.scalb(Float64.INTEGER_SHIFTER, Kernels.GRADIENT_GRID_EXPONENT);
  static final double HIGH_GRID_SHIFTER = Math.scalb(LOW_GRID_SHIFTER, Kernels.GRADIENT_DIGIT_BITS);

  /** exp of this, and of anything smaller, rounds to zero. */
  static final double MIN_EXP_ARGUMENT = -750;

  static final double LOG2_E = 0x1.71547652b82fep0;
  static final double LN2_HIGH = 0x1.62e42fefa39efp-1;
  static final double LN2_LOW = 0x1.abc9e3b39803fp-56;

  /** 2^n is applied as 2^(n + 64) * 2^-64, because it may be subnormal. */
  static final long EXP_SCALE_BIAS = Float64.EXPONENT_BIAS + 64;

  static final double EXP_SCALE_CORRECTION = 0x1p-64;

  /** The Taylor series of exp to degree 13, highest first: within 2^-57 up to ln(2) / 2. */
  static final double[] EXP_COEFFICIENTS = {
    1.0 / 6227020800.0,
    1.0 / 479001600,
    1.0 / 39916800,
    1.0 / 3628800,
    1.0 / 362880,
    1.0 / 40320,
    1.0 / 5040,
    1.0 / 720,
    1.0 / 120,
    1.0 / 24,
    1.0 / 6,
    1.0 / 2,
    1,
    1
  };

  private KernelConstants() {}
}
