package io.ecstream.server.status;

import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Loss;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Exposes the latest {@link ClusterStatus} as gauges, which a scrape evaluates on its thread. */
final class StatusGauges {
  private final MeterRegistry registry;
  private final Supplier<ClusterStatus> status;
  private final MultiGauge subscriptionLags;

  StatusGauges(MeterRegistry registry, Loss loss, Supplier<ClusterStatus> status) {
    this.registry = registry;
    this.status = status;
    subscriptionLags =
        MultiGauge.builder("ecstream.subscription.lag.events")
            .description("Committed events that the subscription has not consumed")
            .register(registry);
    registerGauge("model.version", "Version of the latest model", ClusterStatus::modelVersion);
    registerGauge("backlog.max.bytes", "The bound on the backlog", ClusterStatus::maxBacklogBytes);
    registerGauge(
        "sink.pending.events",
        "Committed events whose results this sink lacks",
        current -> Math.max(0, current.committedCount() - current.resultCount()));
    String lossName = loss == Loss.LOGISTIC ? "log.loss" : "rmse";
    registerGauge(
        "model." + lossName,
        "Loss on the latest sampled labelled events",
        current -> readLatestSample(current, Sample::modelLoss));
    registerGauge(
        "model.baseline." + lossName,
        "Loss of predicting the mean label on the same events",
        current -> readLatestSample(current, Sample::baselineLoss));
    for (NodeRole role : NodeRole.values()) {
      for (NodeLiveness.State state : NodeLiveness.State.values()) {
        registerNodeCount(EnumNames.format(role), EnumNames.format(state));
      }
    }
    registerGauge(
        "sink.group.max.failed.processors",
        "The most processors of one group that are not up",
        StatusGauges::countMaxGroupFailures);
  }

  /** Adds and removes series, so that each subscription has one. */
  void updateSubscriptions() {
    List<MultiGauge.Row<?>> rows =
        status.get().subscriptions().stream()
            .map(SubscriptionLag::name)
            .<MultiGauge.Row<?>>map(
                name -> MultiGauge.Row.of(Tags.of("subscription", name), () -> findLag(name)))
            .toList();
    subscriptionLags.register(rows);
  }

  private long findLag(String name) {
    return status.get().subscriptions().stream()
        .filter(subscription -> subscription.name().equals(name))
        .mapToLong(SubscriptionLag::lag)
        .sum();
  }

  private void registerGauge(
      String name, String description, Function<ClusterStatus, Number> reader) {
    Gauge.builder("ecstream." + name, () -> reader.apply(status.get()))
        .description(description)
        .register(registry);
  }

  private void registerNodeCount(String role, String state) {
    Gauge.builder(
            "ecstream.sink.nodes",
            () ->
                status.get().nodes().stream()
                    .filter(node -> node.role().equals(role) && node.state().equals(state))
                    .count())
        .description("Nodes as this sink sees them")
        .tags("role", role, "state", state)
        .register(registry);
  }

  private static long countMaxGroupFailures(ClusterStatus current) {
    String upState = EnumNames.format(NodeLiveness.State.UP);
    return current.nodes().stream()
        .filter(node -> !node.state().equals(upState))
        .map(ClusterStatus.Node::group)
        .filter(Objects::nonNull)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  private static double readLatestSample(
      ClusterStatus current, Function<Sample, @Nullable Double> reader) {
    Double value = current.samples().isEmpty() ? null : reader.apply(current.samples().getLast());
    return value == null ? Double.NaN : value;
  }
}
