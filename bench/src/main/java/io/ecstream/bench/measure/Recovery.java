package io.ecstream.bench.measure;

import java.util.List;

/**
 * How long results stayed later than 200 ms after a rejoin, rounded up to an interval of the {@link
 * Timeline}. A time is infinite if the observed range ended before it.
 *
 * @param catchUpSeconds until the first interval whose results were all within 200 ms
 * @param recoverySeconds until the first such interval after which no result was later
 */
public record Recovery(double catchUpSeconds, double recoverySeconds) {
  private static final long MAX_LATENCY_MILLIS = 200;

  /** Observes {@code results} from {@code rejoinNanos} to {@code endNanos}, under constant load. */
  public static Recovery measureRecovery(Timeline results, long rejoinNanos, long endNanos) {
    List<Timeline.Interval> intervals;
    synchronized (results) {
      intervals = results.selectIntervals(rejoinNanos, endNanos).toList();
    }
    double catchUpSeconds = Double.POSITIVE_INFINITY;
    double recoverySeconds = Double.POSITIVE_INFINITY;
    for (Timeline.Interval interval : intervals) {
      if (interval.maxMillis() > MAX_LATENCY_MILLIS
          || interval.gapNanos() > MAX_LATENCY_MILLIS * 1_000_000) {
        recoverySeconds = Double.POSITIVE_INFINITY;
      } else if (interval.eventCount() > 0) {
        double seconds = Math.max(0, interval.startNanos() - rejoinNanos) / 1e9;
        catchUpSeconds = Math.min(catchUpSeconds, seconds);
        recoverySeconds = Math.min(recoverySeconds, seconds);
      }
    }
    return new Recovery(catchUpSeconds, recoverySeconds);
  }
}
