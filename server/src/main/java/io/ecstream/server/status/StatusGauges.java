package io.ecstream.server.status;

import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Loss;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.status.ClusterStatus.ModelChange;
import io.ecstream.server.status.ClusterStatus.Quality;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Exposes the latest {@link ClusterStatus} as gauges, which a scrape evaluates on its thread. */
final class StatusGauges {
  private final MeterRegistry registry;
  private final Supplier<ClusterStatus> status;
  private final NamedGauges lastChangeGauge;

  StatusGauges(MeterRegistry registry, Supplier<ClusterStatus> status) {
    this.registry = registry;
    this.status = status;
    lastChangeGauge =
        new NamedGauges(
            registry,
            "ecstream.model.last.change.timestamp.seconds",
            "kind",
            "Unix time of the latest import, rollback, job update, promotion, freeze or unfreeze");
  }

  void registerGauges(Loss loss) {
    registerGauge(
        "subscriptions", "Subscriptions of the cluster", ClusterStatus::subscriptionCount);
    registerGauge("model.version", "Version of the latest model", ClusterStatus::modelVersion);
    registerGauge("backlog.max.bytes", "The bound on the backlog", ClusterStatus::maxBacklogBytes);
    registerGauge(
        "sink.pending.events",
        "Committed events whose results this sink or another pair lacks",
        current -> Math.max(0, current.committedCount() - current.resultCount()));
    registerGauge(
        "sink.pending.age.seconds",
        "How long the oldest admitted event without a result has waited",
        current -> current.pendingAgeMs() / 1e3);
    registerGauge(
        "sink.lost.results",
        "1 while a retained result is missing on every running node",
        current -> current.hasLostResults() ? 1 : 0);
    registerGauge(
        "model.frozen",
        "1 while training is stopped",
        current -> current.model() == null ? Double.NaN : current.model().isFrozen() ? 1 : 0);
    registerGauge(
        "job.epoch",
        "The number of job updates",
        current -> current.model() == null ? Double.NaN : (double) current.model().jobEpoch());
    registerModelGauges(loss);
    for (NodeRole role : NodeRole.values()) {
      for (NodeLiveness.State state : NodeLiveness.State.values()) {
        registerNodeCount(EnumNames.format(role), EnumNames.format(state));
      }
    }
    registerGauge(
        "sink.group.max.failed.processors",
        "The most processors of one group that are not up",
        StatusGauges::countMaxGroupFailures);
    registerGauge(
        "sink.failed.pairs",
        "Sink pairs that subscribers need, of which no sink is up",
        StatusGauges::countFailedPairs);
    registerGauge(
        "sink.failed.zones",
        "Declared zones in which no node is up",
        StatusGauges::countFailedZones);
    registerGauge("sink.parity.pieces", "The r of the code k+r", ClusterStatus::parityPieceCount);
  }

  /** Publishes {@code change} as the only series of its gauge, once it has a time. */
  void replaceLastChange(@Nullable ModelChange change) {
    if (change != null && change.time() != null) {
      double seconds = Instant.parse(change.time()).toEpochMilli() / 1e3;
      lastChangeGauge.replaceSeries(List.of(change), ModelChange::kind, _ -> seconds);
    }
  }

  private void registerModelGauges(Loss loss) {
    String lossName = loss == Loss.LOGISTIC ? "log.loss" : "rmse";
    registerModelGauge(lossName, "Loss on the latest sampled labels", Quality::modelLoss);
    registerModelGauge(
        "baseline." + lossName, "Loss of predicting their mean", Quality::baselineLoss);
    registerModelGauge(
        "served.prediction.ratio",
        "Share of labels with a served prediction",
        Quality::servedRatio);
    registerModelGauge(
        "mean.prediction", "Mean of the latest predictions", Quality::meanPrediction);
    registerModelGauge("mean.label", "Mean of the latest labels", Quality::meanLabel);
    registerModelGauge(
        "prediction.shift",
        "Change of the mean prediction, in standard deviations",
        Quality::predictionShift);
    registerModelGauge(
        "label.shift", "Change of the mean label, in standard deviations", Quality::labelShift);
  }

  private void registerModelGauge(
      String name, String description, ToDoubleFunction<Quality> reader) {
    registerGauge(
        "model." + name,
        description,
        current ->
            current.samples().isEmpty()
                ? Double.NaN
                : reader.applyAsDouble(current.samples().getLast().quality()));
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

  private static long countFailedPairs(ClusterStatus current) {
    List<String> upIds =
        current.nodes().stream()
            .filter(node -> node.state().equals(EnumNames.format(NodeLiveness.State.UP)))
            .map(ClusterStatus.Node::id)
            .toList();
    return current.sinkPairs().stream()
        .filter(pair -> pair.isRequired() && pair.sinkIds().stream().noneMatch(upIds::contains))
        .count();
  }

  private static long countFailedZones(ClusterStatus current) {
    String upState = EnumNames.format(NodeLiveness.State.UP);
    return current.nodes().stream()
        .filter(node -> node.zone() != null)
        .collect(Collectors.groupingBy(node -> Objects.requireNonNull(node.zone())))
        .values()
        .stream()
        .filter(nodes -> nodes.stream().noneMatch(node -> node.state().equals(upState)))
        .count();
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
}
