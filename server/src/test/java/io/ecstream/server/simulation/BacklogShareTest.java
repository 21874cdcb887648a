package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At the backlog bound, a producer is judged by the events that it has in the backlog (P7). */
final class BacklogShareTest implements ModelProducer.Listener {
  private static final long MAX_BACKLOG_BYTES = 8 << 20;
  private static final long FLOOD_GAP_NANOS = 1_000_000;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          CongestionTest.createScenario()
              .withLimits(MAX_BACKLOG_BYTES, Scenario.UNREACHED_QUEUE_BYTES));
  private final EventGenerator generator =
      new EventGenerator(new SplittableRandom(1), cluster.config.job());
  private int answerCount;
  private int refusalCount;

  @BeforeEach
  void startNodes() {
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }

  @Test
  void floodStaysRefusedAfterTheSourcesRestart() {
    var _ = new ModelProducer(cluster, "flood", generator, _ -> {}, FLOOD_GAP_NANOS);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(getBacklogFraction()).isBetween(0.74, 0.76);

    for (SimulatedNode source : cluster.getNodes(NodeRole.SOURCE)) {
      source.restart();
      cluster.scheduler.runFor(Duration.ofSeconds(5));
    }

    assertThat(getBacklogFraction()).isBetween(0.74, 0.76);
  }

  @Test
  void producerWhoseEventsAreConsumedIsAcceptedBesideAFlood() {
    ModelProducer backfill =
        new ModelProducer(cluster, "quiet", generator, _ -> {}, FLOOD_GAP_NANOS);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    backfill.stop();
    long backfillEndOffset = cluster.history.getState().getOrder().getNextOffset();
    var _ = new ModelProducer(cluster, "flood", generator, _ -> {}, FLOOD_GAP_NANOS);
    for (int step = 1; step <= 20; step++) {
      commitPosition(backfillEndOffset * step / 20);
      cluster.scheduler.runFor(Duration.ofSeconds(1));
    }
    assertThat(getBacklogFraction()).isBetween(0.74, 0.76);

    var _ = new ModelProducer(cluster, "quiet", generator, this, 100_000_000);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(refusalCount).isZero();
    assertThat(answerCount).isGreaterThan(10);
  }

  @Test
  void producerIsNotChargedForTheUnscoredPayloadOfAFlood() {
    ModelProducer backfill = new ModelProducer(cluster, "quiet", generator, _ -> {}, 10_000_000);
    for (int step = 0; step < 1000 && getBacklogFraction() < 0.21; step++) {
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }
    backfill.stop();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    var _ = new ModelProducer(cluster, "flood", generator, _ -> {}, FLOOD_GAP_NANOS);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(getBacklogFraction()).isBetween(0.74, 0.76);

    var _ = new ModelProducer(cluster, "quiet", generator, this, 100_000_000);
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(refusalCount).isZero();
    assertThat(answerCount).isGreaterThan(10);
  }

  @Override
  public void recordRefusal(String producerId) {
    refusalCount++;
  }

  @Override
  public void recordLatency(long latencyNanos) {
    answerCount++;
  }

  private double getBacklogFraction() {
    return (double) cluster.history.getState().getBacklogBytes() / MAX_BACKLOG_BYTES;
  }

  private void commitPosition(long nextOffset) {
    CommitPositionRequest request =
        CommitPositionRequest.newBuilder()
            .setSubscription("default")
            .setNextOffset(nextOffset)
            .build();
    ClientCall<Subscription> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            _ -> {},
            status -> {
              throw status.asRuntimeException();
            });
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().commitPosition(request, new ClientConnection(), call));
  }
}
