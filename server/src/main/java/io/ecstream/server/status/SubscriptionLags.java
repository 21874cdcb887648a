package io.ecstream.server.status;

import com.google.common.collect.Comparators;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The subscriptions with the highest lag, each with a gauge, and the gauges of shards. */
final class SubscriptionLags {
  /** Bounds the series of the metrics, and the size of the status. */
  static final int MAX_LISTED_COUNT = 1024;

  /** An expired subscription has a lag of 0, but must not be left out. */
  private static final Comparator<Subscription> ORDER =
      Comparator.comparing(Subscription::getIsExpired)
          .thenComparingLong(Subscription::getLag)
          .reversed()
          .thenComparing(Subscription::getName);

  private record ShardLag(String subscription, int index, long lag) {}

  private final NamedGauges gauges;
  private final NamedGauges shardGauges;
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
    shardGauges =
        new NamedGauges(
            registry,
            "ecstream.shard.lag.events",
            "subscription",
            "Committed events, of all shards, from the shard's position on");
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
    shardGauges.replaceSeries(
        subscriptions.stream().flatMap(SubscriptionLags::streamShardLags).toList(),
        ShardLag::subscription,
        shard -> Tags.of("shard", Integer.toString(shard.index())),
        shard -> (double) shard.lag());
  }

  List<SubscriptionLag> getHighestLags() {
    return highestLags;
  }

  int getTotalCount() {
    return totalCount;
  }

  private static Stream<ShardLag> streamShardLags(Subscription subscription) {
    return IntStream.range(0, subscription.getShardsCount())
        .mapToObj(
            index ->
                new ShardLag(
                    subscription.getName(), index, subscription.getShards(index).getLag()));
  }
}
