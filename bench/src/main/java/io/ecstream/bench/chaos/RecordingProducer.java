package io.ecstream.bench.chaos;

import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.client.ClientException;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerStatus;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One producer instance and the history of its requests. Its events are numbered from 0 under its
 * own index, also if it continues the producer id of another instance.
 */
final class RecordingProducer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingProducer.class);

  private final int index;
  private final Producer producer;
  private final RunClock clock;
  private final long openingSequence;
  private final Timeline acknowledgements;
  private final List<Request> requests = new ArrayList<>();
  private volatile long sentCount;
  private volatile long acknowledgedCount;
  private volatile long fencedCount = -1;

  RecordingProducer(int index, Producer producer, RunClock clock) {
    this.index = index;
    this.producer = producer;
    this.clock = clock;
    openingSequence = producer.getCommittedSequence();
    acknowledgements = new Timeline(clock.getNanos());
  }

  /** Sends the next events; one thread calls it. */
  void sendRequest(EventColumns events) throws InterruptedException {
    long firstSequence = sentCount;
    long endSequence = firstSequence + Columns.countEvents(events);
    long sendNanos = clock.getNanos();
    try {
      var _ =
          producer
              .send(events)
              .thenRun(
                  () ->
                      recordAcknowledgement(
                          new Request(
                              index, firstSequence, endSequence, sendNanos, clock.getNanos())));
      sentCount = endSequence;
    } catch (ProducerFencedException e) {
      fencedCount = e.getCommittedSequence() - openingSequence;
    }
  }

  int getIndex() {
    return index;
  }

  /** Returns the number of events that earlier instances had committed under this id. */
  long getOpeningSequence() {
    return openingSequence;
  }

  long getSentCount() {
    return sentCount;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  boolean isFenced() {
    return fencedCount >= 0;
  }

  /** Returns how many events can be committed: exactly as many as the fencing reported, if any. */
  long getMaxCommittedCount() {
    return isFenced() ? fencedCount : sentCount;
  }

  /** Returns how many events the client has reported as committed. */
  long getMinCommittedCount() {
    return Math.max(acknowledgedCount, fencedCount);
  }

  ProducerStatus getStatus() {
    return producer.getStatus();
  }

  Timeline getAcknowledgements() {
    return acknowledgements;
  }

  synchronized List<Request> getRequests() {
    return List.copyOf(requests);
  }

  /** Unacknowledged events remain in the history, as events of unknown outcome. */
  @Override
  public void close() {
    try {
      producer.close(Duration.ZERO);
    } catch (ClientException e) {
      LOGGER.warn("Producer {}: {}", index, e.getMessage());
    }
  }

  private synchronized void recordAcknowledgement(Request request) {
    requests.add(request);
    acknowledgements.recordArrival(request.acknowledgementNanos(), request.sendNanos());
    acknowledgedCount = Math.max(acknowledgedCount, request.endSequence());
  }
}
