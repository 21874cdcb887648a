package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import io.ecstream.core.plan.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * 1,500 Zipf-skewed producers of 1 to 10 events per request, at three sources. Their requests share
 * segments, and the duplicates of each failover make the commit reject rows in the middle of those.
 */
final class ManyProducersTest implements ModelProducer.Listener {
  private static final int PRODUCER_COUNT = 1500;
  private static final long BUSIEST_REQUEST_GAP_NANOS = 2_000_000;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), createScenario());
  private final ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
  private final List<SimulatedNode> sources = cluster.getNodes(NodeRole.SOURCE);
  private final List<ModelProducer> producers = new ArrayList<>();
  private int requestCount;
  private int refusalCount;
  private long maxAnswerNanos;

  @BeforeEach
  void startProducers() {
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(1), limitBatch(cluster.config.job(), 10), 0.02);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    for (int rank = 1; rank <= PRODUCER_COUNT; rank++) {
      long gapNanos = BUSIEST_REQUEST_GAP_NANOS * Math.min(rank, 100);
      producers.add(new ModelProducer(cluster, "scanner-" + rank, generator, this, gapNanos));
      producers.getLast().setRequestListener(_ -> requestCount++);
    }
    cluster.scheduler.runFor(Duration.ofMillis(500));
    producers.forEach(ModelProducer::takeMaxCommitDelay);
  }

  @Test
  void everyEventHasOneResultThroughAKillAndAPauseOfASource() {
    sources.get(0).crash();
    cluster.scheduler.runFor(Duration.ofMillis(500));
    sources.get(0).start();
    cluster.scheduler.runFor(Duration.ofMillis(500));
    SimulatedProcess paused = sources.get(1).findInstance().orElseThrow().process();
    paused.setPaused(true);
    cluster.scheduler.runFor(Duration.ofMillis(300));
    paused.setPaused(false);
    cluster.scheduler.runFor(Duration.ofMillis(300));

    assertCompleteOutput();
    assertTimelyAnswers();
  }

  @Test
  void aDelayThatAllSourcesShareCausesFewDuplicates() {
    cluster.network.setPropagationDelayNanos(10_000_000);
    cluster.scheduler.runFor(Duration.ofMillis(300));
    int earlierRequestCount = requestCount;
    int earlierAttemptCount = cluster.history.countAttempts();

    cluster.scheduler.runFor(Duration.ofMillis(700));

    double attemptsPerRequest =
        (double) (cluster.history.countAttempts() - earlierAttemptCount)
            / (requestCount - earlierRequestCount);
    assertThat(attemptsPerRequest).isLessThan(1.1);
    assertCompleteOutput();
  }

  @Test
  void producersLeaveASourceWithSlowLinksToTheControllers() {
    var _ =
        new GrayFaults(cluster)
            .limitLink(
                (senderId, receiverId) ->
                    senderId.equals("source-0") && receiverId.startsWith("controller"),
                100_000);

    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertCompleteOutput();
    assertTimelyAnswers();
  }

  /** An answer is timed from its attempt, and a commit from its request's submission. */
  private void assertTimelyAnswers() {
    assertThat(maxAnswerNanos).isBetween(1L, 200_000_000L);
    assertThat(
            producers.stream()
                .mapToLong(producer -> producer.takeMaxCommitDelay().toNanos())
                .max()
                .orElseThrow())
        .isBetween(1L, 200_000_000L);
  }

  private void assertCompleteOutput() {
    producers.forEach(ModelProducer::stopGenerating);
    cluster.scheduler.runFor(Duration.ofMillis(500));

    assertThat(producers).allMatch(ModelProducer::isFinished);
    assertThat(subscriber.getDurableOffset())
        .isGreaterThan(50_000)
        .isEqualTo(cluster.history.getExpectedResults().getEndOffset());
    assertThat(refusalCount).isZero();
  }

  @Override
  public void recordRefusal(String producerId) {
    refusalCount++;
  }

  @Override
  public void recordLatency(long latencyNanos) {
    maxAnswerNanos = Math.max(maxAnswerNanos, latencyNanos);
  }

  private static Scenario createScenario() {
    ClusterConfig config = CongestionTest.createScenario(Plan.AUTO, 3).config();
    return new Scenario(
        Scenario.Kind.CHAOS,
        new ClusterConfig(
            config.clusterId(),
            limitBatch(config.job(), 100),
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            config.settings(),
            null,
            config.nodes()),
        Scenario.UNREACHED_QUEUE_BYTES);
  }

  private static Job limitBatch(Job job, int maxBatchEvents) {
    return new Job(
        job.features(),
        job.initialWeights(),
        job.initialIntercept(),
        job.loss(),
        job.optimizer(),
        maxBatchEvents);
  }
}
