package io.ecstream.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.LoadTarget;
import io.ecstream.bench.load.LocalGenerator;
import io.ecstream.bench.load.RequestTarget.Acknowledgement;
import io.ecstream.bench.load.SingleProcessTarget;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.check.StartState;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadRunTest {
  private static final Job JOB = Workload.createJob(5);
  private static final LoadSpec LOAD =
      new LoadSpec(
          SyntheticData.GAUSSIAN,
          ReferenceKind.FORMULA,
          1000,
          1000,
          Duration.ZERO,
          Duration.ofSeconds(1),
          1,
          7,
          1,
          0,
          500,
          LoadSpec.DEFAULT_SEND_INTERVAL,
          /* requiresUniqueIds= */ false,
          /* sendsBursts= */ false,
          /* connectionCount= */ null);

  @Test
  void stalledSenderCountsAsLatencyOfEveryEventThatWasDue() throws Exception {
    Map<String, Object> figures = measureLoad(Duration.ofMillis(900), Acknowledgement.ACCEPTED);
    assertThat(figures).containsEntry("checked_count", 1000L).containsEntry("refused_count", 0L);
    assertThat((Double) figures.get("latency_p50_ms")).isGreaterThanOrEqualTo(399);
    assertThat((Double) figures.get("max_output_gap_ms")).isGreaterThanOrEqualTo(900);
  }

  @Test
  void refusedEventIsInfinitelyLate() throws Exception {
    Map<String, Object> figures =
        measureLoad(Duration.ZERO, Acknowledgement.ACCEPTED_AFTER_REFUSAL);
    assertThat((Long) figures.get("refused_count")).isPositive();
    assertThat(figures).containsEntry("latency_max_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void outputThatNeverResumesIsAGap() throws Exception {
    try (LoadTarget target =
        new FaultyTarget(Duration.ZERO, Acknowledgement.ACCEPTED) {
          @Override
          public List<ResultBatch> pollResults() throws InterruptedException {
            super.pollResults();
            return List.of();
          }
        }) {
      BenchReport report = createReport(target, Duration.ZERO);
      assertThat(report.getViolations()).isNotEmpty();
      assertThat((Double) report.getFigures().get("max_output_gap_ms")).isGreaterThan(900);
    }
  }

  @Test
  void outputRateCountsOnlyResultsThatArriveWithinTheDuration() throws Exception {
    Map<String, Object> figures = measureLoad(Duration.ofMillis(1100), Acknowledgement.ACCEPTED);
    assertThat(figures).containsEntry("output_events_per_second", 0L);
    assertThat((Long) figures.get("events_per_second")).isPositive();
  }

  @Test
  void fullRequestsArePreparedOnceAndCheckedInEveryPeriod() throws Exception {
    LoadSpec load =
        new LoadSpec(
            SyntheticData.GAUSSIAN,
            ReferenceKind.FORMULA,
            1_000_100,
            1000,
            Duration.ZERO,
            Duration.ofSeconds(1),
            0.5,
            7,
            1,
            0,
            500,
            LoadSpec.DEFAULT_SEND_INTERVAL,
            /* requiresUniqueIds= */ false,
            /* sendsBursts= */ false,
            /* connectionCount= */ null);
    try (FaultyTarget target = new FaultyTarget(Duration.ZERO, Acknowledgement.ACCEPTED)) {
      BenchReport report = createReport(load, target, LoadRun.STALL_TIMEOUT);
      assertThat(report.getViolations()).isEmpty();
      assertThat(report.getFigures())
          .containsEntry("unique_ids", false)
          .containsEntry("checked_count", 1_000_100L)
          .containsEntry("missing_count", 0L);
      // One period of 700 requests, and the last request, which is not full.
      assertThat(target.preparedCount).hasValue(701);
    }
  }

  private static BenchReport createReport(LoadTarget target, Duration stallTimeout)
      throws ExecutionException, InterruptedException {
    return createReport(LOAD, target, stallTimeout);
  }

  private static BenchReport createReport(LoadSpec load, LoadTarget target, Duration stallTimeout)
      throws ExecutionException, InterruptedException {
    Workload workload = load.createWorkload(JOB);
    try (LocalGenerator generator =
        new LocalGenerator(load, workload, target, load.selectProducers(0, 1))) {
      LoadRun run =
          new LoadRun(load, workload, target, generator, /* subscribers= */ null, _ -> {});
      return run.runLoad(run.startClock(), stallTimeout).createReport();
    }
  }

  private static Map<String, Object> measureLoad(Duration firstDelay, Acknowledgement firstOutcome)
      throws ExecutionException, InterruptedException {
    try (LoadTarget target = new FaultyTarget(firstDelay, firstOutcome)) {
      BenchReport report = createReport(target, LoadRun.STALL_TIMEOUT);
      assertThat(report.getViolations()).isEmpty();
      return report.getFigures();
    }
  }

  /** Delays its first request, and gives that request a chosen outcome. */
  private static class FaultyTarget implements LoadTarget {
    private final LoadTarget target = new SingleProcessTarget(JOB);
    private final Duration firstDelay;
    private final Acknowledgement firstOutcome;
    final AtomicInteger preparedCount = new AtomicInteger();

    FaultyTarget(Duration firstDelay, Acknowledgement firstOutcome) {
      this.firstDelay = firstDelay;
      this.firstOutcome = firstOutcome;
    }

    @Override
    public StartState getStartState() {
      return target.getStartState();
    }

    @Override
    public Request prepareRequest(int producer, EventColumns events) {
      Request request = target.prepareRequest(producer, events);
      if (preparedCount.getAndIncrement() > 0) {
        return request;
      }
      return () -> {
        Thread.sleep(firstDelay);
        return request.sendEvents().thenApply(_ -> firstOutcome);
      };
    }

    @Override
    public List<ResultBatch> pollResults() throws InterruptedException {
      return target.pollResults();
    }

    @Override
    public void close() {
      target.close();
    }
  }
}
