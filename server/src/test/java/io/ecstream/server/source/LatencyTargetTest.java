package io.ecstream.server.source;

import static io.ecstream.server.source.LatencyTarget.MIN_TARGET_NANOS;
import static io.ecstream.server.source.LatencyTarget.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyTargetTest {
  private static final long SLOW_LATENCY_NANOS = 150_000_000;

  @Test
  void sourcesWithDifferentStartTimesProbeTogether() {
    for (long startNanos : List.of(0L, PERIOD_NANOS / 3)) {
      LatencyTarget target = new LatencyTarget(startNanos);
      target.recordResults(startNanos, startNanos + SLOW_LATENCY_NANOS);

      target.recordDriverClock(PERIOD_NANOS - 1, PERIOD_NANOS - 1);
      assertThat(target.getTargetNanos()).isEqualTo(2 * SLOW_LATENCY_NANOS);

      target.recordDriverClock(PERIOD_NANOS, PERIOD_NANOS);
      assertThat(target.getTargetNanos()).isLessThan(SLOW_LATENCY_NANOS);
    }
  }

  @Test
  void skipsTheProbeWhileTheLatencyIsLow() {
    LatencyTarget target = new LatencyTarget(0);
    target.recordResults(0, MIN_TARGET_NANOS / 3);

    target.recordDriverClock(PERIOD_NANOS, PERIOD_NANOS);

    assertThat(target.getTargetNanos()).isEqualTo(MIN_TARGET_NANOS);
  }

  @Test
  void risesOnlyAfterTwoSlowProbes() {
    LatencyTarget target = new LatencyTarget(0);
    target.recordResults(0, 1);

    finishSlowProbe(target, PERIOD_NANOS);
    assertThat(target.getTargetNanos()).isEqualTo(MIN_TARGET_NANOS);

    finishSlowProbe(target, 2 * PERIOD_NANOS);
    assertThat(target.getTargetNanos()).isEqualTo(2 * SLOW_LATENCY_NANOS);
  }

  private static void finishSlowProbe(LatencyTarget target, long startNanos) {
    target.recordDriverClock(startNanos, startNanos);
    long releaseNanos = startNanos + 3 * SLOW_LATENCY_NANOS;
    target.recordResults(releaseNanos, releaseNanos + SLOW_LATENCY_NANOS);
  }
}
