package io.ecstream.packing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntegerRangeTest {
  @Test
  void isExactAtTheLimitsOf32And64Bits() {
    long[] limits = {
      0,
      -1,
      Integer.MAX_VALUE,
      Integer.MAX_VALUE + 1L,
      Integer.MIN_VALUE,
      Integer.MIN_VALUE - 1L,
      Long.MAX_VALUE,
      Long.MAX_VALUE - 1,
      Long.MIN_VALUE,
      Long.MIN_VALUE + 1
    };
    for (long first : limits) {
      for (long second : limits) {
        assertThat(IntegerRange.measureValues(new long[] {first, second, 7}, 2))
            .isEqualTo(new IntegerRange(Math.min(first, second), Math.max(first, second)));
      }
    }
  }
}
