package io.ecstream.server.source;

/**
 * Decides the size at which a run closes before its interval has elapsed.
 *
 * <p>A run costs every node CPU time whatever its size, but it travels on one connection to one
 * node. So the size is small unless this source has recently shown that it commits more in a short
 * time (journal/source-path.md).
 */
final class RunSizer {
  /** Takes a link of 1 Gbit/s half of the time after which a copy is late. */
  static final long MIN_FULL_RUN_BYTES = 1536 << 10;

  static final long MAX_FULL_RUN_BYTES = 4 << 20;

  /** Keeps a run within one dispatch, in micro-batches of the default size. */
  static final int MAX_GROWN_RUN_EVENTS = 30_000;

  /** A run may hold what this source commits in this time. */
  private static final double RUN_DURATION_NANOS = 15e6;

  private static final double RATE_TIME_CONSTANT_NANOS = 250e6;

  private double recentBytes;
  private double recentEventCount;
  private double runDurationNanos = RUN_DURATION_NANOS;
  private long updateNanos;
  private long fullRunBytes = MIN_FULL_RUN_BYTES;

  RunSizer(long nowNanos) {
    updateNanos = nowNanos;
  }

  long getFullRunBytes() {
    return fullRunBytes;
  }

  /** A run may also hold what this source commits in {@code intervalNanos}. */
  void setMinInterval(long intervalNanos) {
    runDurationNanos = Math.max(RUN_DURATION_NANOS, (double) intervalNanos);
  }

  void recordFinishedRequest(int payloadBytes, int eventCount) {
    recentBytes += payloadBytes;
    recentEventCount += eventCount;
  }

  void updateSize(long nowNanos) {
    double decay = StrictMath.exp((double) (updateNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
    updateNanos = nowNanos;
    recentBytes *= decay;
    recentEventCount *= decay;
    double recentFraction =
        Math.min(
            runDurationNanos / RATE_TIME_CONSTANT_NANOS, MAX_GROWN_RUN_EVENTS / recentEventCount);
    fullRunBytes =
        Math.clamp((long) (recentFraction * recentBytes), MIN_FULL_RUN_BYTES, MAX_FULL_RUN_BYTES);
  }
}
