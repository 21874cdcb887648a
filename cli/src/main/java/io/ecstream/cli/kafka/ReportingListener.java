package io.ecstream.cli.kafka;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.ConnectorStage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** Reports an import or an export on standard error and in the metrics. */
final class ReportingListener implements ConnectorListener {
  private static final Duration[] STAGE_BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;
  private final Map<ConnectorStage, Timer> stageTimers = new ConcurrentHashMap<>();
  private final ProgressReporter progress;
  private final PrintWriter errors;
  private final Counter invalidRecords;
  private final AtomicInteger ownShardCount = new AtomicInteger();
  private final AtomicInteger liveProcessCount = new AtomicInteger();
  private boolean hasShared;

  ReportingListener(ProgressReporter progress, PrintWriter errors, MeterRegistry registry) {
    this.registry = registry;
    this.progress = progress;
    this.errors = errors;
    this.invalidRecords = MonitoringOption.registerInvalidRecords(registry);
    FunctionCounter.builder("ecstream.kafka.records", progress, ProgressReporter::getCount)
        .description("Records that this process has transferred")
        .register(registry);
    Gauge.builder("ecstream.kafka.shards", ownShardCount::get)
        .description("The shards of this process; 0 for a standby")
        .register(registry);
    Gauge.builder("ecstream.kafka.processes", liveProcessCount::get)
        .description("The processes that share the work")
        .register(registry);
  }

  @Override
  public void onCommit(long recordCount) {
    progress.addCount(recordCount);
  }

  @Override
  public void onStageEnd(ConnectorStage stage, long elapsedNanos) {
    stageTimers
        .computeIfAbsent(stage, this::registerStageTimer)
        .record(Math.max(0, elapsedNanos), TimeUnit.NANOSECONDS);
  }

  @Override
  public void onAssignment(int shardCount, int processCount) {
    ownShardCount.set(shardCount);
    liveProcessCount.set(processCount);
    hasShared |= processCount > 1;
    if (hasShared) {
      errors.printf("live processes: %d; shards of this one: %d%n", processCount, shardCount);
    }
  }

  @Override
  public void onInvalidRecord(String problem) {
    invalidRecords.increment();
    onSkip(problem);
  }

  @Override
  public void onSkip(String problem) {
    errors.println("skipped: " + problem);
  }

  @Override
  public void onWarning(String problem) {
    errors.println("warning: " + problem);
  }

  private Timer registerStageTimer(ConnectorStage stage) {
    return Timer.builder("ecstream.kafka.stage")
        .description("The time of an import's request or an export's transaction in each stage")
        .tag("stage", stage.name().toLowerCase(Locale.ROOT))
        .serviceLevelObjectives(STAGE_BUCKETS)
        .register(registry);
  }
}
