package io.ecstream.server.source;

import io.ecstream.protocol.HedgePolicy;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The events that this source has taken into runs, and that lack their two syncs. A run's copy and
 * its early dispatch share the source's link, so this is the queue of that link, apart from the
 * events that the base latency explains (journal/flow-control.md).
 */
final class SyncQueue {
  private static final double MEAN_TIME_CONSTANT_NANOS = 250e6;

  /**
   * An event is overdue once it has waited this multiple of the time that its queue should take.
   */
  private static final int SLOWDOWN_FACTOR = 2;

  /** Above the longest credit window without stalls, so only a slow source has such a queue. */
  private static final double MAX_QUEUE_NANOS = 200e6;

  /** The events below {@code endCount} are overdue after {@code timeNanos}. */
  private record Deadline(long endCount, long timeNanos) {}

  private final Deque<Deadline> deadlines = new ArrayDeque<>();
  private long addedCount;
  private long syncedCount;
  private double meanUnsyncedCount;
  private double eventsPerNano;
  private long baseLatencyNanos;
  private long updateNanos;

  SyncQueue(long nowNanos) {
    updateNanos = nowNanos;
  }

  /** {@code latencyNanos} must exclude the queue of the link, which would raise its own limit. */
  void setBaseLatency(long latencyNanos) {
    baseLatencyNanos = latencyNanos;
  }

  /** Call at every poll. The other methods use {@code nowNanos} as the current time. */
  void updateMeans(long nowNanos) {
    double decay = StrictMath.exp((double) (updateNanos - nowNanos) / MEAN_TIME_CONSTANT_NANOS);
    meanUnsyncedCount =
        decay * meanUnsyncedCount + (1 - decay) * (double) (addedCount - syncedCount);
    eventsPerNano *= decay;
    updateNanos = nowNanos;
  }

  /** Returns the recent rate of the syncs. */
  double getEventsPerNano() {
    return eventsPerNano;
  }

  /** The events are expected to sync at the higher of the recent rate and {@code minRate}. */
  void addEvents(int count, double minRate) {
    addedCount += count;
    double queueNanos = (double) (addedCount - syncedCount) / Math.max(eventsPerNano, minRate);
    long waitNanos = (long) Math.min(MAX_QUEUE_NANOS, SLOWDOWN_FACTOR * queueNanos);
    deadlines.add(
        new Deadline(
            addedCount, updateNanos + baseLatencyNanos + HedgePolicy.MARGIN_NANOS + waitNanos));
  }

  /** Removes the oldest {@code count} events. */
  void removeEvents(int count) {
    syncedCount += count;
    eventsPerNano += count / MEAN_TIME_CONSTANT_NANOS;
    while (!deadlines.isEmpty() && deadlines.element().endCount() <= syncedCount) {
      deadlines.remove();
    }
  }

  /** Returns the events beyond those of the base latency, which is negative if there are fewer. */
  double countExcessEvents() {
    return (double) (addedCount - syncedCount) - eventsPerNano * (double) baseLatencyNanos;
  }

  /** Returns whether the oldest event is overdue, which shows a fall of the rate at once. */
  boolean isOverdue() {
    return !deadlines.isEmpty() && updateNanos > deadlines.element().timeNanos();
  }

  /** Returns whether the mean wait exceeds the base latency by {@link #MAX_QUEUE_NANOS}. */
  boolean isMeanWaitExcessive() {
    return meanUnsyncedCount > eventsPerNano * ((double) baseLatencyNanos + MAX_QUEUE_NANOS);
  }
}
