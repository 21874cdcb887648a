package io.ecstream.cli.kafka;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes the events 0, 1, ... to the partitions of a test's input topic in turn, until closed. */
final class EventLoad implements AutoCloseable {
  private final AtomicLong recordCount = new AtomicLong();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  @SuppressWarnings("FutureReturnValueIgnored") // A lost record fails the test's assertions.
  EventLoad(KafkaFixture fixture) {
    executor.scheduleWithFixedDelay(
        () -> {
          long id = recordCount.getAndIncrement();
          KafkaFixture.producer.send(fixture.createRecord((int) (id % 3), id));
        },
        0,
        500,
        TimeUnit.MICROSECONDS);
  }

  long getRecordCount() {
    return recordCount.get();
  }

  @Override
  public void close() {
    executor.close();
    KafkaFixture.producer.flush();
  }
}
