package io.ecstream.cli.consume;

import io.ecstream.cli.ControlCharacters;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriptionPart;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.Subscription;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code consume} on one subscription, and on no later one of its name. Only the first
 * call can time out: once the cluster has answered, a timeout means an outage and not a wrong
 * address. With a shard, each {@link Subscription} has the position and the lag of that shard.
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
  private final @Nullable Integer shardIndex;
  private final Subscription initialSubscription;

  /** Null until the first subscriber needs it, which is after the output has been locked. */
  private @Nullable SubscriptionPart part;

  SubscriptionClient(ClientConfig config, String name, @Nullable Integer shardIndex)
      throws InterruptedException {
    this.config = config;
    this.shardIndex = shardIndex;
    this.initialSubscription = selectShard(fetchByName(config, name), shardIndex);
  }

  /** Returns the subscription as it was at the start of the command. */
  Subscription getInitialSubscription() {
    return initialSubscription;
  }

  OutputOwner getOwner() {
    return new OutputOwner(
        config.clusterId(),
        initialSubscription.getName(),
        initialSubscription.getCreationToken(),
        shardIndex);
  }

  /** Returns 0 unless this client has opened a shard. */
  long getReaderToken() {
    return part == null ? 0 : part.readerToken();
  }

  /** Opens the subscription at its current position, for an output without earlier rows. */
  Reader openReader() throws InterruptedException {
    return retryAfterTimeouts(
        () -> {
          Subscription subscription = fetchAfterFencing();
          return new Reader(openSubscriber(subscription.getPosition(), ""), subscription);
        });
  }

  /** Opens it only if the committed rows of {@code state}'s output are of the cluster's history. */
  Reader openReader(OutputState state) throws InterruptedException {
    return retryAfterTimeouts(
        () -> {
          Subscription subscription = fetchAfterFencing();
          verifyHistory(state, ResultFile.getCommittedOffset(subscription), subscription);
          return new Reader(
              openSubscriber(subscription.getPosition(), state.getHistoryToken()), subscription);
        });
  }

  /**
   * Commits {@code --first-offset}. It may skip only the results that {@code state} has recorded as
   * written, and only if no restore has replaced them. Returns the subscription's last commit.
   */
  long commitFirstOffset(long offset, OutputState state) throws InterruptedException {
    Subscription subscription = retryAfterTimeouts(this::fetchAfterFencing);
    long position = subscription.getPosition();
    long lastCommit = ResultFile.getCommittedOffset(subscription);
    long minOffset = retryAfterTimeouts(() -> findSharedOffset(state, lastCommit));
    long resultCount = position + subscription.getLag();
    long writtenOffset = state.isAfterPowerLoss() ? resultCount : state.getNextOffset();
    long maxOffset = Math.clamp(writtenOffset, position, resultCount);
    if (offset < minOffset || offset > maxOffset) {
      throw new IllegalArgumentException(
          "--first-offset must be %1$d to %2$d, found %3$d: subscription '%4$s' has committed the results below offset %5$d, and this output has received none of its results from offset %2$d on"
              .formatted(minOffset, maxOffset, offset, subscription.getName(), lastCommit));
    }
    return retryAfterTimeouts(
        () -> {
          verifyHistory(state, offset, subscription);
          if (offset <= position) {
            return lastCommit;
          }
          String token = state.getHistoryToken();
          try (Subscriber subscriber =
              verifySubscription(Subscriber.open(config, getPart(), offset, token))) {
            subscriber.commit(offset);
            return offset;
          }
        });
  }

  /** Throws unless the output's rows below {@code offset} are of the cluster's history. */
  private void verifyHistory(OutputState state, long offset, Subscription subscription)
      throws InterruptedException {
    long sharedOffset = findSharedOffset(state, offset);
    if (sharedOffset == offset) {
      state.getHistory().removeDiscardedTokens(offset, this::isTokenValid);
      return;
    }
    long lastCommit = ResultFile.getCommittedOffset(subscription);
    if (sharedOffset < lastCommit && state.getHistory().isUnverifiableFrom(sharedOffset)) {
      throw new IllegalArgumentException(
          "%1$s has no history token that verifies its rows from offset %2$d on, as after the cluster was restored from a backup. Keep the rows below offset %3$d, which subscription '%4$s' has committed and cannot deliver again; they are of the cluster's history unless another backup was restored before this one. Remove only the rows from offset %3$d on, %5$sand pass --first-offset %2$d to continue at offset %3$d without that verification"
              .formatted(
                  state.paths.getOutput(),
                  sharedOffset,
                  lastCommit,
                  subscription.getName(),
                  state.paths.isInDirectory() ? "" : "move this file away, "));
    }
    throw new IllegalArgumentException(
        "%1$s and the cluster have the same history only below offset %2$d, as after the cluster was restored from a backup.%3$s Discard the rows from offset %4$d on from your files, %5$sand pass --first-offset %4$d"
            .formatted(
                state.paths.getOutput(),
                sharedOffset,
                sharedOffset < lastCommit
                    ? " Subscription '%s' has committed the results below offset %d, so it cannot deliver those in between."
                        .formatted(subscription.getName(), lastCommit)
                    : "",
                Math.min(sharedOffset, lastCommit),
                state.paths.isInDirectory() ? "" : "move this one away, "));
  }

  private long findSharedOffset(OutputState state, long offset) throws InterruptedException {
    return state.getHistory().findSharedOffset(offset, this::isTokenValid);
  }

  private boolean isTokenValid(String historyToken) throws InterruptedException {
    try {
      Subscriber.open(config, getPart(), fetchSubscription().getPosition(), historyToken).close();
      return true;
    } catch (ClientException e) {
      if (!String.valueOf(e.getMessage()).contains("that history_token names")) {
        throw e;
      }
      return false;
    }
  }

  /** The cluster can advance {@code position} meanwhile, but only past results of other streams. */
  private Subscriber openSubscriber(long position, String historyToken)
      throws InterruptedException {
    return verifySubscription(
        historyToken.isEmpty()
            ? Subscriber.seekToOffset(config, getPart(), position)
            : Subscriber.open(config, getPart(), position, historyToken));
  }

  /** A subscriber opens any subscription of its name, and is bound to that one only afterwards. */
  private Subscriber verifySubscription(Subscriber subscriber) throws InterruptedException {
    try {
      fetchSubscription();
      return subscriber;
    } catch (RuntimeException | InterruptedException e) {
      subscriber.close();
      throw e;
    }
  }

  private SubscriptionPart getPart() {
    return Objects.requireNonNull(part);
  }

  /** The previous reader of a shard cannot change the returned position. */
  private Subscription fetchAfterFencing() throws InterruptedException {
    String name = initialSubscription.getName();
    if (shardIndex == null) {
      part = new SubscriptionPart(name);
    } else if (part == null) {
      fetchSubscription(); // Spares the reader of a later subscription of this name.
      try (AdminClient admin = new AdminClient(config)) {
        part = admin.openShards(name, List.of(shardIndex));
      }
    }
    return fetchSubscription();
  }

  private Subscription fetchSubscription() throws InterruptedException {
    Subscription subscription = fetchByName(config, initialSubscription.getName());
    if (subscription.getCreationToken() != initialSubscription.getCreationToken()) {
      throw new IllegalArgumentException(
          "subscription '%s' was deleted and created again, so its position may not follow the written rows; run the command again to read the new one"
              .formatted(subscription.getName()));
    }
    return selectShard(subscription, shardIndex);
  }

  static Subscription selectShard(Subscription subscription, @Nullable Integer shardIndex) {
    int shardCount = subscription.getShardsCount();
    if (shardIndex == null ? shardCount > 0 : shardIndex < 0 || shardIndex >= shardCount) {
      throw new IllegalArgumentException(
          shardCount == 0
              ? "subscription '%s' has no shards; omit --shard, or run 'ecstream subscription divide'"
                  .formatted(subscription.getName())
              : "subscription '%s' has %d shards; pass --shard with an index from 0 to %d"
                  .formatted(subscription.getName(), shardCount, shardCount - 1));
    }
    if (shardIndex == null) {
      return subscription;
    }
    Shard shard = subscription.getShards(shardIndex);
    return subscription.toBuilder()
        .setPosition(shard.getPosition())
        .setLag(shard.getLag())
        .setSkippedCount(shard.getSkippedCount())
        .build();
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
