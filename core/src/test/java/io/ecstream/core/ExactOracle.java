package io.ecstream.core;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;

/** Expected values from BigDecimal arithmetic, which shares no code with the kernels. */
public final class ExactOracle {
  private static final MathContext PRECISION = new MathContext(60);

  private ExactOracle() {}

  /** Returns each exact margin rounded once, with zero as +0.0. */
  public static double[] computeMargins(double[] rows, double[] coefficients) {
    int featureCount = coefficients.length - 1;
    BigDecimal[] exact =
        Arrays.stream(coefficients).mapToObj(BigDecimal::new).toArray(BigDecimal[]::new);
    double[] margins = new double[rows.length / featureCount];
    for (int row = 0; row < margins.length; row++) {
      BigDecimal sum = exact[featureCount];
      for (int column = 0; column < featureCount; column++) {
        sum = sum.add(new BigDecimal(rows[row * featureCount + column]).multiply(exact[column]));
      }
      margins[row] = sum.doubleValue() + 0.0;
    }
    return margins;
  }

  /** Returns 1 / (1 + exp(-margin)) for a margin of magnitude at most 1,000. */
  public static double computeSigmoid(double margin) {
    int squaringCount = 20;
    BigDecimal argument =
        new BigDecimal(-margin).divide(BigDecimal.TWO.pow(squaringCount), PRECISION);
    BigDecimal exponential = BigDecimal.ONE;
    for (int degree = 20; degree > 0; degree--) {
      exponential =
          BigDecimal.ONE.add(
              exponential.multiply(argument).divide(BigDecimal.valueOf(degree), PRECISION));
    }
    exponential = exponential.pow(1 << squaringCount, PRECISION);
    return BigDecimal.ONE.divide(BigDecimal.ONE.add(exponential), PRECISION).doubleValue();
  }
}
