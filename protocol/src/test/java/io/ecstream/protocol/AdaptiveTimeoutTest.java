package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
  @Test
  void doublesUpToItsMaximumAndHalvesInEachDecayPeriod() {
    AdaptiveTimeout timeout = new AdaptiveTimeout(100, 2, 1_000);
    assertThat(timeout.getTimeout(-5_000)).isEqualTo(100);
    timeout.recordExpiry(0);
    assertThat(timeout.getTimeout(0)).isEqualTo(200);
    timeout.recordExpiry(0);
    timeout.recordExpiry(0);
    assertThat(LongStream.of(999, 1_000, 2_000, 9_000).map(timeout::getTimeout))
        .containsExactly(400L, 200L, 100L, 100L);
  }
}
