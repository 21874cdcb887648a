package io.ecstream.core;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;

/** Seeded generators of finite rows, and of coefficients that make them hard to score. */
public enum RowDistribution {
  NORMAL,
  ZEROS,
  /** Standardized flags with missing values, whose difference is not a float64. */
  FEW_VALUES,
  OUTLIERS,
  /** Products straddle the limit of the float64 bins. */
  WIDE_RANGE,
  /** Every product is near the largest, with one sign: sums use all of their headroom. */
  FULL_SIGNIFICANDS,
  SUBNORMALS,
  /** Pairs of large products cancel exactly or nearly. */
  CANCELLATION,
  /** Sparse powers of two, whose sums often lie exactly between two float64 values. */
  TIES,
  /** Margins near +-710, +-745 and +-1e6. */
  SATURATED_MARGINS,
  NEAR_OVERFLOW,
  RANDOM_BITS;

  private static final double[] SATURATED_VALUES = {710, -710, 745, -745, 1e6, -1e6};

  public double[] drawRows(SplittableRandom random, int rowCount, int featureCount) {
    double[] rows = drawValues(rowCount * featureCount, () -> drawValue(random));
    for (int index = 0; index < rows.length; index++) {
      int column = index % featureCount;
      if (this == CANCELLATION && column % 2 == 1) {
        rows[index] = random.nextInt(50) == 0 ? Math.nextUp(rows[index - 1]) : rows[index - 1];
      } else if (this == SATURATED_MARGINS && column == 0) {
        rows[index] = SATURATED_VALUES[random.nextInt(SATURATED_VALUES.length)];
      }
    }
    return rows;
  }

  public double[] drawCoefficients(SplittableRandom random, int featureCount) {
    double[] coefficients =
        drawValues(
            featureCount + 1,
            switch (this) {
              case FULL_SIGNIFICANDS, TIES, RANDOM_BITS -> () -> drawValue(random);
              default -> random::nextGaussian;
            });
    if (this == CANCELLATION) {
      for (int column = 1; column < featureCount; column += 2) {
        coefficients[column] = -coefficients[column - 1];
      }
    } else if (this == SATURATED_MARGINS) {
      Arrays.setAll(coefficients, index -> index == 0 ? 1 : coefficients[index] * 1e-3);
    }
    if (this == SUBNORMALS || random.nextInt(4) == 0) {
      coefficients[featureCount] = random.nextBoolean() ? -0.0 : Double.MIN_VALUE;
    }
    return coefficients;
  }

  private double drawValue(SplittableRandom random) {
    double sign = random.nextBoolean() ? 1 : -1;
    return switch (this) {
      case NORMAL, SATURATED_MARGINS -> random.nextInt(10) == 0 ? 0 : random.nextGaussian();
      case FEW_VALUES -> new double[] {0, -0.01 / 3, 29.9 / 3}[random.nextInt(3)];
      case ZEROS -> sign * 0.0;
      case OUTLIERS -> random.nextGaussian() * (random.nextInt(100) == 0 ? 1e12 : 1);
      case WIDE_RANGE -> sign * Math.scalb(random.nextDouble(1, 2), -random.nextInt(38));
      case FULL_SIGNIFICANDS -> 2 - Math.ulp(1.0) * random.nextInt(1, 1 << 12);
      case SUBNORMALS ->
          sign * Double.longBitsToDouble(random.nextLong() >>> random.nextInt(11, 64));
      case CANCELLATION -> Math.scalb(random.nextGaussian(), random.nextInt(60));
      case TIES ->
          sign * new double[] {0, 0, 1, 1, 3, 0x1p-26, 0x1p-27, 0x1p-53}[random.nextInt(8)];
      case NEAR_OVERFLOW ->
          sign * Double.MAX_VALUE * (random.nextBoolean() ? 1 : random.nextDouble());
      case RANDOM_BITS -> sign * Double.longBitsToDouble(random.nextLong(0x7ffL << 52));
    };
  }

  private static double[] drawValues(int count, DoubleSupplier supplier) {
    return DoubleStream.generate(supplier).limit(count).toArray();
  }
}
