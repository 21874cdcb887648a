package io.ecstream.cli.consume;

import io.ecstream.cli.ControlCharacters;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Subscriber;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.Subscription;
import java.util.List;

/**
 * The calls of {@code consume} on one subscription, and on no later one of its name. Only the first
 * call can time out: once the cluster has answered, a timeout means an outage and not a wrong
 * address.
 */
final class SubscriptionClient {
  /** {@code subscriber} starts at the position of {@code subscription}. */
  record Reader(Subscriber subscriber, Subscription subscription) implements AutoCloseable {
    @Override
    public void close() {
      subscriber.close();
    }
  }

  private interface ClusterCall<T> {
    T callCluster() throws InterruptedException;
  }

  private final ClientConfig config;
  private final Subscription initialSubscription;

  SubscriptionClient(ClientConfig config, String name) throws InterruptedException {
    this.config = config;
    this.initialSubscription = fetchByName(config, name);
  }

  /** Returns the subscription as it was at the start of the command. */
  Subscription getInitialSubscription() {
    return initialSubscription;
  }

  OutputOwner getOwner() {
    return new OutputOwner(config.clusterId(), initialSubscription);
  }

  /** Opens the subscription at its current position. */
  Reader openReader() throws InterruptedException {
    return retryAfterTimeouts(
        () -> {
          Subscription subscription = fetchSubscription();
          return new Reader(openSubscriber(subscription.getPosition(), ""), subscription);
        });
  }

  /**
   * Commits {@code --first-offset}. It may skip only the results that {@code state} has recorded as
   * written, and only if no restore has replaced them. Returns the subscription's last commit.
   */
  long commitFirstOffset(long offset, OutputState state) throws InterruptedException {
    Subscription subscription = retryAfterTimeouts(this::fetchSubscription);
    long position = subscription.getPosition();
    long minOffset = ResultFile.getCommittedOffset(subscription);
    long resultCount = position + subscription.getLag();
    long writtenOffset = state.isAfterPowerLoss() ? resultCount : state.getNextOffset();
    long maxOffset = Math.clamp(writtenOffset, position, resultCount);
    if (offset < minOffset || offset > maxOffset) {
      throw new IllegalArgumentException(
          "--first-offset must be %1$d to %2$d, found %3$d: subscription '%4$s' has committed the results below offset %1$d, and this output has received none of its results from offset %2$d on"
              .formatted(minOffset, maxOffset, offset, subscription.getName()));
    }
    if (offset <= position) {
      return minOffset;
    }
    return retryAfterTimeouts(
        () -> {
          try (Subscriber subscriber = openSubscriber(offset, state.getHistoryToken())) {
            subscriber.commit(offset);
            return offset;
          }
        });
  }

  /** A subscriber opens any subscription of its name, and is bound to that one only afterwards. */
  private Subscriber openSubscriber(long firstOffset, String historyToken)
      throws InterruptedException {
    Subscriber subscriber =
        Subscriber.open(config, initialSubscription.getName(), firstOffset, historyToken);
    try {
      fetchSubscription();
      return subscriber;
    } catch (RuntimeException | InterruptedException e) {
      subscriber.close();
      throw e;
    }
  }

  private Subscription fetchSubscription() throws InterruptedException {
    Subscription subscription = fetchByName(config, initialSubscription.getName());
    if (subscription.getCreationToken() != initialSubscription.getCreationToken()) {
      throw new IllegalArgumentException(
          "subscription '%s' was deleted and created again, so its position may not follow the written rows; run the command again to read the new one"
              .formatted(subscription.getName()));
    }
    return subscription;
  }

  private static Subscription fetchByName(ClientConfig config, String name)
      throws InterruptedException {
    try (AdminClient admin = new AdminClient(config)) {
      List<Subscription> subscriptions = admin.listSubscriptions().getSubscriptionsList();
      return subscriptions.stream()
          .filter(subscription -> subscription.getName().equals(name))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "subscription '%s' does not exist%s; pass one of %s with --subscription, or run 'ecstream subscription create'"
                          .formatted(
                              name,
                              config.tls() == null ? "" : ", or the certificate does not permit it",
                              subscriptions.stream()
                                  .map(Subscription::getName)
                                  .map(ControlCharacters::escapeText)
                                  .toList())));
    }
  }

  private static <T> T retryAfterTimeouts(ClusterCall<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.callCluster();
      } catch (UnknownOutcomeException _) {
        // WaitReasons reports the outage.
      }
    }
  }
}
