package io.ecstream.packing;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalsTest {
  private static final int ROUND_COUNT = 100_000;

  @Test
  void roundsCorrectlyNearTheMidpointOfTwoDoubles() {
    Random random = new Random(1);
    int convertedCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      double lower = Math.scalb(1 + random.nextDouble(), random.nextInt(50));
      BigDecimal midpoint = new BigDecimal(lower).add(new BigDecimal(Math.ulp(lower) / 2));
      BigDecimal decimal = midpoint.round(new MathContext(random.nextInt(16, 20)));
      double value =
          Decimals.convertDecimal(
              decimal.unscaledValue().longValue(), decimal.precision(), decimal.scale());
      if (!Double.isNaN(value)) {
        assertThat(value).isEqualTo(Double.parseDouble(decimal.toString()));
        convertedCount++;
      }
    }
    assertThat(convertedCount).isGreaterThan(ROUND_COUNT * 8 / 10);
  }

  @Test
  void leavesTiesAndOverflowsToAGeneralParser() {
    assertThat(Decimals.convertDecimal((1L << 53) + 1, 16, 0)).isNaN();
    assertThat(Decimals.convertDecimal(-1, 19, 3)).isNaN();
    assertThat(Decimals.convertDecimal(1, 20, 3)).isNaN();
  }
}
