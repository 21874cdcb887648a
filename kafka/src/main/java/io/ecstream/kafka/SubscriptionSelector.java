package io.ecstream.kafka;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Selects the subscription of an export. Without a name in the options, that is "export:TOPIC",
 * which no other consumer reads by default.
 *
 * @param adminConfig is called only to create that subscription
 */
record SubscriptionSelector(
    ExportOptions options, Supplier<ClientConfig> adminConfig, ConnectorListener listener) {
  private static final String DEFAULT_NAME = "default";

  /**
   * Returns the name under which Kafka stores the position and fences earlier exports. Releases up
   * to 0.3.0 used "default" without a name in the options, so their position is found.
   */
  String getPositionName() {
    String name = options.subscription();
    return name == null ? DEFAULT_NAME : name;
  }

  /** Returns the subscription that a running export reads, if it exists. */
  Optional<Subscription> findSubscription(ListSubscriptionsResponse listing) {
    String name = options.subscription();
    return (name == null ? Stream.of(getOwnName(), DEFAULT_NAME) : Stream.of(name))
        .flatMap(
            candidate ->
                listing.getSubscriptionsList().stream()
                    .filter(subscription -> subscription.getName().equals(candidate)))
        .findFirst();
  }

  String selectSubscription(ListSubscriptionsResponse listing, boolean hasPosition)
      throws InterruptedException {
    String name = options.subscription();
    if (name != null) {
      return name;
    }
    String ownName = getOwnName();
    List<String> names =
        listing.getSubscriptionsList().stream().map(Subscription::getName).toList();
    if (names.contains(ownName)) {
      return ownName;
    }
    // Nothing else may read "default", and it would fill the backlog if the export left it.
    if (hasPosition && names.contains(DEFAULT_NAME)) {
      listener.onWarning(
          "the export continues to read subscription 'default', which 'ecstream consume' also advances; to separate them, run 'ecstream subscription create %s', restart the export, and delete 'default' unless something else reads it"
              .formatted(ownName));
      return DEFAULT_NAME;
    }
    long firstOffset = createSubscription(ownName);
    listener.onWarning(
        "created subscription '%s' at offset %d, the first retained result%s"
            .formatted(
                ownName,
                firstOffset,
                names.contains(DEFAULT_NAME)
                    ? "; if nothing reads subscription 'default', run 'ecstream subscription delete default', or it fills the backlog"
                    : ""));
    return ownName;
  }

  /** Throws IllegalArgumentException if {@code subscription} has results that the options omit. */
  void checkFilter(Subscription subscription) {
    if (options.isUnlabelledOnly() && !subscription.getFilter().getUnlabelledOnly()) {
      throw new IllegalArgumentException(
          "--unlabelled-only: subscription '%s' has the results of labelled events, and its filter cannot change; run 'ecstream subscription create --unlabelled-only NAME', export with --subscription NAME, the first time with --reconcile, and delete '%s'"
              .formatted(subscription.getName(), subscription.getName()));
    }
  }

  private String getOwnName() {
    return "export:" + options.topic();
  }

  private long createSubscription(String name) throws InterruptedException {
    try (AdminClient admin = new AdminClient(adminConfig.get())) {
      CreateSubscriptionRequest.Builder request =
          CreateSubscriptionRequest.newBuilder().setName(name);
      if (options.isUnlabelledOnly()) {
        request.getFilterBuilder().setUnlabelledOnly(true);
      }
      return admin.createSubscription(request.build()).getPosition();
    } catch (ClientException e) {
      throw new IllegalArgumentException(
          "cannot create the export's subscription; run 'ecstream subscription create %s%s' with the admin certificate"
              .formatted(options.isUnlabelledOnly() ? "--unlabelled-only " : "", name),
          e);
    }
  }
}
