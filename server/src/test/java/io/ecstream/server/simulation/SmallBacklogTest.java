package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal producers at a backlog bound that holds only one or a few requests (P7). */
final class SmallBacklogTest {
  private static final List<String> PRODUCER_IDS = List.of("first", "second", "third");

  @ParameterizedTest
  @ValueSource(longs = {16 << 10, 64 << 10})
  void acknowledgesEveryProducerInEach10Seconds(long maxBacklogBytes) {
    for (long seed = 0; seed < 2; seed++) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              new SplittableRandom(seed),
              CongestionTest.createScenario()
                  .withLimits(maxBacklogBytes, Scenario.UNREACHED_QUEUE_BYTES));
      EventGenerator generator = new EventGenerator(cluster.random, cluster.config.job());
      AcknowledgementCounter counter = new AcknowledgementCounter(HashMultiset.create());
      for (String producerId : PRODUCER_IDS) {
        var _ = new ModelProducer(cluster, producerId, generator, counter, 2_000_000);
      }
      var _ = new ModelSubscriber(cluster, "default", () -> {});
      cluster.getAllNodes().forEach(SimulatedNode::start);

      for (int interval = 0; interval < 2; interval++) {
        counter.producerIds().clear();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(counter.producerIds().elementSet())
            .as("seed %d", seed)
            .containsAll(PRODUCER_IDS);
      }
    }
  }

  private record AcknowledgementCounter(Multiset<String> producerIds)
      implements ModelProducer.Listener {
    @Override
    public void recordAcknowledgement(String producerId) {
      producerIds.add(producerId);
    }

    @Override
    public void recordLatency(long latencyNanos) {}
  }
}
