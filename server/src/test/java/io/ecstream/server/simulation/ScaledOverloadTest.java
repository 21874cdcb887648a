package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.ScaledCluster.Link;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P9 and P7 with 3 to 8 sources, on rate-limited links with a round trip of 6 ms. */
final class ScaledOverloadTest {
  private static final int DELAY_MILLIS = 3;

  @ParameterizedTest
  @CsvSource({"3, 3000000, 10", "4, 2000000, 10", "8, 1000000, 6"})
  void anOverloadDoesNotLowerTheOutput(int sourceCount, long bytesPerSecond, int producerCount) {
    ScaledCluster run =
        new ScaledCluster(1, sourceCount, DELAY_MILLIS, Link.SOURCE_OUTPUT, bytesPerSecond);

    assertOutputUnderOverload(run, producerCount);
  }

  /** Proposals wait in one queue with the copies and the pieces, as in a router. */
  @Test
  @ExpectedFailure("an overload lowers the output if it delays the sources' proposals")
  void anOverloadDoesNotLowerTheOutputOnLinksWithASharedQueue() {
    // Over half of the seeds fail, so an unrelated change of the schedule does not let all pass.
    for (long seed = 1; seed <= 20; seed++) {
      ScaledCluster run =
          new ScaledCluster(seed, 4, DELAY_MILLIS, Link.PROCESSOR_OUTPUT, 400_000_000);
      for (String sourceId : run.cluster.config.getNodeIds(NodeRole.SOURCE)) {
        var _ =
            new GrayFaults(run.cluster)
                .limitLinkWithSharedQueue((senderId, _) -> senderId.equals(sourceId), 2_000_000);
      }

      assertOutputUnderOverload(run, 10);
    }
  }

  /** The smallest credit window takes these links longer than the timeout of a scoring outage. */
  @Test
  @ExpectedFailure("an overload can stop the output if the sources' links carry only 100 kB/s")
  void anOverloadDoesNotStopTheOutputOnVerySlowLinks() {
    for (long seed = 1; seed <= 8; seed++) {
      ScaledCluster run = new ScaledCluster(seed, 4, DELAY_MILLIS, Link.SOURCE_OUTPUT, 100_000);
      long sustainedRate = run.measureInterval(3).resultsPerSecond();

      run.setProducerCount(20);
      run.measureInterval(5);

      assertThat(run.measureInterval(4).resultsPerSecond()).isGreaterThanOrEqualTo(sustainedRate);
    }
  }

  /** The pauses model the wait for a core. With more credit, about 15,000 events/s are scored. */
  @Test
  void anOverloadUsesTheCapacityWithoutSpareCpu() {
    assertOutputWithoutSpareCpu(4);
  }

  @Test
  void anOverloadReachesTheCapacityWithin2SecondsWithoutSpareCpu() {
    assertOutputWithoutSpareCpu(2);
  }

  @Test
  @ExpectedFailure("sources also follow the longer window of a sink that lacks CPU time")
  void aQuietProducerKeepsItsLatencyInAFloodWhileOneSinkLacksCpu() {
    for (long seed = 1; seed <= 4; seed++) {
      ScaledCluster run = new ScaledCluster(seed, 2, 0, Link.PROCESSOR_OUTPUT, 100_000);
      run.setProducerCount(25);
      run.measureInterval(7);

      var _ =
          new GrayFaults(run.cluster)
              .pauseInDutyCycle(
                  run.cluster.getNode("sink-0"), Duration.ofMillis(70), Duration.ofMillis(30));

      assertThat(run.measureInterval(6).quietLatencyMillis())
          .as("seed %d", seed)
          .isBetween(1L, 200L);
    }
  }

  @ParameterizedTest
  @CsvSource({"4", "8"})
  void aFloodDelaysAQuietProducerByAtMost240Millis(int sourceCount) {
    ScaledCluster run =
        new ScaledCluster(1, sourceCount, DELAY_MILLIS, Link.PROCESSOR_OUTPUT, 400_000);
    run.setProducerCount(20);
    run.measureInterval(1);
    long baseLatencyMillis = run.measureInterval(2).quietLatencyMillis();

    run.setProducerCount(60);
    run.measureInterval(3);

    assertThat(run.measureInterval(3).quietLatencyMillis()).isBetween(1L, baseLatencyMillis + 240);
  }

  private static void assertOutputUnderOverload(ScaledCluster run, int producerCount) {
    run.setProducerCount(producerCount);
    run.measureInterval(1);
    long sustainedRate = run.measureInterval(2).resultsPerSecond();

    run.setProducerCount(120);
    run.measureInterval(3);

    assertThat(run.measureInterval(4).resultsPerSecond()).isGreaterThanOrEqualTo(sustainedRate);
  }

  /** Measures the second interval of {@code intervalSeconds}. */
  private static void assertOutputWithoutSpareCpu(int intervalSeconds) {
    ScaledCluster run = new ScaledCluster(1, 4, 0, Link.PROCESSOR_OUTPUT, 400_000);
    for (SimulatedNode node : run.cluster.getAllNodes()) {
      var _ =
          new GrayFaults(run.cluster)
              .pauseInDutyCycle(node, Duration.ofMillis(40), Duration.ofMillis(5));
    }

    run.setProducerCount(60);
    run.measureInterval(intervalSeconds);

    assertThat(run.measureInterval(intervalSeconds).resultsPerSecond()).isGreaterThan(10_000);
  }
}
