package io.ecstream.kafka.export;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds and creates the subscription that the options of an export name.
 *
 * @param adminConfig is called only to create the subscription
 */
record ExportSubscription(
    ExportOptions options, AdminClient client, Supplier<ClientConfig> adminConfig) {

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
    if (options.isUnlabelledOnly() && !subscription.getFilter().getUnlabelledOnly()) {
      throw new IllegalArgumentException(
          "--unlabelled-only: subscription '%s' has the results of labelled events, and its filter cannot change; run 'ecstream subscription create --unlabelled-only NAME', export with --subscription NAME, the first time with --reconcile, and delete '%1$s'"
              .formatted(name));
    }
    return subscription;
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
