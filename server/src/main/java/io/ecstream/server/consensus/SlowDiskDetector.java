package io.ecstream.server.consensus;

/**
 * Compares the time in which this controller syncs an appended entry with the time in which a
 * majority without it does. It takes one sample per {@link #SAMPLE_PERIOD_MILLIS}.
 */
final class SlowDiskDetector {
  static final int SAMPLE_PERIOD_MILLIS = 10;

  /** Samples are counted instead of time, so that a pause of the process counts as one sample. */
  static final int SLOW_SAMPLE_COUNT = 15;

  /** Every commit waits for the leader's disk, and a change of leader takes about 40 ms. */
  private static final int RESIGNATION_SAMPLE_COUNT = 3;

  static final long STALL_TIMEOUT_NANOS = 1_000_000_000;

  /** Measures how long an index takes to reach the appended index of an earlier sample. */
  private static final class LatencyProbe {
    private boolean isPending;
    private long targetIndex;
    private long startNanos;
    private long pendingNanos;
    private long completedNanos;

    void recordSample(long appendedIndex, long syncedIndex, long nowNanos) {
      // A truncation lowers appendedIndex.
      if (isPending && syncedIndex < Math.min(targetIndex, appendedIndex)) {
        pendingNanos = nowNanos - startNanos;
        return;
      }
      if (isPending) {
        completedNanos = pendingNanos;
      }
      isPending = syncedIndex < appendedIndex || appendedIndex > targetIndex;
      targetIndex = appendedIndex;
      startNanos = nowNanos;
      pendingNanos = 0;
    }

    long getLatencyNanos() {
      return Math.max(pendingNanos, completedNanos);
    }
  }

  private final LatencyProbe ownProbe = new LatencyProbe();
  private final LatencyProbe peerProbe = new LatencyProbe();
  private long slowSampleCount;

  /**
   * Records three indexes of the log.
   *
   * @param peerSyncedIndex the last entry that a majority of the controllers has synced
   */
  void recordSample(long appendedIndex, long ownSyncedIndex, long peerSyncedIndex, long nowNanos) {
    ownProbe.recordSample(appendedIndex, ownSyncedIndex, nowNanos);
    peerProbe.recordSample(appendedIndex, peerSyncedIndex, nowNanos);
    if (!Latencies.isOutlier(ownProbe.getLatencyNanos(), peerProbe.getLatencyNanos())) {
      slowSampleCount = 0;
    } else if (ownSyncedIndex < Math.min(peerSyncedIndex, appendedIndex)) {
      slowSampleCount++;
    }
  }

  /**
   * Returns whether a sync is pending and the others would commit much faster without this disk.
   */
  boolean isSlowerThanPeers() {
    return isSlowFor(SLOW_SAMPLE_COUNT);
  }

  /** Like {@link #isSlowerThanPeers}, but sooner than the disk is reported as unhealthy. */
  boolean isTooSlowToLead() {
    return isSlowFor(RESIGNATION_SAMPLE_COUNT);
  }

  /** Returns whether a sync has been pending for {@link #STALL_TIMEOUT_NANOS}. */
  boolean isStalled() {
    return ownProbe.pendingNanos >= STALL_TIMEOUT_NANOS;
  }

  private boolean isSlowFor(int sampleCount) {
    return slowSampleCount >= sampleCount
        && Latencies.isOutlier(ownProbe.pendingNanos, peerProbe.getLatencyNanos());
  }
}
