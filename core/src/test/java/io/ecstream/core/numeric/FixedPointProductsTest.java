package io.ecstream.core.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.RowDistribution;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs on the vector kernels and on the scalar loops. */
class FixedPointProductsTest {
  private final TermMatrix terms = new TermMatrix();
  private final FixedPointProducts products = new FixedPointProducts();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void computesExactProductsOrRefuses(boolean usesVectors) {
    SplittableRandom random = new SplittableRandom(1);
    for (RowDistribution distribution : RowDistribution.values()) {
      for (int rowCount : new int[] {63, 1, 8, 9}) {
        for (int columnCount : new int[] {40, 1, 7}) {
          double[] rows = distribution.drawRows(random, rowCount, columnCount);
          double[] weights = distribution.drawCoefficients(random, columnCount);
          boolean isComputed =
              tryComputeAndVerify(rows, Arrays.copyOf(weights, columnCount), usesVectors);
          assertThat(isComputed || distribution != RowDistribution.NORMAL).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLowestBitOfAProductUntilItRefusesIt(boolean usesVectors) {
    double full = Math.nextDown(2.0);
    for (int exponent = 0; exponent > -120; exponent--) {
      double[] row = {full, Math.scalb(full, exponent)};
      boolean isComputed = tryComputeAndVerify(row, new double[] {full, -full}, usesVectors);
      assertThat(isComputed).as("exponent %d", exponent).isEqualTo(exponent >= -88);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesProductsThatUnderflowOrOverflow(boolean usesVectors) {
    for (double value : new double[] {1e-200, Double.MIN_VALUE, 1e200}) {
      double[] factors = {1, value};
      assertThat(tryComputeAndVerify(factors, factors, usesVectors)).isFalse();
      double[] factor = {value};
      assertThat(tryComputeAndVerify(factor, factor, usesVectors)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryBitOfTheProductOfASubnormalAndAHugeFactor(boolean usesVectors) {
    double[] small = {1, 3 * Double.MIN_VALUE};
    double[] huge = {Math.PI, Math.scalb(Math.PI, 1000)};
    assertThat(tryComputeAndVerify(small, huge, usesVectors)).isTrue();
    assertThat(tryComputeAndVerify(huge, small, usesVectors)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheOtherFactorOfAZero(boolean usesVectors) {
    double[] row = {1, 0, -0.0, 1e300, Double.MIN_VALUE};
    double[] weights = {3, 1e300, Double.MIN_VALUE, 0, -0.0};
    assertThat(tryComputeAndVerify(row, weights, usesVectors)).isTrue();
  }

  private boolean tryComputeAndVerify(double[] rows, double[] weights, boolean usesVectors) {
    terms.readColumns(
        LittleEndian.readColumns(LittleEndian.encodeDoubles(rows), weights.length),
        weights,
        usesVectors);
    if (!products.tryCompute(terms, usesVectors)) {
      return false;
    }
    for (int row = 0; row < products.getRowCount(); row++) {
      BigDecimal expected = BigDecimal.ZERO;
      for (int column = 0; column < weights.length; column++) {
        BigDecimal value = new BigDecimal(rows[row * weights.length + column]);
        expected = expected.add(value.multiply(new BigDecimal(weights[column])));
      }
      assertThat(readProduct(row)).isEqualByComparingTo(expected);
    }
    return true;
  }

  private BigDecimal readProduct(int row) {
    BigInteger sum = BigInteger.ZERO;
    for (int digit = FixedPointProducts.DIGIT_COUNT - 1; digit >= 0; digit--) {
      sum =
          sum.shiftLeft(products.getDigitBits())
              .add(BigInteger.valueOf(products.getDigits(digit)[row]));
    }
    return new BigDecimal(sum)
        .multiply(new BigDecimal(Float64.computePowerOfTwo(products.getLowestExponent())));
  }
}
