package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FloodWindowTest {
  private static final long FAILOVER_LIMIT_NANOS = 1_000_000_000;

  @Test
  void staysFullDuringAFailoverButNotDuringAnOutage() {
    long endOffset = 1000;
    FloodWindow window = new FloodWindow(10, 1, 0);
    window.poll(0, endOffset, 0);

    assertThat(window.hasCapacity(endOffset, FAILOVER_LIMIT_NANOS)).isFalse();
    assertThat(window.hasCapacity(endOffset, SCORING_OUTAGE_TIMEOUT_NANOS + 1)).isTrue();
  }
}
