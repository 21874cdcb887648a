package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.Subscription;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionLagsTest {
  @Test
  void countsExpiredSubscriptions() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    new SubscriptionLags(registry)
        .replaceSubscriptions(
            List.of(
                Subscription.newBuilder().setName("active").build(),
                Subscription.newBuilder().setName("expired").setIsExpired(true).build()));

    assertThat(registry.scrape().lines()).contains("ecstream_expired_subscriptions 1.0");
  }

  @Test
  void exportsTheLagOfEachShard() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Subscription.Builder subscription = Subscription.newBuilder().setName("orders").setLag(7);
    subscription.addShardsBuilder().setLag(2);
    subscription.addShardsBuilder().setLag(7);

    new SubscriptionLags(registry).replaceSubscriptions(List.of(subscription.build()));

    assertThat(registry.scrape().lines())
        .contains(
            "ecstream_subscription_lag_events{subscription=\"orders\"} 7.0",
            "ecstream_shard_lag_events{shard=\"0\",subscription=\"orders\"} 2.0",
            "ecstream_shard_lag_events{shard=\"1\",subscription=\"orders\"} 7.0");
  }

  @Test
  void listsAnExpiredSubscriptionBesideMoreLaggingOnesThanFit() {
    SubscriptionLags lags = new SubscriptionLags(new SimpleMeterRegistry());

    lags.replaceSubscriptions(
        IntStream.range(0, 4096)
            .mapToObj(
                lag ->
                    Subscription.newBuilder()
                        .setName("s" + lag)
                        .setLag(lag)
                        .setIsExpired(lag == 0)
                        .build())
            .toList());

    assertThat(lags.getHighestLags())
        .hasSize(1024)
        .map(ClusterStatus.SubscriptionLag::name)
        .startsWith("s0", "s4095");
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 20_000})
  void exportsOnlyTheHighestLags(int subscriptionCount) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    SubscriptionLags lags = new SubscriptionLags(registry);
    List<Subscription> subscriptions =
        IntStream.rangeClosed(1, subscriptionCount)
            .mapToObj(
                lag ->
                    Subscription.newBuilder()
                        .setName("s" + lag)
                        .setPosition(subscriptionCount - lag)
                        .setLag(lag)
                        .build())
            .toList();

    lags.replaceSubscriptions(subscriptions);
    assertThat(lags.getTotalCount()).isEqualTo(subscriptionCount);
    assertThat(
            registry.scrape().lines().filter(line -> line.startsWith("ecstream_subscription_lag")))
        .hasSize(1024)
        .contains(
            "ecstream_subscription_lag_events{subscription=\"s%d\"} %d.0"
                .formatted(subscriptionCount, subscriptionCount));

    lags.replaceSubscriptions(subscriptions.subList(0, 1));
    assertThat(
            registry.scrape().lines().filter(line -> line.startsWith("ecstream_subscription_lag")))
        .containsExactly("ecstream_subscription_lag_events{subscription=\"s1\"} 1.0");
  }
}
