package io.ecstream.bench.chaos;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.OffsetReleasedException;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.history.ResultHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Retains results through a fault with a second subscription, and then reads them from each sink
 * alone, to compare them with what the main subscriber received.
 */
final class SinkAudit {
  private static final String SUBSCRIPTION = "audit";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final ClientConfig clientConfig;
  private final AdminClient admin;
  private final Clients clients;
  private final Violations violations;
  private long position = -1;
  private long comparedCount;

  SinkAudit(ClientConfig clientConfig, AdminClient admin, Clients clients, Violations violations) {
    this.clientConfig = clientConfig;
    this.admin = admin;
    this.clients = clients;
    this.violations = violations;
  }

  /** Retains the results from now on, unless they are retained already. */
  void retainResults() throws InterruptedException {
    if (position < 0) {
      position = admin.createSubscription(SUBSCRIPTION, true).getPosition();
    }
  }

  /** Opens a subscriber of the retained results. */
  Subscriber openSubscriber() throws InterruptedException {
    retainResults();
    return Subscriber.open(clientConfig, SUBSCRIPTION);
  }

  /** Compares and releases the retained results, if any. Both sinks must be running. */
  void compareAndRelease() throws ExecutionException, InterruptedException {
    if (position < 0) {
      return;
    }
    long endOffset = admin.listSubscriptions().getNextOffset();
    RecordingSubscriber reference = clients.getSubscriber();
    Liveness.waitUntil(
        Invariant.OUTPUT_RESUMES,
        () -> "the subscriber has not reached offset " + endOffset,
        () -> reference.getHistory().getNextOffset() >= endOffset);
    List<String> addresses = clientConfig.sinkAddresses();
    for (int index = 0; index < addresses.size(); index++) {
      try (Subscriber subscriber = openAtCommittedPosition(addresses.get(index))) {
        compareResults(subscriber, addresses.get(index), endOffset);
        if (index == addresses.size() - 1) {
          subscriber.commit(endOffset);
          position = endOffset;
        }
      }
    }
    openAtCommittedPosition(addresses.getFirst()).close();
    admin.deleteSubscription(SUBSCRIPTION);
    position = -1;
  }

  /** Like {@link #compareAndRelease}, but then retains the later results. */
  void compareAndRetainAgain() throws ExecutionException, InterruptedException {
    if (position >= 0) {
      compareAndRelease();
      retainResults();
    }
  }

  /** Checks that every sink refuses to serve offset 0 once it is released. */
  void checkReleasedOffset() throws InterruptedException {
    if (admin.listSubscriptions().getRetainedOffset() == 0) {
      violations.addViolation(Invariant.BACKLOG_IS_BOUNDED, "no consumed result was released");
      return;
    }
    for (String address : clientConfig.sinkAddresses()) {
      try (Subscriber _ = Subscriber.open(selectSink(address), Clients.SUBSCRIPTION, 0)) {
        violations.addViolation(
            Invariant.RETENTION_FOLLOWS_POSITIONS,
            "sink " + address + " accepts released offset 0");
      } catch (OffsetReleasedException expected) {
        // This is the explicit error that a reader below the retained offset must get.
      }
    }
  }

  long getComparedCount() {
    return comparedCount;
  }

  private Subscriber openAtCommittedPosition(String address) throws InterruptedException {
    Subscriber subscriber = Subscriber.open(selectSink(address), SUBSCRIPTION);
    if (subscriber.getNextOffset() != position) {
      violations.addViolation(
          Invariant.RETENTION_FOLLOWS_POSITIONS,
          "sink %s resumes at offset %d, but the committed position is %d"
              .formatted(address, subscriber.getNextOffset(), position));
    }
    return subscriber;
  }

  private void compareResults(Subscriber subscriber, String address, long endOffset)
      throws ExecutionException, InterruptedException {
    ResultHistory history = clients.getSubscriber().getHistory();
    Liveness.waitUntil(
        Invariant.SINKS_SERVE_SAME_BYTES,
        () ->
            "sink %s has not served retained offset %d"
                .formatted(address, subscriber.getNextOffset()),
        () -> {
          for (ResultColumns batch : subscriber.poll(POLL_TIMEOUT)) {
            if (batch.getFirstOffset() >= endOffset) {
              break;
            }
            comparedCount += batch.getRowCount();
            if (!history.containsBatch(batch.getMessage())) {
              violations.addViolation(
                  Invariant.SINKS_SERVE_SAME_BYTES,
                  "sink %s serves other bytes at offset %d than the subscriber received"
                      .formatted(address, batch.getFirstOffset()));
            }
          }
          return subscriber.getNextOffset() >= endOffset;
        });
  }

  private ClientConfig selectSink(String address) {
    return new ClientConfig(
        clientConfig.sourceAddresses(),
        List.of(address),
        clientConfig.tls(),
        clientConfig.timeout(),
        clientConfig.clusterId());
  }
}
