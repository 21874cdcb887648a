package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.simulation.LoadedCluster.Figures;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P8 for a source or sink that still works, but has a slow link or a slow disk. */
final class SlowNodeTest {
  enum Target {
    SOURCE,
    DRIVING_SINK,
    STANDBY_SINK
  }

  enum Direction {
    INPUT,
    OUTPUT
  }

  private final LoadedCluster run = new LoadedCluster(1);

  @ParameterizedTest
  @CsvSource({
    "DRIVING_SINK, INPUT, 1200000",
    "DRIVING_SINK, INPUT, 100000",
    "DRIVING_SINK, OUTPUT, 500000",
    "DRIVING_SINK, OUTPUT, 10000",
    "STANDBY_SINK, INPUT, 100000",
    "SOURCE, INPUT, 100000",
    "SOURCE, OUTPUT, 100000"
  })
  void outputKeepsUpDespiteASlowLink(Target target, Direction direction, long bytesPerSecond) {
    String nodeId = findNode(target).config.id();
    var _ =
        run.faults.limitLink(
            (senderId, receiverId) ->
                nodeId.equals(direction == Direction.INPUT ? receiverId : senderId),
            bytesPerSecond);
    assertOutputKeepsUp();
  }

  @ParameterizedTest
  @CsvSource({"SOURCE, 100", "SOURCE, 1500", "DRIVING_SINK, 1500"})
  void outputKeepsUpDespiteASlowDisk(Target target, long delayMillis) {
    var _ = run.faults.delayDisk(findNode(target), Duration.ofMillis(delayMillis));
    assertOutputKeepsUp();
  }

  private SimulatedNode findNode(Target target) {
    SimulatedNode driver = run.getDrivers().getFirst();
    return switch (target) {
      case SOURCE -> run.cluster.getNode("source-0");
      case DRIVING_SINK -> driver;
      case STANDBY_SINK -> run.cluster.getNextNode(driver);
    };
  }

  private void assertOutputKeepsUp() {
    Figures figures = run.measureInterval(Duration.ofMillis(2_500));
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(1_000);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.twoDriverMillis()).as("%s", figures).isLessThan(100);
  }
}
