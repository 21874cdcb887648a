package io.ecstream.bench.run;

import io.ecstream.bench.load.LoadTarget;
import io.ecstream.bench.load.ResultReceiver;
import io.ecstream.bench.load.ScheduledSender;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.OutputRecorder;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Offers one open-loop load to a target, and measures and checks what comes back. */
final class LoadRun {
  /** Events that are still unsent this long after the schedule's end count as missing. */
  private static final Duration SEND_OVERTIME = Duration.ofSeconds(10);

  static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final long PROGRESS_INTERVAL_NANOS = 2_000_000_000L;

  private final LoadSpec spec;
  private final Workload workload;
  private final LoadTarget target;
  private final Consumer<String> progress;
  private final SendSchedule schedule;
  private final Violations violations = new Violations();
  private final ResultReceiver receiver = new ResultReceiver();
  private final ProducerRecorder producers;
  private final OutputRecorder output;
  private final ResultChecker checker;
  private long maxCheckLagNanos;
  private long progressNanos;
  private long progressCount;

  LoadRun(LoadSpec spec, Workload workload, LoadTarget target, Consumer<String> progress) {
    this.spec = spec;
    this.workload = workload;
    this.target = target;
    this.progress = progress;
    schedule = spec.createSchedule();
    producers = new ProducerRecorder(schedule);
    output = new OutputRecorder(schedule);
    checker =
        new ResultChecker(
            workload, spec.reference(), spec.producerCount(), target.getStartState(), violations);
    progressNanos = -schedule.getWarmUpNanos();
  }

  /** Returns a clock at which the warm-up starts in a moment, once the threads are running. */
  RunClock startClock() {
    return RunClock.startAfter(schedule.getWarmUpNanos() + 100_000_000);
  }

  long getReceivedCount() {
    return receiver.getReceivedCount();
  }

  LoadOutcome runLoad(RunClock clock, Duration stallTimeout)
      throws ExecutionException, InterruptedException {
    long endNanos;
    try (TaskGroup consumers = new TaskGroup();
        TaskGroup senders = new TaskGroup()) {
      consumers.startTask("result-receiver", () -> receiver.receiveResults(target, clock));
      consumers.startTask(
          "result-checker",
          () -> receiver.consumeReceipts(receipt -> processReceipt(receipt, clock)));
      for (int index = 0; index < spec.producerCount(); index++) {
        int producer = index;
        senders.startTask("sender-" + producer, () -> sendEvents(producer, clock));
      }
      long sendDeadlineNanos = spec.duration().plus(SEND_OVERTIME).toNanos();
      while (senders.isRunning() && consumers.isRunning() && clock.getNanos() < sendDeadlineNanos) {
        reportProgress(clock);
      }
      senders.cancelTasks();
      awaitResults(consumers, clock, stallTimeout);
      endNanos = clock.getNanos();
      receiver.requestStop();
      consumers.awaitTasks();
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
        violations);
  }

  private void sendEvents(int producer, RunClock clock) throws InterruptedException {
    new ScheduledSender(workload, schedule, clock, spec.requestEvents(), spec.sendInterval())
        .sendEvents(producer, (sequence, events) -> sendRequest(producer, sequence, events, clock));
  }

  /** A request that fails is never acknowledged, which {@link #awaitResults} reports. */
  private void sendRequest(int producer, long sequence, EventColumns events, RunClock clock)
      throws InterruptedException {
    int eventCount = Columns.countEvents(events);
    var _ =
        target
            .sendRequest(producer, events)
            .thenAccept(
                outcome ->
                    producers.recordAcknowledgement(
                        producer, sequence, eventCount, outcome, clock.getNanos()));
    producers.recordSend(producer, eventCount);
  }

  private void processReceipt(ResultReceiver.Receipt receipt, RunClock clock) {
    maxCheckLagNanos = Math.max(maxCheckLagNanos, clock.getNanos() - receipt.timeNanos());
    long modelVersion = checker.getModelVersion();
    checker.checkBatch(receipt.batch());
    output.recordBatch(
        receipt.timeNanos(),
        EventIds.readEventIds(receipt.batch()),
        checker.getModelVersion() > modelVersion);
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
