package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.SinkProgress;
import org.junit.jupiter.api.Test;

/** The credit of a pair in which sink-1 is ahead and sets no limit. */
final class SinkReportsTest {
  private static final int WINDOW_BATCHES = 8;
  private static final long LIMITED_END_OFFSET = 5000;

  @Test
  void appliesTheLimitOfASinkThatKeepsUp() {
    assertThat(computeCreditEndOffset(WINDOW_BATCHES, 0)).isEqualTo(LIMITED_END_OFFSET);
  }

  @Test
  void ignoresTheLimitOfASinkThatLagsOrHasStoppedReporting() {
    assertThat(computeCreditEndOffset(WINDOW_BATCHES + 1, 0)).isEqualTo(Long.MAX_VALUE);
    assertThat(computeCreditEndOffset(0, SINK_PROGRESS_TIMEOUT_NANOS)).isEqualTo(Long.MAX_VALUE);
  }

  private static long computeCreditEndOffset(long lagBatchCount, long reportAgeNanos) {
    SinkReports reports = new SinkReports();
    reports.recordProgress("sink-0", createProgress(0, LIMITED_END_OFFSET), 0);
    reports.recordProgress("sink-1", createProgress(lagBatchCount, Long.MAX_VALUE), reportAgeNanos);
    return reports.getCreditEndOffset();
  }

  private static SinkProgress createProgress(long nextBatch, long creditEndOffset) {
    return SinkProgress.newBuilder()
        .setNextBatch(nextBatch)
        .setWindowBatches(WINDOW_BATCHES)
        .setCreditEndOffset(creditEndOffset)
        .build();
  }
}
