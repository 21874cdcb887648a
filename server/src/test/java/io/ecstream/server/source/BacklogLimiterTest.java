package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogLimiterTest {
  private static final long BOUND_BYTES = 1_000_000;

  private final BacklogLimiter limiter = new BacklogLimiter(BOUND_BYTES, 384L << 20);

  @Test
  void refusesAFloodingProducerBeforeAQuietOne() {
    long backlogBytes = 0;
    while (limiter.findRefusalReason("flood", 50_000, backlogBytes, 0).isEmpty()) {
      backlogBytes += 50_000;
    }
    assertThat(backlogBytes).isEqualTo(750_000);
    assertThat(limiter.findRefusalReason("quiet", 10_000, backlogBytes, 0)).isEmpty();
    assertThat(limiter.findRefusalReason("quiet", 10_000, BOUND_BYTES, 0))
        .hasValueSatisfying(reason -> assertThat(reason).contains("backlog.max_bytes"));
  }

  @Test
  void acceptsTheRetryOfALargeRequestOnceTheBacklogIsEmpty() {
    assertThat(limiter.findRefusalReason("large", 900_000, 200_000, 0)).isPresent();
    assertThat(limiter.findRefusalReason("large", 900_000, 0, 0)).isEmpty();
  }

  @Test
  void acceptsAProducerAgainAfterItHasSlowedDown() {
    assertThat(limiter.findRefusalReason("flood", 700_000, 0, 0)).isEmpty();
    assertThat(limiter.findRefusalReason("flood", 10_000, 800_000, 0)).isPresent();
    for (long seconds = 0; seconds < 5; seconds++) {
      limiter.poll(seconds * 1_000_000_000);
    }
    assertThat(limiter.findRefusalReason("flood", 10_000, 800_000, 0)).isEmpty();
  }
}
