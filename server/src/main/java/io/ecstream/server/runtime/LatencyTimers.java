package io.ecstream.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** Registers latency histograms. All have the same buckets, so that nodes can be aggregated. */
public final class LatencyTimers {
  private LatencyTimers() {}

  public static Timer registerTimer(
      MeterRegistry registry, String name, String description, String... tags) {
    return Timer.builder(name)
        .tags(tags)
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 200, 500, 1000, 3000, 10_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(registry);
  }
}
