package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P8: no result is later than 200 ms through any fault of one source, sink or controller, or
 * through its return. P5: r processors of each group cause no gap of 50 ms.
 */
final class FaultMatrixTest {
  private static final String LEADER = "the leading controller";
  private static final String FOLLOWER = "another controller";
  private static final String PROCESSORS = "r processors of each group";
  private static final long MAX_LATENCY_MILLIS = 200;
  private static final long MAX_SINK_GAP_MILLIS = 50;
  private static final int PRODUCER_COUNT = 16;
  private static final long MEAN_REQUEST_GAP_NANOS = 25_000_000;

  /** About a tenth of what the load of 6,700 events/s needs. */
  private static final long SLOW_LINK_BYTES_PER_SECOND = 100_000;

  /** Likewise for the leading controller. */
  private static final long SLOW_CONTROL_LINK_BYTES_PER_SECOND = 30_000;

  enum Kind {
    KILL,
    SHORT_PAUSE,
    PAUSE,
    STUTTER,
    PARTITION,
    LOSS,
    SLOW_INPUT,
    SLOW_OUTPUT,
    SLOW_DISK
  }

  private final NavigableMap<Long, Long> creationNanosByFirstId = new TreeMap<>();
  private long checkedOffset;
  private long maxLatencyNanos;

  /** {@code -Dmatrix.seed.count} runs every case with that many seeds. */
  static Stream<Arguments> listCases() {
    Stream.Builder<Arguments> cases = Stream.builder();
    for (long seed = 1; seed <= Long.getLong("matrix.seed.count", 1); seed++) {
      for (Kind kind : Kind.values()) {
        for (String nodeId : List.of("source-0", "sink-0", LEADER, FOLLOWER, PROCESSORS)) {
          if (!nodeId.equals(PROCESSORS) || kind != Kind.SLOW_DISK) {
            cases.add(Arguments.of(nodeId, kind, 1, 2, false, seed));
            cases.add(Arguments.of(nodeId, kind, 3, 2, false, seed));
            cases.add(Arguments.of(nodeId, kind, 1, 4, !nodeId.equals(PROCESSORS), seed + 1));
          }
        }
      }
    }
    return cases.build();
  }

  /** With {@code killsProcessors}, r processors of each group fail at the same moment. */
  @ParameterizedTest
  @MethodSource("listCases")
  void keepsEveryResultWithin200Millis(
      String nodeId,
      Kind kind,
      int pairCount,
      int sourceCount,
      boolean killsProcessors,
      long seed) {
    Scenario scenario = CongestionTest.createScenario(Plan.AUTO, sourceCount);
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SplittableRandom(seed),
            pairCount == 1 ? scenario : scenario.withSinkPairs(pairCount));
    TimingChecker timing = new TimingChecker(cluster.scheduler, Scenario.Kind.CHAOS);
    ModelSubscriber subscriber =
        new ModelSubscriber(
            cluster,
            "default",
            () -> {
              timing.recordOutput("default");
              recordLatency(cluster);
            });
    startProducers(cluster, seed);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    maxLatencyNanos = 0;
    timing.startChecking();

