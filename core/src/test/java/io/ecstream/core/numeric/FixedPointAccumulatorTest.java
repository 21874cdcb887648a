package io.ecstream.core.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.RowDistribution;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The hardware's correctly rounded fma and division are the oracles. */
class FixedPointAccumulatorTest {
  private final FixedPointAccumulator accumulator = new FixedPointAccumulator();

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void roundsLikeFusedMultiplyAddAndDivision(RowDistribution distribution) {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      double[] values = distribution.drawRows(random, 1, 3);
      accumulator.addProduct(values[0], values[1], 0);
      accumulator.addProduct(values[2], 1, 0);
      assertThat(accumulator.drainQuotient(1))
          .isEqualTo(Math.fma(values[0], values[1], values[2]) + 0.0);

      int divisor = random.nextInt(1, 1 << random.nextInt(1, 31));
      accumulator.addProduct(values[0], 1, 0);
      assertThat(accumulator.drainQuotient(divisor)).isEqualTo(values[0] / divisor + 0.0);
    }
  }

  @Test
  void breaksTiesToEvenUnlessADistantBitIsSet() {
    assertThat(roundSum(1, 0x1p-53)).isEqualTo(1);
    assertThat(roundSum(1, 0x1p-53, Double.MIN_VALUE)).isEqualTo(Math.nextUp(1.0));
    assertThat(roundSum(Math.nextUp(1.0), 0x1p-53)).isEqualTo(1 + 0x1p-51);
    assertThat(roundSum(-1, 0x1p-54, Double.MIN_VALUE)).isEqualTo(Math.nextUp(-1.0));
  }

  @Test
  void overflowsOnlyFromHalfAnUlpAboveTheLargestValue() {
    assertThat(roundSum(Double.MAX_VALUE, 0x1p970, -Double.MIN_VALUE)).isEqualTo(Double.MAX_VALUE);
    assertThat(roundSum(-Double.MAX_VALUE, -0x1p970)).isEqualTo(Double.NEGATIVE_INFINITY);
  }

  private double roundSum(double... terms) {
    for (double term : terms) {
      accumulator.addProduct(term, 1, 0);
    }
    return accumulator.drainQuotient(1);
  }
}
