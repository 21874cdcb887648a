package io.ecstream.bench.load;

import io.ecstream.verify.workload.SendSchedule;
import java.time.Duration;

/**
 * The requests of one producer: one leaves when it is full, or {@code sendInterval} after the
 * previous one. No event leaves early.
 */
final class RequestSchedule {
  private final SendSchedule schedule;
  private final int producer;
  private final int requestEvents;
  private final long intervalNanos;
  private final long endSequence;
  private long sequence;
  private long dueNanos;

  RequestSchedule(SendSchedule schedule, int producer, int requestEvents, Duration sendInterval) {
    this.schedule = schedule;
    this.producer = producer;
    this.requestEvents = requestEvents;
    intervalNanos = sendInterval.toNanos();
    endSequence = schedule.countEventsBefore(producer, schedule.getDurationNanos());
    scheduleRequest(-schedule.getWarmUpNanos());
  }

  int getProducer() {
    return producer;
  }

  boolean hasRequest() {
    return sequence < endSequence;
  }

  /** Returns the first sequence number of the next request. */
  long getSequence() {
    return sequence;
  }

  long getDueNanos() {
    return dueNanos;
  }

  /** Returns the event count of the next request, which must be due at {@code nowNanos}. */
  int takeRequest(long nowNanos) {
    long fullSequence = getFullSequence();
    long dueSequence =
        nowNanos >= schedule.getSendNanos(producer, fullSequence - 1)
            ? fullSequence
            : schedule.countEventsBefore(producer, nowNanos + 1);
    int eventCount = (int) (dueSequence - sequence);
    sequence = dueSequence;
    scheduleRequest(nowNanos);
    return eventCount;
  }

  private long getFullSequence() {
    return Math.min(sequence + requestEvents, endSequence);
  }

  private void scheduleRequest(long previousNanos) {
    if (hasRequest()) {
      dueNanos =
          Math.min(
              schedule.getSendNanos(producer, getFullSequence() - 1),
              Math.max(schedule.getSendNanos(producer, sequence), previousNanos + intervalNanos));
    }
  }
}
