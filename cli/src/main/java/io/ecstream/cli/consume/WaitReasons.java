package io.ecstream.cli.consume;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Subscriber;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds out why {@code consume} writes no result. Thread-safe. */
final class WaitReasons {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  private final ClientConfig config;
  private volatile @Nullable Subscriber subscriber;
  private volatile long nextOffset = -1;
  private volatile boolean isWriting;

  /** The {@code nextOffset} of the previous query, if its event was committed by then. */
  private volatile long awaitedOffset = -1;

  WaitReasons(ClientConfig config) {
    this.config = config.withTimeout(QUERY_TIMEOUT);
  }

  void setSubscriber(Subscriber subscriber) {
    this.subscriber = subscriber;
  }

  /** The subscriber has returned every result below {@code offset}. */
  void setNextOffset(long offset) {
    nextOffset = offset;
  }

  /** While {@code isWriting}, the output has not accepted some rows. */
  void setWriting(boolean isWriting) {
    this.isWriting = isWriting;
  }

  /** Returns the reason, or the empty string if it is not known yet. May query the cluster. */
  String findReason() {
    if (isWriting) {
      return "waiting for the output: its reader or its disk is not taking the rows";
    }
    ListSubscriptionsResponse listing;
    AdminClient admin;
    try {
      admin = new AdminClient(config);
    } catch (ClientException e) {
      return "waiting for valid TLS files: " + e.getMessage();
    }
    try (admin) {
      listing = admin.listSubscriptions();
    } catch (ClientException e) {
      return "waiting for the cluster: no sink answers, or the controllers have no quorum; run 'ecstream cluster status'";
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return "";
    }
    long offset = nextOffset;
    boolean isOverdue = offset == awaitedOffset;
    awaitedOffset = offset < listing.getNextOffset() ? offset : -1;
    if (offset < 0) {
      return "";
    }
    List<String> unreachableSinks =
        subscriber == null ? List.of() : subscriber.listUnreachableSinks();
    if (isOverdue && !unreachableSinks.isEmpty()) {
      return "waiting for a sink pair: none of %s answers, and each pair has its own results; run 'ecstream cluster status'"
          .formatted(String.join(", ", unreachableSinks));
    }
    if (isOverdue) {
      return "waiting for scoring: the event at offset %d is acknowledged, but has no result yet; the dashboard names the cause"
          .formatted(offset);
    }
    return offset < listing.getNextOffset()
        ? ""
        : String.format(
            Locale.ROOT,
            "waiting for events: the cluster has %,d, and none is left for this subscription",
            listing.getNextOffset());
  }
}
