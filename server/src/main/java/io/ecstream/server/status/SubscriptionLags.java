package io.ecstream.server.status;

import com.google.common.collect.Comparators;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Comparator;
import java.util.List;

/** The subscriptions with the highest lag, each with a gauge. */
final class SubscriptionLags {
  /** The limit on new subscriptions. Only metadata that 0.2.0 stored can have more. */
  static final int MAX_LISTED_COUNT = 1024;

  private static final Comparator<Subscription> ORDER =
      Comparator.comparingLong(Subscription::getLag)
          .reversed()
          .thenComparing(Subscription::getName);

  private final NamedGauges gauges;
  private List<SubscriptionLag> highestLags = List.of();
  private int totalCount;
  private volatile long expiredCount;

  SubscriptionLags(MeterRegistry registry) {
    gauges =
        new NamedGauges(
            registry,
            "ecstream.subscription.lag.events",
            "subscription",
            "Committed events that the subscription has not consumed");
    Gauge.builder("ecstream.expired.subscriptions", () -> expiredCount)
        .description("Subscriptions that have exceeded their max_lag and receive no results")
        .register(registry);
  }

  void replaceSubscriptions(List<Subscription> subscriptions) {
    totalCount = subscriptions.size();
    expiredCount = subscriptions.stream().filter(Subscription::getIsExpired).count();
    highestLags =
        subscriptions.stream().collect(Comparators.least(MAX_LISTED_COUNT, ORDER)).stream()
            .map(
                entry ->
                    new SubscriptionLag(
                        entry.getName(), entry.getPosition(), entry.getLag(), entry.getIsExpired()))
            .toList();
    gauges.replaceSeries(highestLags, SubscriptionLag::name, entry -> (double) entry.lag());
  }

  List<SubscriptionLag> getHighestLags() {
    return highestLags;
  }

  int getTotalCount() {
    return totalCount;
  }
}
