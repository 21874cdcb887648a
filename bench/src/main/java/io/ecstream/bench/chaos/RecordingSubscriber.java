package io.ecstream.bench.chaos;

import io.ecstream.bench.load.CommittingSubscriber;
import io.ecstream.bench.load.ResultTimestamper;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.history.ResultHistory;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import java.util.concurrent.ExecutionException;

/** The main subscriber, which reads, checks and records every result of the run. */
final class RecordingSubscriber implements AutoCloseable {
  private final CommittingSubscriber subscriber;
  private final ResultChecker checker;
  private final SendSchedule schedule;
  private final Timeline timeline;
  private final ResultTimestamper receiver = new ResultTimestamper();
  private final ResultHistory history = new ResultHistory();
  private final TaskGroup tasks = new TaskGroup();

  RecordingSubscriber(
      CommittingSubscriber subscriber,
      ResultChecker checker,
      SendSchedule schedule,
      RunClock clock) {
    this.schedule = schedule;
    this.subscriber = subscriber;
    this.checker = checker;
    timeline = new Timeline(clock.getNanos());
    tasks.startTask("result-receiver", () -> receiver.receiveResults(subscriber, clock));
    tasks.startTask("result-checker", () -> receiver.consumeReceipts(this::recordReceipt));
  }

  /** Throws if the subscriber has failed. */
  ResultHistory getHistory() throws ExecutionException {
    tasks.throwIfFailed();
    return history;
  }

  Timeline getTimeline() {
    return timeline;
  }

  /** Stops reading, and returns the history of what was checked until then. */
  ResultHistory stopReading() {
    tasks.close();
    return history;
  }

  @Override
  public void close() {
    tasks.close();
    subscriber.close();
  }

  /** Some event is always due under the steady load, so the whole of every gap counts. */
  private void recordReceipt(ResultTimestamper.Receipt receipt) {
    checker.checkBatch(receipt.batch());
    timeline.recordArrival(receipt.timeNanos(), Long.MIN_VALUE);
    long[] eventIds = EventIds.readEventIds(receipt.batch());
    recordLatencies(receipt.timeNanos(), eventIds);
    history.addBatch(receipt.batch(), eventIds);
  }

  /** A steady producer's consecutive events count with the latency of the first of them. */
  private void recordLatencies(long receiptNanos, long[] eventIds) {
    int start = 0;
    while (start < eventIds.length) {
      int end = EventIds.findConsecutiveEnd(eventIds, start, eventIds.length);
      int producer = EventIds.getProducer(eventIds[start]);
      if (producer < schedule.getProducerCount()) {
        long sendNanos = schedule.getSendNanos(producer, EventIds.getSequence(eventIds[start]));
        timeline.recordLatency(receiptNanos - sendNanos, end - start);
      }
      start = end;
    }
  }
}
