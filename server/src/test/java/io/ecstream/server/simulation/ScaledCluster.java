package io.ecstream.server.simulation;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** A started cluster with any number of sources, delayed links, and a quiet producer. */
final class ScaledCluster {
  private static final long QUIET_REQUEST_GAP_NANOS = 100_000_000;

  /** The links that have a rate limit, one per node. */
  enum Link {
    SOURCE_OUTPUT,
    SINK_INPUT,
    PROCESSOR_OUTPUT
  }

  /**
   * {@code quietLatencyMillis} is the longest time from a quiet request to its results, and {@code
   * busyLatencyMillis} that of the other producers' requests.
   */
  record Figures(long resultsPerSecond, long quietLatencyMillis, long busyLatencyMillis) {}

  private record Commit(long endOffset, long sentNanos) {}

  final SimulatedCluster cluster;
  private final EventGenerator generator;
  private final ModelSubscriber subscriber;
  private final List<ModelProducer> producers = new ArrayList<>();
  private final Queue<Commit> quietCommits = new ArrayDeque<>();
  private final Queue<Commit> busyCommits = new ArrayDeque<>();
  private long maxQuietLatencyNanos;
  private long maxBusyLatencyNanos;

  ScaledCluster(long seed, int sourceCount, int delayMillis, Link link, long bytesPerSecond) {
    ClusterConfig config =
        new ClusterConfig(
            "simulation",
            CongestionTest.createScenario().config().job(),
            4,
            2,
            List.of("default"),
            Settings.DEFAULTS,
            null,
            Scenario.createNodes(sourceCount, 2, 6));
    cluster =
        new SimulatedCluster(
            new SplittableRandom(seed),
            new Scenario(Scenario.Kind.CHAOS, config, Scenario.UNREACHED_QUEUE_BYTES)
                .withSinkPairs(Math.ceilDiv(sourceCount, 4)));
    cluster.network.setPropagationDelayNanos(delayMillis * 1_000_000L);
    limitLinks(link, bytesPerSecond);
    generator = new EventGenerator(new SplittableRandom(1), config.job());
    subscriber = new ModelSubscriber(cluster, "default", this::recordOutput);
    var _ =
        new ModelProducer(
            cluster,
            "quiet",
            generator,
            latencyNanos -> quietCommits.add(createCommit(latencyNanos)),
            QUIET_REQUEST_GAP_NANOS);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
  }

  /** Each producer offers about 1,000 events/s. */
  void setProducerCount(int producerCount) {
    while (producers.size() < producerCount) {
      producers.add(
          new ModelProducer(
              cluster,
              "producer-" + producers.size(),
              generator,
              latencyNanos -> busyCommits.add(createCommit(latencyNanos)),
              10_500_000));
    }
  }

  Figures measureInterval(int durationSeconds) {
    long startOffset = subscriber.getDurableOffset();
    maxQuietLatencyNanos = 0;
    maxBusyLatencyNanos = 0;
    cluster.scheduler.runFor(Duration.ofSeconds(durationSeconds));
    return new Figures(
        (subscriber.getDurableOffset() - startOffset) / durationSeconds,
        maxQuietLatencyNanos / 1_000_000,
        maxBusyLatencyNanos / 1_000_000);
  }

  private void limitLinks(Link link, long bytesPerSecond) {
    NodeRole role =
        switch (link) {
          case SOURCE_OUTPUT -> NodeRole.SOURCE;
          case SINK_INPUT -> NodeRole.SINK;
          case PROCESSOR_OUTPUT -> NodeRole.PROCESSOR;
        };
    for (String nodeId : cluster.config.getNodeIds(role)) {
      // The simulated events are so few that the metadata would otherwise dominate the traffic.
      var _ =
          new GrayFaults(cluster)
              .limitLink(
                  (senderId, receiverId) ->
                      nodeId.equals(link == Link.SINK_INPUT ? receiverId : senderId)
                          && !senderId.startsWith("controller")
                          && !receiverId.startsWith("controller"),
                  bytesPerSecond);
    }
  }

  private Commit createCommit(long latencyNanos) {
    return new Commit(
        cluster.history.getExpectedResults().getEndOffset(),
        cluster.scheduler.getNowNanos() - latencyNanos);
  }

  private void recordOutput() {
    while (!busyCommits.isEmpty()
        && busyCommits.element().endOffset() <= subscriber.getDurableOffset()) {
      long latencyNanos = cluster.scheduler.getNowNanos() - busyCommits.remove().sentNanos();
      maxBusyLatencyNanos = Math.max(maxBusyLatencyNanos, latencyNanos);
    }
    quietCommits.removeIf(commit -> commit.endOffset() <= subscriber.getDurableOffset());
    Commit oldest = quietCommits.peek();
    if (oldest != null) {
      maxQuietLatencyNanos =
          Math.max(maxQuietLatencyNanos, cluster.scheduler.getNowNanos() - oldest.sentNanos());
    }
  }
}
