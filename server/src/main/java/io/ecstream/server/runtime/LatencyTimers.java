package io.ecstream.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.time.Duration;
import java.util.stream.LongStream;

/** Registers latency histograms. All have the same buckets, so that nodes can be aggregated. */
public final class LatencyTimers {
  /** The period that the dashboard judges. */
  public static final int RECENT_PERIOD_SECONDS = 10;

  /** The first step is partial, and a latency is sampled up to a second after its stages. */
  private static final int RECENT_MAX_STEP_COUNT = RECENT_PERIOD_SECONDS + 3;

  private static final Duration RECENT_MAX_STEP = Duration.ofSeconds(1);

  private LatencyTimers() {}

  public static Timer registerTimer(
      MeterRegistry registry, String name, String description, String... tags) {
    return createBuilder(name, description, tags).register(registry);
  }

  /** Registers a timer whose {@link Timer#max} covers the recent period. */
  static Timer registerRecentMaxTimer(
      MeterRegistry registry, String name, String description, String... tags) {
    return createBuilder(name, description, tags)
        .distributionStatisticExpiry(RECENT_MAX_STEP)
        .distributionStatisticBufferLength(RECENT_MAX_STEP_COUNT)
        .register(registry);
  }

  /** Returns a maximum that covers the recent period. */
  public static TimeWindowMax createRecentMax(MeterRegistry registry) {
    return new TimeWindowMax(
        registry.config().clock(), RECENT_MAX_STEP.toMillis(), RECENT_MAX_STEP_COUNT);
  }

  private static Timer.Builder createBuilder(String name, String description, String... tags) {
    return Timer.builder(name)
        .tags(tags)
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 200, 500, 1000, 3000, 10_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new));
  }
}
