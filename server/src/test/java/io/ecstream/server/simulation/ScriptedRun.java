package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.server.metadata.order.BatchOrder;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A serving cluster with one producer and one subscriber, whose faults the test injects. */
final class ScriptedRun implements ModelProducer.Listener {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  final SimulatedCluster cluster;
  final ModelProducer producer;
  final ModelSubscriber subscriber;
  final RetentionChecker retention;
  private long maxLatencyNanos;

  /** {@code meanGapNanos} is the mean time between the producer's requests. */
  ScriptedRun(long seed, List<NodeConfig> nodes, long meanGapNanos) {
    this(seed, createScenario(nodes), meanGapNanos);
  }

  ScriptedRun(long seed, Scenario scenario, long meanGapNanos) {
    cluster = new SimulatedCluster(new SplittableRandom(seed), scenario);
    EventGenerator generator = new EventGenerator(cluster.random, cluster.config.job());
    producer = new ModelProducer(cluster, "producer", generator, this, meanGapNanos);
    subscriber = new ModelSubscriber(cluster, "default", () -> {});
    retention = new RetentionChecker(cluster, subscriber::getDurableOffset);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    waitUntil("the first result", () -> subscriber.getDurableOffset() > 0);
    runForMillis(700);
    maxLatencyNanos = 0;
  }

  /** Returns nodes on separate hosts, with one group of processors. */
  static List<NodeConfig> createNodes(int sourceCount) {
    return Scenario.createNodes(sourceCount, 1, 3);
  }

  /** Returns nodes with two sources, where only {@code nodeIds} share a host. */
  static List<NodeConfig> createColocatedNodes(String... nodeIds) {
    return createNodes(2).stream()
        .map(
            node ->
                List.of(nodeIds).contains(node.id())
                    ? new NodeConfig(
                        node.id(),
                        node.role(),
                        "shared:1",
                        node.apiAddress(),
                        null,
                        node.dataDirectory(),
                        null)
                    : node)
        .toList();
  }

  BatchOrder getOrder() {
    return cluster.history.getState().getOrder();
  }

  /** Returns the longest time from a request to its response since the cluster began to serve. */
  Duration getMaxLatency() {
    return Duration.ofNanos(maxLatencyNanos);
  }

  void runForMillis(long durationMillis) {
    cluster.scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = cluster.scheduler.getNowNanos() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.scheduler.getNowNanos())
          .withFailMessage("timeout waiting for %s", description)
          .isLessThan(deadlineNanos);
      runForMillis(20);
    }
  }

  /** Kills {@code node} and gives it an empty disk. */
  void destroyNode(SimulatedNode node) {
    node.crash();
    node.replaceDisk(new SimulatedDisk(cluster.random, SimulatedNode.DISK_BYTES));
  }

  void finishInput() {
    producer.stopGenerating();
    waitUntil("a response to every request", producer::isFinished);
  }

  /** Has the subscriber read and verify the result of every committed event. */
  void consumeAllResults() {
    subscriber.setReading(true);
    waitUntil("every result", () -> subscriber.getDurableOffset() == getOrder().getNextOffset());
  }

  @Override
  public void recordLatency(long latencyNanos) {
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
  }

  static Scenario createScenario(List<NodeConfig> nodes) {
    Job job =
        new Job(
            List.of(new Feature("x", 0, 1)),
            List.of(0.1),
            0,
            Loss.LOGISTIC,
            new OptimizerSettings(OptimizerSettings.Type.SGD, 0.01, 0, 0, 100),
            5);
    ClusterConfig config =
        new ClusterConfig(
            "simulation", job, 2, 1, List.of("default"), Settings.DEFAULTS, null, nodes);
    return new Scenario(Scenario.Kind.CHAOS, config, Scenario.UNREACHED_QUEUE_BYTES);
  }
}
