package io.ecstream.server.status;

import io.ecstream.server.runtime.LatencyTimers;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times each commit from its arrival at this sink until this sink has its results. */
final class ResultLatency {
  /** Beyond this, commits are merged into the next one that is tracked. */
  private static final int MAX_PENDING_COMMIT_COUNT = 65_536;

  private record PendingCommit(long nextBatch, long arrivalNanos) {}

  /** The observations of one period, as cumulative counts by upper bound. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Histogram(double[] boundsMs, double[] counts, long totalCount) {
    /** Interpolates within a bucket, as Prometheus does. Returns null without observations. */
    @Nullable Double computeQuantileMs(double quantile) {
      if (totalCount == 0) {
        return null;
      }
      double rank = quantile * totalCount;
      double lowerBoundMs = 0;
      double lowerCount = 0;
      for (int index = 0; index < counts.length; index++) {
        if (counts[index] >= rank) {
          double share = (rank - lowerCount) / (counts[index] - lowerCount);
          return lowerBoundMs + share * (boundsMs[index] - lowerBoundMs);
        }
        lowerBoundMs = boundsMs[index];
        lowerCount = counts[index];
      }
      return lowerBoundMs;
    }
  }

  private final Timer timer;
  private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private long trackedBatchCount;
  private CountAtBucket[] previousBuckets;
  private long previousCount;

  ResultLatency(MeterRegistry registry) {
    timer =
        LatencyTimers.registerTimer(
            registry, "ecstream.sink.result.latency", "From a commit to its results at this sink");
    previousBuckets = timer.takeSnapshot().histogramCounts();
  }

  void recordProgress(long committedBatchCount, long scoredBatchCount, long nowNanos) {
    if (committedBatchCount > trackedBatchCount
        && pendingCommits.size() < MAX_PENDING_COMMIT_COUNT) {
      pendingCommits.addLast(new PendingCommit(committedBatchCount, nowNanos));
      trackedBatchCount = committedBatchCount;
    }
    while (!pendingCommits.isEmpty() && pendingCommits.getFirst().nextBatch() <= scoredBatchCount) {
      timer.record(nowNanos - pendingCommits.removeFirst().arrivalNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Returns the observations since the previous call. The registry's buckets never reset. */
  Histogram takeHistogram() {
    CountAtBucket[] buckets = timer.takeSnapshot().histogramCounts();
    double[] boundsMs = new double[buckets.length];
    double[] counts = new double[buckets.length];
    Arrays.setAll(boundsMs, index -> buckets[index].bucket(TimeUnit.MILLISECONDS));
    Arrays.setAll(counts, index -> buckets[index].count() - previousBuckets[index].count());
    Histogram histogram = new Histogram(boundsMs, counts, timer.count() - previousCount);
    previousBuckets = buckets;
    previousCount = timer.count();
    return histogram;
  }
}
