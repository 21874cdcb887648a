package io.ecstream.server.consensus;

/** The criterion for a slow disk or link. */
final class Latencies {
  private static final long OUTLIER_FACTOR = 4;
  private static final long OUTLIER_MARGIN_NANOS = 50_000_000;

  private Latencies() {}

  /** The test is relative, so that a slowdown of all controllers causes no change of leader. */
  static boolean isOutlier(long ownLatencyNanos, long peerLatencyNanos) {
    return ownLatencyNanos > OUTLIER_FACTOR * peerLatencyNanos + OUTLIER_MARGIN_NANOS;
  }
}
