package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A quiet producer beside four that send as fast as their windows allow (P7). */
final class FloodTest {
  private static final long UNREACHED_BACKLOG_BYTES = 1 << 30;
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void quietProducerKeepsItsReserveAtTheBacklogBound(long seed) {
    FloodedCluster run = new FloodedCluster(seed, 8 << 20);
    run.subscriber.setReading(false);

    run.cluster.scheduler.runFor(Duration.ofSeconds(12));

    assertThat(run.cluster.history.getState().getBacklogBytes()).isGreaterThan(6 << 20);
    assertThat(run.refusalCount).isZero();
    assertThat(run.maxAnswerNanos).isBetween(1L, 200_000_000L);
  }

  /** The limited route carries the replies of the processors, or the second copies. */
  @ParameterizedTest
  @CsvSource({
    "processor.*, sink.*, 300000, 1",
    "processor.*, sink.*, 300000, 12",
    "processor.*, sink.*, 300000, 37",
    "source.*, (source|sink).*, 2000000, 1"
  })
  void quietProducerKeepsItsLatencyWhileAFloodSaturatesALink(
      String senders, String receivers, long bytesPerSecond, long seed) {
    FloodedCluster run = new FloodedCluster(seed, UNREACHED_BACKLOG_BYTES);
    var _ =
        new GrayFaults(run.cluster)
            .limitLink(
                (senderId, receiverId) ->
                    senderId.matches(senders) && receiverId.matches(receivers),
                bytesPerSecond);
    run.cluster.scheduler.runFor(INTERVAL);
    run.maxResultNanos = 0;

    long throttledCount = run.countResults();

    assertThat(run.refusalCount).isZero();
    assertThat(run.maxResultNanos).isBetween(1L, 200_000_000L);
    assertThat(throttledCount).isGreaterThan(run.countUnthrottledResults() * 7 / 10);
  }

  @Test
  void quietProducerKeepsItsLatencyUnderEachOf40Seeds() {
    Map<Long, Long> latencyMillisBySeed =
        LongStream.rangeClosed(1, 40)
            .boxed()
            .parallel()
            .collect(Collectors.toMap(seed -> seed, FloodTest::measureSettledLatencyMillis));

    assertThat(latencyMillisBySeed)
        .allSatisfy((seed, millis) -> assertThat(millis).as("seed %d", seed).isBetween(1L, 200L));
  }

  @Test
  @ExpectedFailure(
      value = "in 1 seed of 20, a flood delays a quiet producer in its first seconds",
      isDeterministic = false)
  void quietProducerKeepsItsLatencyFromTheStartOfAFlood() {
    for (long seed = 1; seed <= 20; seed++) {
      FloodedCluster run = startFloodOfTheReplyLink(seed);

      assertThat(run.maxResultNanos).as("seed %d", seed).isBetween(1L, 200_000_000L);
    }
  }

  /** The commits and the second copies share the limited link with the replies. */
  @Test
  @ExpectedFailure("a flood delays a quiet producer if the links to the sinks are the bottleneck")
  void quietProducerKeepsItsLatencyWhileAFloodSaturatesAllLinksToTheSinks() {
    for (long seed = 1; seed <= 3; seed++) {
      FloodedCluster run = measureFloodOfTheSinkLinks(seed);

      assertThat(run.maxResultNanos).as("seed %d", seed).isBetween(1L, 200_000_000L);
    }
  }

  /** The quiet producer's mean rate is below its share, but its bursts exceed it. */
  @Test
  void burstsOfAQuietProducerDoNotWaitAtTheSource() {
    Map<Long, Long> answerNanosBySeed =
        LongStream.rangeClosed(1, 40)
            .boxed()
            .parallel()
            .collect(
                Collectors.toMap(
                    seed -> seed, seed -> measureFloodOfTheSinkLinks(seed).maxAnswerNanos));

    assertThat(answerNanosBySeed)
        .allSatisfy(
            (seed, nanos) -> assertThat(nanos).as("seed %d", seed).isBetween(1L, 50_000_000L));
  }

