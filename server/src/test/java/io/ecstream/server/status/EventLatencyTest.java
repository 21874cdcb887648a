package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.wire.SourceReport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class EventLatencyTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final EventLatency latency = new EventLatency(new SimpleMeterRegistry());

  @Test
  void weightsByEventsWhetherTheReportPrecedesOrFollowsTheResults() {
    latency.recordProgress(0, 0);
    latency.recordAdmission(1, 995, 0);
    latency.recordProgress(1, 20 * MILLISECOND_NANOS);
    latency.recordProgress(2, 400 * MILLISECOND_NANOS);
    latency.recordProgress(3, 600 * MILLISECOND_NANOS);
    latency.recordAdmission(2, 5, 31 * MILLISECOND_NANOS);

    ClusterStatus.Latency period = latency.finishPeriod();
    assertThat(period.p99Ms()).isCloseTo(20, withinPercentage(1));
    assertThat(period.p999Ms()).isCloseTo(369, withinPercentage(1));
    assertThat(latency.finishPeriod().maxMs()).isNaN();
    assertThat(latency.describeRecentPeriods()).isEqualTo(period);
  }

  @Test
  void reportsAStallWhileItLastsAndForTheRecentPeriodAfterIt() {
    latency.recordProgress(0, 0);
    latency.recordAdmission(1, 1, 0);
    assertThat(latency.getPendingAgeMs(95_000 * MILLISECOND_NANOS)).isEqualTo(95_000);

    latency.recordProgress(1, 100_000 * MILLISECOND_NANOS);
    assertThat(latency.getPendingAgeMs(100_000 * MILLISECOND_NANOS)).isZero();
    for (int period = 0; period < LatencyTimers.RECENT_PERIOD_SECONDS; period++) {
      latency.finishPeriod();
      assertThat(latency.describeRecentPeriods().maxMs()).isCloseTo(100_000, withinPercentage(1));
    }
    latency.finishPeriod();
    assertThat(latency.describeRecentPeriods().maxMs()).isNaN();
  }

  @Test
  void theClockOffsetIgnoresADelayedReportAndFollowsARestart() {
    SourceReports reports = new SourceReports();
    SourceReport.Builder report = SourceReport.newBuilder();
    long offsetNanos = 7000 * MILLISECOND_NANOS;
    assertThat(reports.recordReport("source-0", report.build(), offsetNanos))
        .isEqualTo(offsetNanos);

    report.setSendNanos(250 * MILLISECOND_NANOS);
    assertThat(reports.recordReport("source-0", report.build(), 8000 * MILLISECOND_NANOS))
        .isBetween(offsetNanos, offsetNanos + MILLISECOND_NANOS);

    report.setStartNanos(-1).setSendNanos(0);
    assertThat(reports.recordReport("source-0", report.build(), 9000 * MILLISECOND_NANOS))
        .isEqualTo(9000 * MILLISECOND_NANOS);
  }
}
