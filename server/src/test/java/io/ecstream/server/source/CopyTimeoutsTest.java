package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyTimeoutsTest {
  @Test
  void skipsTwoFailedTargetsWithin500MillisAfterAnyMeasuredLatency() {
    CopyTimeouts timeouts = new CopyTimeouts();

    timeouts.recordLatency(60_000_000_000L);

    assertThat(timeouts.getInactivityTimeoutNanos(1) + timeouts.getInactivityTimeoutNanos(2))
        .isLessThanOrEqualTo(500_000_000);
  }
}
