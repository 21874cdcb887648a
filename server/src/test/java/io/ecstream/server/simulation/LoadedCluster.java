package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.server.sink.SinkRole;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** A started cluster under a steady load, which measures the effect of faults on its output. */
final class LoadedCluster {
  private static final int PRODUCER_COUNT = 16;
  private static final long MEAN_REQUEST_GAP_NANOS = 12_000_000;

  /**
   * The figures of one interval.
   *
   * @param finalLagMillis the age, at the end, of the oldest commit that the subscriber lacks
   * @param dispatchesPerBatch counts the dispatches of all holders, whatever caused them
   */
  record Figures(
      long resultCount, long maxGapMillis, long finalLagMillis, double dispatchesPerBatch) {}

  private record Commit(long endOffset, long timeNanos) {}

  final SimulatedCluster cluster;
  final GrayFaults faults;
  private final List<ModelProducer> producers = new ArrayList<>();
  private final ModelSubscriber subscriber;
  private final TimingChecker timing;
  private final Queue<Commit> pendingCommits = new ArrayDeque<>();

  LoadedCluster(long seed) {
    this(seed, CongestionTest.createScenario());
  }

  LoadedCluster(long seed, Scenario scenario) {
    cluster = new SimulatedCluster(new SplittableRandom(seed), scenario);
    faults = new GrayFaults(cluster);
    timing = new TimingChecker(cluster.scheduler, Scenario.Kind.CHAOS);
    // Its own generator gives every seed the same label share, and so the same traffic.
    EventGenerator generator = new EventGenerator(new SplittableRandom(1), cluster.config.job());
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(
          new ModelProducer(
              cluster, "producer-" + index, generator, timing, MEAN_REQUEST_GAP_NANOS));
    }
    subscriber = new ModelSubscriber(cluster, "default", () -> timing.recordOutput("default"));
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }

  /** Returns the second copies that were sent again, per committed micro-batch. */
  double computeCopyHedgeRatio() {
    double hedgeCount =
        cluster.getNodes(NodeRole.SOURCE).stream()
            .map(source -> source.findInstance().orElseThrow().process().getMeterRegistry())
            .mapToDouble(registry -> registry.counter("ecstream.source.copy.hedges").count())
            .sum();
    return hedgeCount / (double) getNextBatch();
  }

  void halveLoad() {
    producers.subList(0, PRODUCER_COUNT / 2).forEach(ModelProducer::stopGenerating);
  }

  /** Runs the cluster. {@link Figures#maxGapMillis} also covers the earlier intervals. */
  Figures measureInterval(Duration duration) {
    long startOffset = subscriber.getDurableOffset();
    long startBatch = getNextBatch();
    double startDispatchCount = countDispatches();
    timing.startChecking();
    for (long millis = 0; millis < duration.toMillis(); millis++) {
      cluster.scheduler.runFor(Duration.ofMillis(1));
      pendingCommits.add(
          new Commit(
              cluster.history.getExpectedResults().getEndOffset(),
              cluster.scheduler.getNowNanos()));
    }
    timing.finishChecking();
    return new Figures(
        subscriber.getDurableOffset() - startOffset,
        timing.getLongestGapNanos() / 1_000_000,
        computeLagMillis(),
        (countDispatches() - startDispatchCount) / (double) (getNextBatch() - startBatch));
  }

  private long computeLagMillis() {
    pendingCommits.removeIf(commit -> commit.endOffset() <= subscriber.getDurableOffset());
    Commit oldest = pendingCommits.peek();
    return oldest == null ? 0 : (cluster.scheduler.getNowNanos() - oldest.timeNanos()) / 1_000_000;
  }

  private long getNextBatch() {
    return cluster.getNodes(NodeRole.SINK).stream()
        .mapToLong(sink -> getRole(sink).getCheckpoint().getNextBatch())
        .max()
        .orElseThrow();
  }

  private int countDispatches() {
    return cluster.config.getNodeIds(NodeRole.SINK).stream()
        .mapToInt(cluster.network::countSentManifests)
        .max()
        .orElseThrow();
  }

  private static SinkRole getRole(SimulatedNode sink) {
    return (SinkRole) sink.findInstance().orElseThrow().role();
  }
}
