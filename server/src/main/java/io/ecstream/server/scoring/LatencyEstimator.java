package io.ecstream.server.scoring;

/** Estimates how long an attempt takes, which under congestion is mostly time in queues. */
final class LatencyEstimator {
  private static final double GAIN = 1.0 / 16;
  private static final double PEAK_DECAY_NANOS = 1e9;

  /** Keeps one outlier, as after a pause, from delaying the next hedge beyond the limit of P8. */
  private static final double MAX_SAMPLE_EXCESS_NANOS = 500e6;

  /** A reply's wait counts for as long as it lasted, up to this time. */
  private static final long MAX_REPLY_SAMPLE_LIFETIME_NANOS = 400_000_000;

  private final long minPeakNanos;
  private double roundTripNanos = 1e6;
  private double manifestLatencyNanos;
  private double peakNanos;
  private long peakTimeNanos;

  /** The longest recent wait for a needed reply, which counts until {@code replySampleEndNanos}. */
  private long replyWaitNanos;

  private long replySampleEndNanos;

  /**
   * {@code minPeakNanos} is the initial estimate, and the smallest sample that shows congestion.
   */
  LatencyEstimator(long minPeakNanos, long nowNanos) {
    this.minPeakNanos = minPeakNanos;
    manifestLatencyNanos = (double) minPeakNanos;
    peakTimeNanos = nowNanos;
    replySampleEndNanos = nowNanos;
  }

  /** Returns the smoothed time from sending a model to the k-th reply. */
  double getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the smoothed time from a dispatch to its manifest. */
  double getManifestLatencyNanos() {
    return manifestLatencyNanos;
  }

  /**
   * Returns the smoothed time from a dispatch to the k-th reply, or the decayed largest sample: the
   * samples of a fast holder must not hide those of a congested one.
   */
  double getLatencyNanos(long nowNanos) {
    return Math.max(manifestLatencyNanos + roundTripNanos, getPeakNanos(nowNanos));
  }

  /**
   * Returns the longest recent wait for a needed reply, or 0 once those have stopped arriving. A
   * saturated link delivers late replies long before it completes a micro-batch, whereas failed
   * nodes send none (journal/hedge-bursts.md).
   */
  long getReplyWaitNanos(long nowNanos) {
    return nowNanos - replySampleEndNanos < 0 ? replyWaitNanos : 0;
  }

  void recordManifest(BatchTask task, String holderId, long nowNanos) {
    Attempt attempt = task.findAttempt();
    // If an earlier attempt has answered, the time since the hedge would hide the congestion.
    long waitNanos =
        attempt == null
            ? 0
            : attempt.holderId.equals(holderId)
                ? task.getWaitNanos(nowNanos)
                : task.times.getAgeNanos(nowNanos);
    manifestLatencyNanos = addSample(manifestLatencyNanos, waitNanos, nowNanos);
  }

  /** Call for each of the first k replies to a micro-batch. */
  void recordNeededReply(BatchTask task, long nowNanos) {
    long waitNanos = computeReplyWaitNanos(task, nowNanos);
    if (waitNanos >= getReplyWaitNanos(nowNanos)) {
      replyWaitNanos = waitNanos;
      replySampleEndNanos = nowNanos + Math.min(waitNanos, MAX_REPLY_SAMPLE_LIFETIME_NANOS);
    }
  }

  void recordDecodable(BatchTask task, long nowNanos) {
    roundTripNanos = addSample(roundTripNanos, computeReplyWaitNanos(task, nowNanos), nowNanos);
  }

  /**
   * An earlier attempt's round trip excludes the wait for the update chain, which is no congestion.
   */
  private static long computeReplyWaitNanos(BatchTask task, long nowNanos) {
    return task.getAttempt().hasReplies
        ? task.getWaitNanos(nowNanos)
        : task.times.getModelAgeNanos(nowNanos);
  }

  private double addSample(double meanNanos, long waitNanos, long nowNanos) {
    double sampleNanos = Math.min((double) waitNanos, MAX_SAMPLE_EXCESS_NANOS + 2 * meanNanos);
    if (sampleNanos > minPeakNanos && sampleNanos > getPeakNanos(nowNanos)) {
      peakNanos = sampleNanos;
      peakTimeNanos = nowNanos;
    }
    return meanNanos + GAIN * (sampleNanos - meanNanos);
  }

  private double getPeakNanos(long nowNanos) {
    return peakNanos * Math.max(0, 1 - (double) (nowNanos - peakTimeNanos) / PEAK_DECAY_NANOS);
  }
}