    List<Fault> faults = new ArrayList<>();
    findNodes(cluster, nodeId).forEach(node -> faults.add(startFault(cluster, node, kind)));
    if (killsProcessors) {
      findNodes(cluster, PROCESSORS)
          .forEach(node -> faults.add(startFault(cluster, node, Kind.KILL)));
    }
    cluster.scheduler.runFor(Duration.ofMillis(kind == Kind.SHORT_PAUSE ? 100 : 2000));
    faults.forEach(fault -> fault.repair().run());
    long endOffset = cluster.history.getExpectedResults().getEndOffset();
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    timing.finishChecking();
    assertThat(subscriber.getDurableOffset()).isGreaterThan(endOffset);
    assertThat(maxLatencyNanos / 1_000_000).as("latency").isBetween(1L, MAX_LATENCY_MILLIS);
    if (nodeId.startsWith("sink") || nodeId.equals(PROCESSORS)) {
      assertThat(timing.getLongestGapNanos() / 1_000_000).as("gap").isLessThan(MAX_SINK_GAP_MILLIS);
    }
  }

  private static List<SimulatedNode> findNodes(SimulatedCluster cluster, String nodeId) {
    SimulatedNode leader = new ControllerFaults(cluster).findLeader();
    return switch (nodeId) {
      case LEADER -> List.of(leader);
      case FOLLOWER -> List.of(cluster.getNextNode(leader));
      case PROCESSORS ->
          Lists.partition(cluster.getNodes(NodeRole.PROCESSOR), cluster.config.getGroupSize())
              .stream()
              .flatMap(group -> group.stream().limit(cluster.config.parityPieceCount()))
              .toList();
      default -> List.of(cluster.getNode(nodeId));
    };
  }

  private void startProducers(SimulatedCluster cluster, long seed) {
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(seed), cluster.config.job()) {
          @Override
          EventColumns createEvents() {
            EventColumns events = super.createEvents();
            creationNanosByFirstId.put(getFirstId(events), cluster.scheduler.getNowNanos());
            return events;
          }
        };
    TimingChecker acknowledgements = new TimingChecker(cluster.scheduler, Scenario.Kind.CHAOS);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      var _ =
          new ModelProducer(
              cluster, "producer-" + index, generator, acknowledgements, MEAN_REQUEST_GAP_NANOS);
    }
  }

  /** The subscriber has just checked the micro-batch at {@code checkedOffset}. */
  private void recordLatency(SimulatedCluster cluster) {
    ResultBatch batch = cluster.history.getExpectedResults().getBatchAt(checkedOffset);
    EventView events = new EventView(batch.getEvents());
    int eventCount = batch.getPredictions().size() / Double.BYTES;
    for (int row = 0; row < eventCount; row++) {
      long creationNanos =
          creationNanosByFirstId.floorEntry(Long.parseLong(events.formatId(row))).getValue();
      maxLatencyNanos = Math.max(maxLatencyNanos, cluster.scheduler.getNowNanos() - creationNanos);
    }
    checkedOffset += eventCount;
  }

  private static long getFirstId(EventColumns events) {
    return Long.parseLong(new EventView(events).formatId(0));
  }

  private static Fault startFault(SimulatedCluster cluster, SimulatedNode node, Kind kind) {
    String nodeId = node.config.id();
    BiPredicate<String, String> input = (_, receiverId) -> receiverId.equals(nodeId);
    BiPredicate<String, String> output = (senderId, _) -> senderId.equals(nodeId);
    GrayFaults grayFaults = new GrayFaults(cluster);
    Duration stutter = Duration.ofMillis(50);
    long slowBytesPerSecond =
        switch (node.config.role()) {
          case CONTROLLER -> SLOW_CONTROL_LINK_BYTES_PER_SECOND;
          case PROCESSOR -> SLOW_LINK_BYTES_PER_SECOND / 10;
          case SOURCE, SINK -> SLOW_LINK_BYTES_PER_SECOND;
        };
    return switch (kind) {
      case KILL -> new NodeFaults(cluster).killNode(node);
      case SHORT_PAUSE, PAUSE -> new NodeFaults(cluster).pauseNode(node);
      case STUTTER -> grayFaults.pauseInDutyCycle(node, stutter, stutter);
      case PARTITION ->
          new Fault("isolate " + node, cluster.network.addPartition(input.or(output)));
      case LOSS -> {
        cluster.network.setRetransmissionStalls(input.or(output), 0.01);
        yield new Fault(
            "lose packets of " + node, () -> cluster.network.setRetransmissionStalls(input, 0));
      }
      case SLOW_INPUT -> grayFaults.limitLink(input, slowBytesPerSecond);
      case SLOW_OUTPUT -> grayFaults.limitLink(output, slowBytesPerSecond);
      case SLOW_DISK -> grayFaults.delayDisk(node, Duration.ofMillis(500));
    };
  }
}
