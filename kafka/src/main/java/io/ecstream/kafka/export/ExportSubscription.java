package io.ecstream.kafka.export;

import static io.ecstream.kafka.export.ExportPosition.SHARD_COUNT;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.SubscriptionPart;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds, creates and divides the subscription that the options of an export name. It gets its
 * shards when a second process joins, so the subscription of a sole export needs none.
 *
 * @param adminConfig is called only to create the subscription
 */
record ExportSubscription(
    ExportOptions options, AdminClient client, Supplier<ClientConfig> adminConfig) {
  private static final Duration POSITION_POLL_INTERVAL = Duration.ofMillis(100);

  Optional<Subscription> findSubscription(ListSubscriptionsResponse listing) {
    return findByName(listing, options.subscription());
  }

  /** Throws IllegalArgumentException unless the export can read the subscription. */
  Subscription getValidSubscription(ListSubscriptionsResponse listing) {
    String name = options.subscription();
    Subscription subscription =
        findSubscription(listing)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "subscription '%s' does not exist; correct --subscription, or run 'ecstream subscription create %1$s' with the options that it had"
                            .formatted(name)));
    if (subscription.getIsExpired()) {
      throw new IllegalArgumentException(
          "subscription '%s' has expired at offset %d, because it exceeded its --max-lag; to continue without the released results, delete it, create it again, and run the export once with --reconcile"
              .formatted(name, subscription.getPosition()));
    }
    if (subscription.getShardsCount() != 0 && subscription.getShardsCount() != SHARD_COUNT) {
      throw new IllegalArgumentException(
          "subscription '%s' has %d shards, but an export needs %d or none; run 'ecstream subscription create NAME', and pass --subscription NAME"
              .formatted(name, subscription.getShardsCount(), SHARD_COUNT));
    }
    if (options.isUnlabelledOnly() && !subscription.getFilter().getUnlabelledOnly()) {
      throw new IllegalArgumentException(
          "--unlabelled-only: subscription '%s' has the results of labelled events, and its filter cannot change; run 'ecstream subscription create --unlabelled-only NAME', export with --subscription NAME, the first time with --reconcile, and delete '%1$s'"
              .formatted(name));
    }
    return subscription;
  }

  /** Returns every result of {@code subscription}, for a subscriber that fences no writer's. */
  static SubscriptionPart selectForInspection(Subscription subscription) {
    return new SubscriptionPart(
        subscription.getName(),
        Assignment.ALL.listShards(subscription.getShardsCount()).boxed().toList(),
        0);
  }

  /** Returns the results of {@code share}, and fences their previous subscribers. */
  SubscriptionPart openShards(Subscription subscription, Assignment share)
      throws InterruptedException {
    String name = subscription.getName();
    if (subscription.getShardsCount() == 0) {
      if (share.equals(Assignment.ALL)) {
        return new SubscriptionPart(name);
      }
      client.divideSubscription(name, SHARD_COUNT);
    }
    return client.openShards(name, share.listShards(SHARD_COUNT).boxed().toList());
  }

  boolean hasShards() throws InterruptedException {
    return findSubscription(client.listSubscriptions())
        .filter(subscription -> subscription.getShardsCount() > 0)
        .isPresent();
  }

  /** Returns once every process has committed its results below {@code endOffset}. */
  void waitForPosition(long endOffset) throws InterruptedException {
    while (getValidSubscription(client.listSubscriptions()).getPosition() < endOffset) {
      Thread.sleep(POSITION_POLL_INTERVAL);
    }
  }

  /** Creates the subscription if it is "export:TOPIC" and does not exist. */
  void createOwnSubscription(ConnectorListener listener) throws InterruptedException {
    ListSubscriptionsResponse listing = client.listSubscriptions();
    if (!options.hasOwnSubscription() || findSubscription(listing).isPresent()) {
      return;
    }
    listener.onWarning(
        "created subscription '%s' at offset %d, the first retained result%s"
            .formatted(
                options.subscription(),
                createSubscription().getPosition(),
                findByName(listing, "default").isPresent()
                    ? "; subscription 'default' fills the backlog unless something reads it, such as the export for audits, or you run 'ecstream subscription delete default'"
                    : ""));
  }

  private Subscription createSubscription() throws InterruptedException {
    try (AdminClient admin = new AdminClient(adminConfig.get())) {
      CreateSubscriptionRequest.Builder request =
          CreateSubscriptionRequest.newBuilder().setName(options.subscription());
      if (options.isUnlabelledOnly()) {
        request.getFilterBuilder().setUnlabelledOnly(true);
      }
      return admin.createSubscription(request.build());
    } catch (ClientException e) {
      throw new IllegalArgumentException(
          "cannot create the export's subscription; run 'ecstream subscription create %s%s' with the admin certificate"
              .formatted(
                  options.isUnlabelledOnly() ? "--unlabelled-only " : "", options.subscription()),
          e);
    }
  }

  private static Optional<Subscription> findByName(ListSubscriptionsResponse listing, String name) {
    return listing.getSubscriptionsList().stream()
        .filter(subscription -> subscription.getName().equals(name))
        .findAny();
  }
}
