package io.ecstream.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The histograms of the time that events spend in each stage. A source counts requests, and a sink
 * micro-batches.
 */
public final class StageTimers {
  /** Each stage starts where the preceding one ends. */
  public enum Stage {
    /** From the acceptance of a request until its run closes. */
    QUEUE,
    /** Until two nodes have synced the run. */
    STORE,
    /** Until the run is in the order. */
    COMMIT,
    /** Until the sink has dispatched the micro-batch to a holder. */
    SCHEDULE,
    /** Until the holder has loaded it, and the sink has its manifest and its model version. */
    TRAIN,
    /** Until the holder has encoded it and k processors have replied. */
    PROCESS,
    /** Until it is decoded, and so are all earlier ones. */
    DECODE
  }

  public static final String STAGE_METRIC = "ecstream.stage";
  public static final String SYNC_METRIC = "ecstream.source.sync";

  private final MeterRegistry registry;
  private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

  public StageTimers(MeterRegistry registry) {
    this.registry = registry;
  }

  public void recordTime(Stage stage, long durationNanos) {
    timers.computeIfAbsent(stage, this::registerTimer).record(durationNanos, TimeUnit.NANOSECONDS);
  }

  /** Records {@code count} samples. */
  public void recordTime(Stage stage, long durationNanos, int count) {
    for (int index = 0; index < count; index++) {
      recordTime(stage, durationNanos);
    }
  }

  /** Registers the timer of one holder's part in {@link Stage#STORE}. */
  public static Timer registerSyncTimer(MeterRegistry registry, String holderId) {
    return LatencyTimers.registerRecentMaxTimer(
        registry, SYNC_METRIC, "Time until a holder has synced a run", "holder", holderId);
  }

  private Timer registerTimer(Stage stage) {
    return LatencyTimers.registerRecentMaxTimer(
        registry,
        STAGE_METRIC,
        "Time in one stage of the event path",
        "stage",
        stage.name().toLowerCase(Locale.ROOT));
  }
}
