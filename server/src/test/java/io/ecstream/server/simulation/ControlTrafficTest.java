package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.NodeMessage.KindCase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the messages per second that carry no events, and prints the count of every kind. */
final class ControlTrafficTest {
  private static final Set<KindCase> CONTROL_KINDS =
      EnumSet.of(
          KindCase.PROPOSE,
          KindCase.CONSENSUS_CONTROL,
          KindCase.COMMIT_ANNOUNCEMENT,
          KindCase.WITNESS_REPORT,
          KindCase.METADATA_ENTRIES,
          KindCase.FOLLOW_METADATA,
          KindCase.SINK_PROGRESS,
          KindCase.COPY_REPORT,
          KindCase.PING,
          KindCase.PONG);

  /** With two producers per source, each source has a request for almost every run. */
  private static final long MEAN_REQUEST_GAP_NANOS_PER_SOURCE = 2_000_000;

  @ParameterizedTest
  @CsvSource({"2, 1, 4600, 900", "16, 4, 40000, 8000"})
  void sendsFewControlMessages(
      int sourceCount, int pairCount, int maxLoadedCount, int maxIdleCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            CongestionTest.createScenario(Plan.AUTO, sourceCount).withSinkPairs(pairCount));
    EventGenerator generator = new EventGenerator(new SplittableRandom(1), cluster.config.job());
    long gapNanos = MEAN_REQUEST_GAP_NANOS_PER_SOURCE * sourceCount;
    List<ModelProducer> producers = new ArrayList<>();
    for (int index = 0; index < 2 * sourceCount; index++) {
      producers.add(new ModelProducer(cluster, "producer-" + index, generator, _ -> {}, gapNanos));
    }
    ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
    cluster.getAllNodes().forEach(SimulatedNode::start);

    int loadedCount = countControlMessages(cluster, sourceCount + " sources, loaded");
    producers.forEach(ModelProducer::stopGenerating);
    int idleCount = countControlMessages(cluster, sourceCount + " sources, idle");

    assertThat(subscriber.getDurableOffset())
        .isGreaterThan(5000)
        .isEqualTo(cluster.history.getExpectedResults().getEndOffset());
    assertThat(loadedCount).as("under load").isLessThan(maxLoadedCount);
    assertThat(idleCount).as("without load").isLessThan(maxIdleCount);
  }

  /** Counts for one second, once the cluster is in a steady state. */
  private static int countControlMessages(SimulatedCluster cluster, String description) {
    cluster.scheduler.runFor(Duration.ofMillis(1500));
    var _ = cluster.network.takeSentKinds();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    Multiset<KindCase> kinds = cluster.network.takeSentKinds();
    int controlCount = Multisets.filter(kinds, CONTROL_KINDS::contains).size();
    System.out.printf(
        "traffic of %s: %d control messages in %s%n", description, controlCount, kinds);
    return controlCount;
  }
}
