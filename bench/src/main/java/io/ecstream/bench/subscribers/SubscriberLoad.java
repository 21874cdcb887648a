package io.ecstream.bench.subscribers;

import io.ecstream.bench.load.PolledQueue;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.LatencyDistribution;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the subscribers of a {@link SubscriberSpec}. Each polls, reads every field and commits on a
 * thread of its own, as an application does. Their results must equal those of the subscriber
 * without a filter, which are checked against the reference.
 */
public final class SubscriberLoad implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final long SLOW_POLL_INTERVAL_MILLIS = 3_000;

  /** Over a second of the polls of 1,000 subscribers. A full queue counts as latency. */
  private static final int MAX_PENDING_CHECKS = 1 << 17;

  private final SubscriberSpec spec;
  private final SendSchedule schedule;
  private final StreamAssignment assignment;
  private final BenchSubscriptions subscriptions;
  private final Violations violations = new Violations();
  private final DeliveryChecker checker;
  private final PolledQueue<Runnable> pendingChecks = new PolledQueue<>(MAX_PENDING_CHECKS);
  private final TaskGroup pollers = new TaskGroup(Thread.ofVirtual().factory());
  private final TaskGroup tasks = new TaskGroup();
  private final AtomicLong expectedCount = new AtomicLong();
  private volatile Map<String, Double> cpuCores = Map.of();
  private volatile boolean isLoadFinished;
  private volatile boolean isStopRequested;

  public SubscriberLoad(
      ClusterConfig config, SubscriberSpec spec, Workload workload, SendSchedule schedule) {
    this.spec = spec;
    this.schedule = schedule;
    assignment = new StreamAssignment(workload, spec);
    checker = new DeliveryChecker(spec, violations);
    subscriptions = new BenchSubscriptions(config, spec);
  }

  /** Call before the load starts. */
  public void openSubscribers() throws InterruptedException, ExecutionException {
    subscriptions.openSubscribers(assignment);
  }

  public void startReading(RunClock clock) {
    tasks.startTask(
        SubscriberThreadTime.CHECKER_THREAD_NAME,
        () ->
            pendingChecks.consumeItems(
                check -> {
                  check.run();
                  checker.publishProgress();
                }));
    tasks.startTask("subscriber-monitor", () -> measureCpuTime(clock));
    for (int index = 0; index < spec.count(); index++) {
      int subscriber = index;
      pollers.startTask("subscriber-" + index, () -> pollRepeatedly(subscriber, clock));
    }
  }

  /** Takes the next micro-batch without a filter, and its ids with their whole sequence numbers. */
  public void expectBatch(ResultBatch batch, long[] uniqueIds) throws InterruptedException {
    expectedCount.addAndGet(uniqueIds.length);
    pendingChecks.addItem(() -> expectResults(new ResultColumns(batch), uniqueIds));
  }

  /** Waits for the expected results, or until none has arrived for {@code stallTimeout}. */
  public void finishReading(Duration stallTimeout) throws InterruptedException, ExecutionException {
    isLoadFinished = true;
    long settledCount = -1;
    long deadlineNanos = 0;
    while (settledCount < expectedCount.get() && pollers.isRunning() && tasks.isRunning()) {
      if (checker.getSettledCount() > settledCount) {
        settledCount = checker.getSettledCount();
        deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        break;
      }
      Thread.sleep(20);
    }
    isStopRequested = true;
    pollers.awaitTasks();
    pendingChecks.markComplete();
    tasks.awaitTasks();
    checker.finishChecks();
  }

  public List<String> describeViolations() {
    return violations.describeViolations();
  }

  /** Call after {@link #finishReading}. */
  public Map<String, Object> describeFigures() {
    LatencyDistribution latencies = checker.getLatencies();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("count", spec.count());
    figures.put("slow_count", spec.slowCount());
    figures.put("shards", spec.usesShards());
    figures.put("latency_p50_ms", latencies.getPercentileMillis(50));
    figures.put("latency_p99_ms", latencies.getPercentileMillis(99));
    figures.put("latency_p999_ms", latencies.getPercentileMillis(99.9));
    figures.put("latency_max_ms", latencies.getPercentileMillis(100));
    figures.put(
        "latency_max_at_seconds",
        Duration.ofNanos(checker.getMaxLatencySendNanos()).toMillis() / 1e3);
    figures.put("checked_count", checker.getCheckedCount());
    figures.put("wrong_count", checker.getWrongCount());
    figures.put("missing_count", checker.getMissingCount());
    figures.put("bench_cpu_cores", cpuCores);
    return figures;
  }

  @Override
  public void close() throws ExecutionException {
    pollers.close();
    tasks.close();
    subscriptions.close();
  }

  /** A failed commit needs no handling: the next one supersedes it. */
  private void pollRepeatedly(int index, RunClock clock) throws InterruptedException {
    Subscriber subscriber = subscriptions.getSubscriber(index);
    while (!isStopRequested) {
      List<ResultColumns> runs = subscriber.poll(POLL_TIMEOUT);
      if (!runs.isEmpty()) {
        long receiptNanos = clock.getNanos();
        long[] digests = digestResults(runs);
        pendingChecks.addItem(() -> receiveResults(index, digests, receiptNanos));
        var _ = subscriber.commitAsync(subscriber.getNextOffset());
      }
      if (spec.isSlow(index) && !isLoadFinished) {
        Thread.sleep(SLOW_POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Returns the offset and the hash of each result. */
  private static long[] digestResults(List<ResultColumns> runs) {
    long[] digests = new long[2 * runs.stream().mapToInt(ResultColumns::getRowCount).sum()];
    int position = 0;
    for (ResultColumns run : runs) {
      for (int row = 0; row < run.getRowCount(); row++) {
        digests[position++] = run.getFirstOffset() + row;
        digests[position++] = ResultDigests.hashResult(run, row, run.getStream(row).hashCode());
      }
    }
    return digests;
  }

  private void receiveResults(int subscriber, long[] digests, long receiptNanos) {
    for (int position = 0; position < digests.length; position += 2) {
      checker.receiveResult(subscriber, digests[position], digests[position + 1], receiptNanos);
    }
  }

  private void expectResults(ResultColumns batch, long[] uniqueIds) {
    for (int row = 0; row < uniqueIds.length; row++) {
      int rowIndex = assignment.getRowIndex(batch.getEventId(row));
      checker.expectResult(
          assignment.getSubscriber(rowIndex),
          batch.getFirstOffset() + row,
          ResultDigests.hashResult(batch, row, assignment.getStreamHash(rowIndex)),
          schedule.getSendNanos(
              EventIds.getProducer(uniqueIds[row]), EventIds.getSequence(uniqueIds[row])));
    }
  }

  private void measureCpuTime(RunClock clock) throws InterruptedException {
    long startNanos = clock.sleepUntil(0);
    Map<String, Double> startSeconds = SubscriberThreadTime.readSeconds();
    double elapsedSeconds = (clock.sleepUntil(schedule.getDurationNanos()) - startNanos) / 1e9;
    Map<String, Double> cores = SubscriberThreadTime.readSeconds();
    cores.replaceAll(
        (purpose, seconds) ->
            Math.round((seconds - startSeconds.getOrDefault(purpose, 0.0)) / elapsedSeconds * 100)
                / 100.0);
    cpuCores = cores;
  }
}
