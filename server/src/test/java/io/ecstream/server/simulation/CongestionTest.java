package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.NodeMessage.KindCase;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offers more than a link carries, so that every hedge takes bandwidth from useful work. */
final class CongestionTest {
  private static final int FEATURE_COUNT = 10;
  private static final int PRODUCER_COUNT = 16;

  private record Figures(long resultCount, double hedgesPerBatch) {}

  private static final Map<Plan, Long> offeredCountsByPlan = new EnumMap<>(Plan.class);

  /**
   * Under {@code lookahead} the manifests carry the labelled rows; under {@code auto} only those of
   * hedges do.
   */
  @ParameterizedTest
  @CsvSource({
    "AUTO, PIECES, 4000000, true",
    "AUTO, MANIFESTS, 2500000, false",
    "AUTO, MANIFESTS, 1340000, false",
    "AUTO, MANIFESTS, 1500000, false",
    "AUTO, MANIFESTS, 500000, true",
    "AUTO, MANIFESTS, 600000, true",
    "LOOKAHEAD, PIECES, 4000000, true",
    // Carries the load, but only if almost nothing is hedged.
    "LOOKAHEAD, MANIFESTS, 2500000, false",
    "LOOKAHEAD, MANIFESTS, 1340000, true",
    "LOOKAHEAD, MANIFESTS, 1500000, true"
  })
  void keepsHedgesNearTheirBudgetOnASaturatedLink(
      Plan plan, KindCase kind, long bytesPerSecond, boolean limitsResults) {
    long offeredCount =
        offeredCountsByPlan.computeIfAbsent(plan, _ -> measureLoad(plan, _ -> {}).resultCount());

    Figures figures = measureLoad(plan, network -> network.limitBandwidth(kind, bytesPerSecond));

    assertThat(figures.resultCount())
        .isGreaterThanOrEqualTo(limitsResults ? offeredCount / 3 : offeredCount * 3 / 4)
        .isLessThanOrEqualTo(limitsResults ? offeredCount * 19 / 20 : Long.MAX_VALUE);
    assertThat(figures.hedgesPerBatch()).isLessThan(0.2);
  }

  private static Figures measureLoad(Plan plan, Consumer<SimulatedNetwork> fault) {
    SimulatedCluster cluster =
        new SimulatedCluster(new SplittableRandom(1), createScenario(plan, 2));
    fault.accept(cluster.network);
    TimingChecker timing = new TimingChecker(cluster.scheduler, Scenario.Kind.CHAOS);
    EventGenerator generator = new EventGenerator(cluster.random, cluster.config.job());
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      var _ = new ModelProducer(cluster, "producer-" + index, generator, timing, 2_000_000);
    }
    ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);

    // The budget's burst is spent first.
    cluster.scheduler.runFor(Duration.ofMillis(1500));
    double dispatchedCount = -countBatches(cluster, "dispatched");
    double hedgedCount = -countBatches(cluster, "hedged");
    cluster.scheduler.runFor(Duration.ofMillis(1500));
    dispatchedCount += countBatches(cluster, "dispatched");
    hedgedCount += countBatches(cluster, "hedged");

    // Both sinks count every micro-batch as dispatched, and each counts only its own hedges.
    return new Figures(subscriber.getDurableOffset(), hedgedCount / (dispatchedCount / 2));
  }

  static double countBatches(SimulatedCluster cluster, String counterName) {
    return cluster.getNodes(NodeRole.SINK).stream()
        .map(sink -> sink.findInstance().orElseThrow().process().getMeterRegistry())
        .mapToDouble(
            registry -> registry.counter("ecstream.sink." + counterName + ".batches").count())
        .sum();
  }

  static Scenario createScenario() {
    return createScenario(Plan.AUTO, 2);
  }

  static Scenario createScenario(Plan plan, int sourceCount) {
    Job job =
        new Job(
            IntStream.range(0, FEATURE_COUNT)
                .mapToObj(index -> new Feature("x" + index, 0, 1))
                .toList(),
            Collections.nCopies(FEATURE_COUNT, 0.1),
            0,
            Loss.LOGISTIC,
            new OptimizerSettings(OptimizerSettings.Type.SGD, 0.01, 0, 0, 100),
            20);
    ClusterConfig config =
        new ClusterConfig(
            "simulation",
            job,
            4,
            2,
            List.of("default"),
            new Settings(
                Settings.DEFAULTS.maxBacklogBytes(), plan, Settings.DEFAULTS.maxHedgeDelay()),
            null,
            Scenario.createNodes(sourceCount, 4, 6));
    return new Scenario(Scenario.Kind.CHAOS, config, Scenario.UNREACHED_QUEUE_BYTES);
  }
}
