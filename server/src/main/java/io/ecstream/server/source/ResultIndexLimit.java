package io.ecstream.server.source;

import io.ecstream.server.holder.CopyReports;
import io.ecstream.server.metadata.BacklogCharge;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.CopyReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Lowers the backlog's bound to what the heaps can index. Each retained micro-batch of results has
 * an index entry on the sinks, and on a source that copies it, whatever its size.
 */
final class ResultIndexLimit {
  /** The order's limit after the checkpoint. No report counts the micro-batches without results. */
  private static final long MAX_UNSCORED_BATCH_COUNT = 100_000;

  private final CopyReports reports;
  private final Interval updateInterval = Interval.ofMillis(50);
  private long batchCount;
  private long maxBatchCount = Long.MAX_VALUE;

  ResultIndexLimit(CopyReports reports, MeterRegistry registry) {
    this.reports = reports;
    Gauge.builder(
            "ecstream.result.index.usage.ratio", () -> (double) batchCount / (double) maxBatchCount)
        .description("Retained micro-batches, as a fraction of what the smallest heap can index")
        .register(registry);
  }

  long getMaxBatchCount() {
    return maxBatchCount;
  }

  /** Returns the backlog at which micro-batches of the current mean size reach the limit. */
  long computeMaxBacklogBytes(long backlogBytes) {
    double meanBytes =
        batchCount == 0 ? Double.POSITIVE_INFINITY : (double) backlogBytes / (double) batchCount;
    // After a release, batchCount is too high until the next report.
    return (long)
        (Math.max(meanBytes, (double) BacklogCharge.computeRecordCharge(0))
            * (double) maxBatchCount);
  }

  void poll(long nowNanos) {
    if (!updateInterval.tryRestart(nowNanos)) {
      return;
    }
    batchCount =
        reports.findCurrentReports(nowNanos).values().stream()
            .mapToLong(CopyReport::getResultBatchCount)
            .max()
            .orElse(batchCount);
    // A node that is down counts too, since it copies the results when it returns.
    maxBatchCount =
        reports.listLatestReports().stream()
            .mapToLong(CopyReport::getMaxResultBatchCount)
            .filter(capacity -> capacity > 0)
            .map(
                capacity ->
                    Math.max(Math.ceilDiv(capacity, 2), capacity - MAX_UNSCORED_BATCH_COUNT))
            .min()
            .orElse(Long.MAX_VALUE);
  }
}
