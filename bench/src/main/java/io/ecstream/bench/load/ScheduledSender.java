package io.ecstream.bench.load;

import io.ecstream.bench.measure.RunClock;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;

/**
 * Generates events on schedule: a request leaves when it is full, or {@code sendInterval} after the
 * previous one. No event leaves early, and a delay here does not move the schedule, so it counts as
 * latency.
 */
public record ScheduledSender(
    Workload workload,
    SendSchedule schedule,
    RunClock clock,
    int requestEvents,
    Duration sendInterval) {

  /** Takes the requests of one producer, and may block. */
  public interface RequestConsumer {
    void sendRequest(long firstSequence, EventColumns events) throws InterruptedException;
  }

  /** Takes the sequence ranges of one producer's requests, and may block. */
  interface RangeConsumer {
    void sendRange(long firstSequence, int eventCount) throws InterruptedException;
  }

  /** Sends every event of {@code producer}. */
  public void sendEvents(int producer, RequestConsumer consumer) throws InterruptedException {
    sendRanges(
        producer,
        (sequence, eventCount) ->
            consumer.sendRequest(sequence, generateEvents(producer, sequence, eventCount)));
  }

  EventColumns generateEvents(int producer, long firstSequence, int eventCount) {
    return EventGenerator.generateEvents(
        workload, EventIds.createEventId(producer, firstSequence), eventCount);
  }

  void sendRanges(int producer, RangeConsumer consumer) throws InterruptedException {
    long endSequence = schedule.countEventsBefore(producer, schedule.getDurationNanos());
    long nextSendNanos = -schedule.getWarmUpNanos() + sendInterval.toNanos();
    long sequence = 0;
    while (sequence < endSequence) {
      long fullSequence = Math.min(sequence + requestEvents, endSequence);
      long firstDueNanos = schedule.getSendNanos(producer, sequence);
      long fullNanos = schedule.getSendNanos(producer, fullSequence - 1);
      long nowNanos = clock.sleepUntil(Math.min(fullNanos, Math.max(firstDueNanos, nextSendNanos)));
      long dueSequence =
          nowNanos >= fullNanos ? fullSequence : schedule.countEventsBefore(producer, nowNanos + 1);
      consumer.sendRange(sequence, (int) (dueSequence - sequence));
      sequence = dueSequence;
      nextSendNanos = nowNanos + sendInterval.toNanos();
    }
  }
}
