package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.StageTime;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTimesTest {
  @Test
  void maximaCoverTheRecentPeriodWhileHistogramsStayCumulative() {
    MockClock clock = new MockClock();
    PrometheusMeterRegistry registry =
        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT, new PrometheusRegistry(), clock);
    new StageTimers(registry).recordTime(StageTimers.Stage.STORE, 400_000_000);
    StageTimers.registerSyncTimer(registry, "sink-1").record(Duration.ofMillis(399));

    clock.addSeconds(LatencyTimers.RECENT_PERIOD_SECONDS + 1);
    assertThat(StageTimes.listTimes(registry, "source-0", "commit", 7))
        .extracting(StageTime::getStage, StageTime::getNodeId, StageTime::getMaxNanos)
        .containsExactly(
            tuple("store", "source-0", 400_000_000L),
            tuple("sync", "sink-1", 399_000_000L),
            tuple("commit", "source-0", 7L));

    clock.addSeconds(3);
    assertThat(StageTimes.listTimes(registry, "source-0", "commit", 0)).isEmpty();
    assertThat(registry.scrape())
        .contains("ecstream_stage_seconds_bucket{stage=\"store\",le=\"0.5\"} 1");
  }

  @Test
  void aPauseReplacesTheSyncTimesThatItExplains() {
    PrometheusMeterRegistry registry =
        new PrometheusMeterRegistry(
            PrometheusConfig.DEFAULT, new PrometheusRegistry(), new MockClock());
    StageTimers.registerSyncTimer(registry, "source-1").record(Duration.ofMillis(1010));
    StageTimers.registerSyncTimer(registry, "sink-1").record(Duration.ofSeconds(5));
    List<StageTime> times = StageTimes.listTimes(registry, "source-0", "store", 0);

    assertThat(StageTimes.attributePause(times, "source-0", 5_000_000)).isEqualTo(times);
    assertThat(StageTimes.attributePause(times, "source-0", 1_000_000_000))
        .extracting(StageTime::getStage, StageTime::getNodeId)
        .containsExactly(tuple("sync", "sink-1"), tuple("pause", "source-0"));
  }
}
