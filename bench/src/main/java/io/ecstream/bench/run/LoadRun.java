package io.ecstream.bench.run;

import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.LoadTarget;
import io.ecstream.bench.load.PolledQueue;
import io.ecstream.bench.load.ResultTimestamper;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.OutputRecorder;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.subscribers.SubscriberLoad;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Offers one open-loop load to a target, and measures and checks what comes back. */
final class LoadRun {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final long PROGRESS_INTERVAL_NANOS = 2_000_000_000L;

  private static final int MAX_PENDING_CHECKS = 2048;

  private record PendingCheck(long receiptNanos, ResultChecker.PendingBatch batch) {}

  private final PolledQueue<PendingCheck> pendingChecks = new PolledQueue<>(MAX_PENDING_CHECKS);
  private final LoadSpec spec;
  private final Workload workload;
  private final LoadTarget target;
  private final LoadGenerator generator;
  private final @Nullable SubscriberLoad subscribers;
  private final Consumer<String> progress;
  private final SendSchedule schedule;
  private final Violations violations = new Violations();
  private final ResultTimestamper receiver = new ResultTimestamper();
  private final ProducerRecorder producers;
  private final OutputRecorder output;
  private final ResultChecker checker;
  private long maxCheckLagNanos;
  private long progressNanos;
  private long progressCount;

  LoadRun(
      LoadSpec spec,
      Workload workload,
      LoadTarget target,
      LoadGenerator generator,
      @Nullable SubscriberLoad subscribers,
      Consumer<String> progress) {
    this.spec = spec;
    this.workload = workload;
    this.target = target;
    this.generator = generator;
    this.subscribers = subscribers;
    this.progress = progress;
    schedule = spec.createSchedule();
    producers = new ProducerRecorder(schedule);
    output = new OutputRecorder(schedule);
    checker =
        new ResultChecker(
            workload,
            spec.reference(),
            spec.producerCount(),
            spec.getIdPeriod(workload.getRowCount()),
            target.getStartState(),
            violations);
    progressNanos = -schedule.getWarmUpNanos();
  }

  /** Returns a clock at which the warm-up starts in a moment, once every generator knows it. */
  RunClock startClock() {
    return RunClock.startAfter(schedule.getWarmUpNanos() + 300_000_000);
  }

  long getReceivedCount() {
    return receiver.getReceivedCount();
  }

  LoadOutcome runLoad(RunClock clock, Duration stallTimeout)
      throws ExecutionException, InterruptedException {
    long endNanos;
    if (subscribers != null) {
      subscribers.startReading(clock);
    }
    try (TaskGroup consumers = new TaskGroup()) {
      consumers.startTask("result-receiver", () -> receiver.receiveResults(target, clock));
      consumers.startTask("event-checker", this::checkEvents);
      consumers.startTask("prediction-checker", () -> checkPredictions(clock));
      generator.startSending(clock, producers);
      while (generator.isSending() && consumers.isRunning()) {
        reportProgress(clock);
      }
      awaitResults(consumers, clock, stallTimeout);
      endNanos = clock.getNanos();
      receiver.requestStop();
      consumers.awaitTasks();
    }
    if (subscribers != null) {
      subscribers.finishReading(stallTimeout);
    }
    for (int producer = 0; producer < spec.producerCount(); producer++) {
      checker.checkProducerTotal(
          producer, producers.getAcknowledgedCount(producer), producers.getSentCount(producer));
    }
    if (receiver.getReceivedCount() < producers.getSentCount()) {
      output.getTimeline().recordFinalGap(endNanos);
    }
    if (producers.getAcknowledgedCount() < producers.getSentCount()) {
      producers.getTimeline().recordFinalGap(endNanos);
    }
    output.getTimeline().completeInterval();
    producers.getTimeline().completeInterval();
    return new LoadOutcome(
        spec,
        workload.getRowCount(),
        clock.getOriginEpochSeconds(),
        maxCheckLagNanos,
        producers,
        output,
        checker,
        violations,
        subscribers,
        List.of());
  }

  private void checkEvents() throws InterruptedException {
    receiver.consumeReceipts(
        receipt -> {
          long modelVersion = checker.getModelVersion();
          ResultChecker.PendingBatch batch = checker.checkEvents(receipt.batch());
          output.recordBatch(
              receipt.timeNanos(), batch.getUniqueIds(), checker.getModelVersion() > modelVersion);
          pendingChecks.addItem(new PendingCheck(receipt.timeNanos(), batch));
          if (subscribers != null) {
            subscribers.expectBatch(receipt.batch(), batch.getUniqueIds());
          }
        });
    pendingChecks.markComplete();
  }

  /** The model's updates are serial, so their thread does nothing else. */
  private void checkPredictions(RunClock clock) throws InterruptedException {
    pendingChecks.consumeItems(
        check -> {
          maxCheckLagNanos = Math.max(maxCheckLagNanos, clock.getNanos() - check.receiptNanos());
          checker.checkPredictions(check.batch());
        });
  }

  private void awaitResults(TaskGroup consumers, RunClock clock, Duration stallTimeout)
      throws ExecutionException, InterruptedException {
    long sentCount = producers.getSentCount();
    long receivedCount = -1;
    long deadlineNanos = 0;
    while (consumers.isRunning()
        && (receivedCount < sentCount || producers.getAcknowledgedCount() < sentCount)) {
      if (receiver.getReceivedCount() > receivedCount) {
        receivedCount = receiver.getReceivedCount();
        deadlineNanos = clock.getNanos() + stallTimeout.toNanos();
      } else if (clock.getNanos() > deadlineNanos) {
        violations.addViolation(
            Invariant.OUTPUT_RESUMES,
            "no result for %d s, with %d events sent, %d acknowledged and %d received"
                .formatted(
                    stallTimeout.toSeconds(),
                    sentCount,
                    producers.getAcknowledgedCount(),
                    receivedCount));
        return;
      }
      generator.throwIfFailed();
      reportProgress(clock);
    }
  }

  /** Sleeps briefly, and prints a line if one is due. */
  private void reportProgress(RunClock clock) throws InterruptedException {
    Thread.sleep(20);
    long nowNanos = clock.getNanos();
    if (nowNanos - progressNanos < PROGRESS_INTERVAL_NANOS) {
      return;
    }
    long receivedCount = receiver.getReceivedCount();
    // The latest intervals of the timeline are incomplete.
    long completeNanos = nowNanos - 300_000_000;
    long startNanos = completeNanos - (nowNanos - progressNanos);
    progress.accept(
        String.format(
            Locale.ROOT,
            "%5.0f s  %,10.0f results/s  max latency %7.1f ms  max gap %6.1f ms  "
                + "%,d unacknowledged  %,d checked  %d wrong%s",
            nowNanos / 1e9,
            (receivedCount - progressCount) * 1e9 / (nowNanos - progressNanos),
            output.getTimeline().getMaxLatencyMillis(startNanos, completeNanos),
            output.getTimeline().getMaxGapMillis(startNanos, completeNanos),
            Math.max(0, producers.getSentCount() - producers.getAcknowledgedCount()),
            checker.getCheckedCount(),
            checker.getWrongCount(),
            nowNanos < 0 ? "  (warm-up)" : ""));
    progressNanos = nowNanos;
    progressCount = receivedCount;
  }
}
