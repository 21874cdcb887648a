package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.simulation.LoadedCluster.Figures;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sink that lacks a part of its messages neither pauses the output nor doubles the work. */
final class SinkPairFaultTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(1);
  private static final Duration RECOVERY_DURATION = Duration.ofMillis(500);

  private final LoadedCluster run = new LoadedCluster(1);

  @ParameterizedTest
  @CsvSource({
    "sink.*, sink.*",
    "sink-0, sink-1",
    "sink-0, source.*",
    "processor.*, sink-0",
    "processor.*, sink-1",
    "controller.*, sink-0",
    "source.*, sink-0"
  })
  void outputContinuesThroughAPartitionAndItsEnd(String senders, String receivers) {
    assertOutputContinues(blockLinks(senders, receivers));
  }

  @Test
  void outputContinuesWhileTheMetadataOfASinkFallsBehind() {
    Fault fault =
        run.faults.limitLink(
            (senderId, receiverId) ->
                senderId.startsWith("controller") && receiverId.equals("sink-0"),
            10_000);

    assertOutputContinues(fault.repair());
  }

  @Test
  void outputContinuesThroughRepeatedStallsOfASink() {
    Fault fault =
        run.faults.pauseInDutyCycle(
            run.cluster.getNode("sink-0"), Duration.ofMillis(280), Duration.ofMillis(200));

    assertOutputContinues(fault.repair());
  }

  @Test
  void outputContinuesIfOneSinkGetsNoReplyAndTheDiskOfTheOtherIsFull() {
    run.cluster.getNode("sink-1").getDisk().setForeignBytes(SimulatedNode.DISK_BYTES);

    assertOutputContinues(blockLinks("processor.*", "sink-0"));
  }

  @Test
  void workDoesNotMultiplyWhileNeitherSinkGetsAReply() {
    assertBacklogDrains(blockLinks("processor.*", "sink.*"));
  }

  @Test
  void workDoesNotMultiplyWhileEachResultTakesLongerThanEveryTimeout() {
    assertBacklogDrains(
        run.faults.limitLink((senderId, _) -> senderId.startsWith("processor"), 20_000).repair());
  }

  private Runnable blockLinks(String senders, String receivers) {
    return run.cluster.network.addPartition(
        (senderId, receiverId) -> senderId.matches(senders) && receiverId.matches(receivers));
  }

  private void assertOutputContinues(Runnable repair) {
    Figures duringFault = run.measureInterval(FAULT_DURATION);
    repair.run();
    Figures afterFault = run.measureInterval(RECOVERY_DURATION);

    assertThat(new Figures[] {duringFault, afterFault})
        .allSatisfy(
            figures -> {
              assertThat(figures.maxGapMillis()).isLessThan(50);
              assertThat(figures.finalLagMillis()).isLessThan(200);
              assertThat(figures.dispatchesPerBatch()).isLessThan(1.2);
            });
  }

  private void assertBacklogDrains(Runnable repair) {
    run.cluster.scheduler.schedule(Duration.ofSeconds(3).toNanos(), repair);

    Figures figures = run.measureInterval(Duration.ofSeconds(5));

    assertThat(figures.maxGapMillis()).as("the stall: %s", figures).isGreaterThan(1_000);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(2);
  }
}
