package io.ecstream.kafka.export;

import io.ecstream.config.SubscriptionRequests;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.KafkaFuture;

/**
 * Stops the exports of the other subscriptions that write the same results to a reconciled topic. A
 * run checks its {@link DestinationBinding} after it has initialized its transactional id, so it
 * either finds the mark or is fenced.
 */
final class SubscriptionReplacement {
  private final ExportServices services;
  private final List<Subscription> replacedSubscriptions = new ArrayList<>();

  /** Those that this run has marked, until it starts to write. */
  private final List<Subscription> revertibleSubscriptions = new ArrayList<>();

  SubscriptionReplacement(ExportServices services) {
    this.services = services;
  }

  /** Call it before the reconciliation initializes its transactional id, which can be shared. */
  void replaceOtherSubscriptions() throws InterruptedException {
    ListSubscriptionsResponse listing = services.subscription().client().listSubscriptions();
    ExportSubscription own = services.subscription();
    // The export creates its own subscription later, for every stream.
    StreamFilter filter =
        services.options().hasOwnSubscription() && own.findSubscription(listing).isEmpty()
            ? StreamFilter.getDefaultInstance()
            : own.getValidSubscription(listing).getFilter();
    for (Subscription other : listing.getSubscriptionsList()) {
      if (other.getName().equals(services.options().subscription())
          || !haveCommonStream(filter, other.getFilter())) {
        continue;
      }
      boolean wasReplaced = services.binding().isReplaced(other);
      if (services.binding().markAsReplaced(other)) {
        replacedSubscriptions.add(other);
        if (!wasReplaced) {
          revertibleSubscriptions.add(other);
        }
        fenceWriters(other.getName());
      }
    }
  }

  /** Call it before the first write of the reconciliation. */
  void confirmReplacement() {
    revertibleSubscriptions.clear();
    for (Subscription other : replacedSubscriptions) {
      services
          .listener()
          .onWarning(
              "subscription '%s' no longer writes this topic; delete it, since it retains results"
                  .formatted(other.getName()));
    }
  }

  /** Lets the other exports start again, if the reconciliation has written nothing. */
  void revertUnconfirmedReplacement() throws InterruptedException {
    for (Subscription other : revertibleSubscriptions) {
      services.binding().clearReplacement(other);
    }
  }

  static boolean haveCommonStream(StreamFilter first, StreamFilter second) {
    return includesEntry(first, second)
        || includesEntry(second, first)
        || first.getNamesList().stream().anyMatch(second.getNamesList()::contains);
  }

  /** Returns whether {@code filter} has every stream, or a prefix of an entry of {@code other}. */
  private static boolean includesEntry(StreamFilter filter, StreamFilter other) {
    return SubscriptionRequests.countEntries(filter) == 0
        || Stream.concat(other.getNamesList().stream(), other.getPrefixesList().stream())
            .anyMatch(entry -> filter.getPrefixesList().stream().anyMatch(entry::startsWith));
  }

  private void fenceWriters(String subscription) throws InterruptedException {
    String topic = services.options().topic();
    List<String> positionNames =
        subscription.equals(ExportOptions.formatOwnSubscription(topic))
            ? List.of(subscription, "default")
            : List.of(subscription);
    List<String> ids = new ArrayList<>();
    for (String name : positionNames) {
      for (int writerCount = 1; writerCount <= ExportPosition.SHARD_COUNT; writerCount++) {
        for (int rank = 0; rank < writerCount; rank++) {
          ids.add(
              new PositionTopic(topic, name).getTransactionalId(new Assignment(rank, writerCount)));
        }
      }
    }
    // Only the ids in use need a fence, and a permission.
    List<KafkaFuture<Void>> requests =
        KafkaClients.awaitResult(services.admin().listTransactions().all()).stream()
            .map(TransactionListing::transactionalId)
            .filter(ids::contains)
            .map(id -> services.admin().fenceProducers(List.of(id)).all())
            .toList();
    for (KafkaFuture<Void> request : requests) {
      KafkaClients.awaitResult(request);
    }
  }
}