  @Test
  @ExpectedFailure("a flood's committed events delay a quiet producer after a fall in capacity")
  void quietProducerKeepsItsLatencyWhileTheCapacityFalls() {
    assertThat(lowerCapacityDuringFlood(600_000, 1).maxResultNanos).isBetween(1L, 200_000_000L);
  }

  /** The cluster first sustains the flood's whole rate, which then no longer exempts it. */
  @ParameterizedTest
  @CsvSource({"1200000, 1", "600000, 1", "600000, 6"})
  void quietProducerRegainsItsLatencyAfterTheCapacityFalls(long bytesPerSecond, long seed) {
    FloodedCluster run = lowerCapacityDuringFlood(bytesPerSecond, seed);
    run.maxResultNanos = 0;

    run.cluster.scheduler.runFor(INTERVAL.multipliedBy(2));

    assertThat(run.maxResultNanos).isBetween(1L, 200_000_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void quietProducerKeepsItsLatencyThroughAPauseOfOneSink(long seed) {
    FloodedCluster run = startFloodOfTheReplyLink(seed);
    run.cluster.scheduler.runFor(INTERVAL);
    run.maxResultNanos = 0;

    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      SimulatedProcess process = sink.findInstance().orElseThrow().process();
      process.setPaused(true);
      run.cluster.scheduler.runFor(INTERVAL);
      process.setPaused(false);
      run.cluster.scheduler.runFor(INTERVAL);
    }

    assertThat(run.maxResultNanos).isBetween(1L, 200_000_000L);
  }

  /** The measurement starts one {@link #INTERVAL} after the processors have resumed. */
  @ParameterizedTest
  @CsvSource({"600, 1", "600, 4", "2000, 1"})
  void quietProducerRegainsItsLatencyAfterAStallOfScoring(int stallMillis, long seed) {
    FloodedCluster run = startFloodOfTheReplyLink(seed);
    run.cluster.scheduler.runFor(INTERVAL);
    List<SimulatedProcess> processors =
        run.cluster.getNodes(NodeRole.PROCESSOR).stream()
            .map(node -> node.findInstance().orElseThrow().process())
            .toList();

    processors.forEach(process -> process.setPaused(true));
    run.cluster.scheduler.runFor(Duration.ofMillis(stallMillis));
    processors.forEach(process -> process.setPaused(false));
    run.cluster.scheduler.runFor(INTERVAL);
    run.maxResultNanos = 0;
    run.cluster.scheduler.runFor(INTERVAL);

    assertThat(run.maxResultNanos).isBetween(1L, 200_000_000L);
  }

  @Test
  @ExpectedFailure("a stall of scoring of over 3 s admits a flood into the order")
  void quietProducerRegainsItsLatencyAfterAnOutageOfScoring() {
    quietProducerRegainsItsLatencyAfterAStallOfScoring(3500, 1);
  }

  @Test
  void floodKeepsItsRateWhereSlowDisksCauseTheLatency() {
    FloodedCluster run = new FloodedCluster(1, UNREACHED_BACKLOG_BYTES);
    for (SimulatedNode node : run.cluster.getNodes(NodeRole.SOURCE)) {
      var _ = new GrayFaults(run.cluster).delayDisk(node, Duration.ofMillis(120));
    }
    run.cluster.scheduler.runFor(Duration.ofSeconds(10));

    long meanCount = (run.countResults() + run.countResults() + run.countResults()) / 3;

    assertThat(meanCount).isGreaterThan(run.countUnthrottledResults() * 7 / 10);
  }

  /** Returns the cluster after the first {@link #INTERVAL} of a flood. */
  private static FloodedCluster startFloodOfTheReplyLink(long seed) {
    FloodedCluster run = new FloodedCluster(seed, UNREACHED_BACKLOG_BYTES);
    var _ =
        new GrayFaults(run.cluster)
            .limitLink(
                (senderId, receiverId) ->
                    senderId.startsWith("processor") && receiverId.startsWith("sink"),
                300_000);
    run.cluster.scheduler.runFor(INTERVAL);
    return run;
  }

  /** Returns the cluster one {@link #INTERVAL} after the reply link was limited. */
  private static FloodedCluster lowerCapacityDuringFlood(long bytesPerSecond, long seed) {
    FloodedCluster run = new FloodedCluster(seed, UNREACHED_BACKLOG_BYTES);
    run.cluster.scheduler.runFor(INTERVAL.multipliedBy(2));
    var _ =
        new GrayFaults(run.cluster)
            .limitLink(
                (senderId, receiverId) ->
                    senderId.startsWith("processor") && receiverId.startsWith("sink"),
                bytesPerSecond);
    run.cluster.scheduler.runFor(INTERVAL);
    return run;
  }

  /** Returns the cluster with the latencies of a flood's third {@link #INTERVAL}. */
  private static FloodedCluster measureFloodOfTheSinkLinks(long seed) {
    FloodedCluster run = new FloodedCluster(seed, UNREACHED_BACKLOG_BYTES);
    var _ =
        new GrayFaults(run.cluster)
            .limitLink((_, receiverId) -> receiverId.startsWith("sink"), 500_000);
    run.cluster.scheduler.runFor(INTERVAL.multipliedBy(2));
    run.maxResultNanos = 0;
    run.maxAnswerNanos = 0;
    run.cluster.scheduler.runFor(INTERVAL);
    return run;
  }

  private static long measureSettledLatencyMillis(long seed) {
    FloodedCluster run = startFloodOfTheReplyLink(seed);
    run.maxResultNanos = 0;
    run.cluster.scheduler.runFor(INTERVAL);
    assertThat(run.refusalCount).as("refusals under seed %d", seed).isZero();
    return Math.ceilDiv(run.maxResultNanos, 1_000_000);
  }

  /** Records what the quiet producer observes. */
  private static final class FloodedCluster implements ModelProducer.Listener {
    private record Commit(long endOffset, long sentNanos) {}

    final SimulatedCluster cluster;
    final ModelSubscriber subscriber;
    private final ModelProducer quietProducer;
    private final Queue<Commit> pendingCommits = new ArrayDeque<>();
    int refusalCount;
    long maxAnswerNanos;
    long maxResultNanos;

    FloodedCluster(long seed, long maxBacklogBytes) {
      cluster =
          new SimulatedCluster(
              new SplittableRandom(seed),
              CongestionTest.createScenario()
                  .withLimits(maxBacklogBytes, Scenario.UNREACHED_QUEUE_BYTES));
      EventGenerator generator = new EventGenerator(new SplittableRandom(1), cluster.config.job());
      quietProducer = new ModelProducer(cluster, "quiet", generator, this, 100_000_000);
      subscriber = new ModelSubscriber(cluster, "default", this::recordOutput);
      cluster.getAllNodes().forEach(SimulatedNode::start);
      cluster.scheduler.runFor(Duration.ofSeconds(1));
      refusalCount = 0;
      TimingChecker timing = new TimingChecker(cluster.scheduler, Scenario.Kind.CHAOS);
      for (int index = 0; index < 4; index++) {
        var _ = new ModelProducer(cluster, "flood-" + index, generator, timing, 2_000_000);
      }
    }

    long countResults() {
      long startOffset = subscriber.getDurableOffset();
      cluster.scheduler.runFor(INTERVAL);
      return subscriber.getDurableOffset() - startOffset;
    }

    long countUnthrottledResults() {
      quietProducer.stopGenerating();
      cluster.scheduler.runFor(Duration.ofSeconds(6));
      return countResults();
    }

    @Override
    public void recordRefusal(String producerId) {
      refusalCount++;
    }

    @Override
    public void recordLatency(long latencyNanos) {
      maxAnswerNanos = Math.max(maxAnswerNanos, latencyNanos);
      pendingCommits.add(
          new Commit(
              cluster.history.getExpectedResults().getEndOffset(),
              cluster.scheduler.getNowNanos() - latencyNanos));
    }

    private void recordOutput() {
      pendingCommits.removeIf(commit -> commit.endOffset() <= subscriber.getDurableOffset());
      Commit oldest = pendingCommits.peek();
      if (oldest != null) {
        maxResultNanos =
            Math.max(maxResultNanos, cluster.scheduler.getNowNanos() - oldest.sentNanos());
      }
    }
  }
}
