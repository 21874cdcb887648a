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
import org.apache.kafka.clients.admin.Admin;

/**
 * Selects the subscription of an export. Without a name in the options, that is "export:TOPIC",
 * which no other consumer reads by default.
 *
 * @param adminConfig is called only to create that subscription
 */
record SubscriptionSelector(
    ExportOptions options,
    String clusterId,
    Supplier<ClientConfig> adminConfig,
    ConnectorListener listener) {
  private static final String DEFAULT_NAME = "default";

  /**
   * Returns the name under which Kafka stores a new position and fences earlier exports. For
   * "export:TOPIC" that is "default", under which releases up to 0.3.0 stored theirs.
   */
  PositionTopic getDefaultPositionTopic() {
    String name = options.subscription();
    return new PositionTopic(
        options.topic(), name == null || name.equals(getOwnName()) ? DEFAULT_NAME : name);
  }

  /**
   * Like {@link #getDefaultPositionTopic}, unless the position of "export:TOPIC" has that name
   * itself. Earlier releases used it if the options named that subscription.
   */
  PositionTopic selectPositionTopic(
      KafkaClients kafka, Admin admin, ListSubscriptionsResponse listing) {
    PositionTopic defaultTopic = getDefaultPositionTopic();
    boolean hasOption = options.subscription() != null;
    if (hasOption && !getOwnName().equals(options.subscription())) {
      return defaultTopic;
    }
    PositionTopic namedTopic = new PositionTopic(options.topic(), getOwnName());
    boolean hasOwnSubscription = listNames(listing).contains(getOwnName());
    try (PositionReader reader = new PositionReader(kafka, admin, defaultTopic)) {
      return reader
          .findLastWritten(
              List.of(defaultTopic, namedTopic),
              (topic, record) -> {
                PositionOwner owner = record.owner();
                return owner == null
                    ? !hasOption || topic.equals(namedTopic)
                    : owner.clusterId().equals(clusterId)
                        && (!hasOwnSubscription || owner.subscription().equals(getOwnName()));
              })
          .orElse(defaultTopic);
    }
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

  /**
   * Throws IllegalArgumentException if {@code position} belongs to another cluster, unless the
   * export reconciles, or to a subscription "export:TOPIC" that does not exist.
   *
   * @param hasEarlierHeartbeat a release after 0.3.0 has run this export on this cluster before
   */
  String selectSubscription(
      ListSubscriptionsResponse listing, ExportPosition position, boolean hasEarlierHeartbeat)
      throws InterruptedException {
    Optional<String> otherClusterId = position.findOtherClusterId(clusterId);
    if (otherClusterId.isPresent() && !options.reconciles()) {
      throw new IllegalArgumentException(
          "the position of topic '%s' belongs to cluster %s, and --config has cluster %s; to continue with this cluster, run the export once with --reconcile"
              .formatted(options.topic(), otherClusterId.get(), clusterId));
    }
    String name = options.subscription();
    if (name == null) {
      name =
          selectWithoutOption(
              listNames(listing),
              otherClusterId.isPresent() ? new ExportPosition() : position,
              hasEarlierHeartbeat);
    }
    return name;
  }

  /**
   * Throws IllegalArgumentException if {@code position} is not that of subscription {@code name}.
   * Without a reconciliation, only a position of "default" may move, to "export:TOPIC".
   */
  void checkOwners(String name, ExportPosition position) {
    if (options.reconciles()) {
      return;
    }
    for (PositionOwner owner : position.listOwners()) {
      if (!owner.subscription().equals(name) && !name.equals(getOwnName())) {
        throw new IllegalArgumentException(
            "the position of topic '%s' belongs to subscription '%s'; to continue with '%s', run the export once with --reconcile"
                .formatted(options.topic(), owner.subscription(), name));
      }
    }
  }

  private String selectWithoutOption(
      List<String> names, ExportPosition position, boolean hasEarlierHeartbeat)
      throws InterruptedException {
    String ownName = getOwnName();
    if (names.contains(ownName)) {
      return ownName;
    }
    List<PositionOwner> owners = position.listOwners();
    if (owners.stream().anyMatch(owner -> owner.subscription().equals(ownName))) {
      throw new IllegalArgumentException(
          "the position of topic '%s' belongs to subscription '%s', which does not exist; to continue, run 'ecstream subscription create %2$s' with the options that it had"
              .formatted(options.topic(), ownName));
    }
    // Nothing else may read "default", and it would fill the backlog if the export left it.
    if (!position.isEmpty() && names.contains(DEFAULT_NAME)) {
      if (owners.isEmpty() && hasEarlierHeartbeat) {
        throw new IllegalArgumentException(
            "subscription '%s' does not exist, and the position of topic '%s' does not name its subscription; if the export has read 'default', run it once with --subscription default, and else run 'ecstream subscription create %1$s'"
                .formatted(ownName, options.topic()));
      }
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

  private static List<String> listNames(ListSubscriptionsResponse listing) {
    return listing.getSubscriptionsList().stream().map(Subscription::getName).toList();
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
