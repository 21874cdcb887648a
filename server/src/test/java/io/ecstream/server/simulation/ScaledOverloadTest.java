package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.simulation.ScaledCluster.Link;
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
    run.setProducerCount(producerCount);
    run.measureInterval(1);
    long sustainedRate = run.measureInterval(2).resultsPerSecond();

    run.setProducerCount(120);
    run.measureInterval(3);

    assertThat(run.measureInterval(4).resultsPerSecond()).isGreaterThanOrEqualTo(sustainedRate);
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
}
