package io.ecstream.core.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.RowDistribution;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExactDotProductTest {
  /** A rounded margin would hide an error in the lowest bin, so this compares the terms. */
  @ParameterizedTest
  @EnumSource(
      names = {"NORMAL", "OUTLIERS", "WIDE_RANGE", "FULL_SIGNIFICANDS", "CANCELLATION", "TIES"})
  void dropsNoBit(RowDistribution distribution) {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      int featureCount = random.nextBoolean() ? 64 : random.nextInt(1, 200);
      double[] row = distribution.drawRows(random, 1, featureCount);
      double[] weights = distribution.drawCoefficients(random, featureCount);
      // One small product sets the lowest bit, on either side of the limit of the bins.
      row[0] = Math.scalb(row[0], -random.nextInt(50));
      TermList terms = new TermList(0);
      ExactDotProduct product = new ExactDotProduct(weights, featureCount, terms);
      product.addRow(row, 0);

      BigDecimal difference = BigDecimal.ZERO;
      for (int index = product.finishSum() - 1; index >= 0; index--) {
        difference = difference.add(new BigDecimal(terms.getUnscaledTerm(index)));
      }
      for (int index = 0; index < featureCount; index++) {
        difference =
            difference.subtract(
                new BigDecimal(row[index]).multiply(new BigDecimal(weights[index])));
      }
      assertThat(difference).as("iteration %d", iteration).isZero();
    }
  }
}
