package io.ecstream.server.source;

import org.jspecify.annotations.Nullable;

/**
 * Estimates the latency that this source's machine adds to an event: the recent times of a sync on
 * its own disk and of a commit, plus the expected waits for the role thread. The time of the second
 * copies counts only as far as two nodes share it, which points to this source's link. Otherwise a
 * slow node would make every source that sends it copies seem slow too.
 *
 * <p>Those waits are measured by the delay of the polls. A few probes would miss most stalls of a
 * machine, and an event also waits for its source before its run closes and after its commit.
 */
final class LatencyMeter {
  private static final double RUN_TIME_CONSTANT_NANOS = 500e6;

  /** Limits the effect of one late run where runs are rare. */
  private static final double MAX_SAMPLE_GAIN = 0.4;

  private static final double STALL_TIME_CONSTANT_NANOS = 1e9;

  /** One long pause is a failure, which producers detect, and says little about the next second. */
  private static final long MAX_STALL_NANOS = 100_000_000;

  /** How often an event needs the role thread, from its arrival to the end of its dispatch. */
  private static final int WAITS_PER_EVENT = 8;

  /** Exceeds the interval of the probes. */
  private static final long COPY_SAMPLE_TIMEOUT_NANOS = 1_000_000_000;

  private record CopySample(int node, long latencyNanos, long timeNanos) {}

  private static final class Mean {
    private boolean hasSample;
    private double valueNanos;

    /** The mean if no sample exceeds twice this value by more than {@link #MAX_STALL_NANOS}. */
    private double clippedNanos;

    private long sampleNanos;

    void addSample(long latencyNanos, long nowNanos) {
      double gain = (double) (nowNanos - sampleNanos) / RUN_TIME_CONSTANT_NANOS;
      gain = hasSample ? Math.min(MAX_SAMPLE_GAIN, gain) : 1;
      valueNanos += gain * ((double) latencyNanos - valueNanos);
      double limitNanos = MAX_STALL_NANOS + 2 * clippedNanos;
      clippedNanos += gain * (Math.min((double) latencyNanos, limitNanos) - clippedNanos);
      sampleNanos = nowNanos;
      hasSample = true;
    }
  }

  private final Mean syncs = new Mean();
  private final Mean copies = new Mean();
  private final Mean commits = new Mean();
  private @Nullable CopySample latestCopy;

  /** The latest copy to another node than that of {@link #latestCopy}. */
  private @Nullable CopySample otherCopy;

  /** The mean time from a random moment to the end of the stall in which it lies, if any. */
  private double waitNanos;

  private long pollNanos;

  LatencyMeter(long nowNanos) {
    pollNanos = nowNanos;
  }

  void recordLocalSync(long latencyNanos, long nowNanos) {
    syncs.addSample(latencyNanos, nowNanos);
  }

  void recordCopy(int node, long latencyNanos, long nowNanos) {
    if (latestCopy != null && latestCopy.node() != node) {
      otherCopy = latestCopy;
    }
    latestCopy = new CopySample(node, latencyNanos, nowNanos);
    long otherNanos =
        otherCopy != null && nowNanos - otherCopy.timeNanos() < COPY_SAMPLE_TIMEOUT_NANOS
            ? otherCopy.latencyNanos()
            : 0;
    copies.addSample(Math.min(latencyNanos, otherNanos), nowNanos);
  }

  void recordCommit(long latencyNanos, long nowNanos) {
    commits.addSample(latencyNanos, nowNanos);
  }

  /** {@code intervalNanos} is the longest delay that the previous poll has requested. */
  void recordPoll(long intervalNanos, long nowNanos) {
    double stallNanos =
        (double) Math.clamp(nowNanos - pollNanos - intervalNanos, 0, MAX_STALL_NANOS);
    waitNanos =
        waitNanos * StrictMath.exp((double) (pollNanos - nowNanos) / STALL_TIME_CONSTANT_NANOS)
            + stallNanos * stallNanos / (2 * STALL_TIME_CONSTANT_NANOS);
    pollNanos = nowNanos;
  }

  /** Returns the latency for the weight, which one long pause must not lower for seconds. */
  long getTotalLatencyNanos() {
    double storeNanos = Math.max(syncs.clippedNanos, copies.clippedNanos);
    return (long) (storeNanos + commits.clippedNanos) + getStallLatencyNanos();
  }

  /** Returns the latency for the credit: with long pauses, and without the queue of the link. */
  long getLatencyNanos() {
    return (long) (syncs.valueNanos + commits.valueNanos) + getStallLatencyNanos();
  }

  /** Returns the part of the latency that comes from stalls. */
  long getStallLatencyNanos() {
    return (long) (WAITS_PER_EVENT * waitNanos);
  }
}
