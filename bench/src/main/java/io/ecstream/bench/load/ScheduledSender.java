package io.ecstream.bench.load;

import io.ecstream.bench.measure.RunClock;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;

/**
 * Generates the events of a {@link RequestSchedule}. A delay here does not move the schedule, so it
 * counts as latency.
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

  /** Sends every event of {@code producer}. */
  public void sendEvents(int producer, RequestConsumer consumer) throws InterruptedException {
    RequestSchedule requests = new RequestSchedule(schedule, producer, requestEvents, sendInterval);
    while (requests.hasRequest()) {
      long sequence = requests.getSequence();
      int eventCount = requests.takeRequest(clock.sleepUntil(requests.getDueNanos()));
      consumer.sendRequest(
          sequence,
          EventGenerator.generateEvents(
              workload, EventIds.createEventId(producer, sequence), eventCount));
    }
  }
}
