package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.Role;
import io.ecstream.server.simulation.LoadedCluster.Figures;
import io.ecstream.server.sink.SinkRole;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void outputContinuesThrough20StallsOfASinksMetadata() {
    for (int stallIndex = 0; stallIndex < 20; stallIndex++) {
      run.cluster.scheduler.schedule(280_000_000, blockLinks("controller.*", "sink-0"));

      assertNoPause(run.measureInterval(Duration.ofMillis(810)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1"})
  void outputContinuesIfASinkGetsNoReplyDuringAPartitionOfThePair(String sinkId) {
    Runnable reconnectSinks = blockLinks("sink.*", "sink.*");
    var _ = blockLinks("processor.*", sinkId);
    Figures figures = run.measureInterval(FAULT_DURATION);
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(50);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    // Without the other's reports, each sink may request every micro-batch.
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(2);

    reconnectSinks.run();

    assertNoPause(run.measureInterval(FAULT_DURATION));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSinkThatOnlyCheckpointsHaveAdvancedTakesOverWithin300Millis(boolean closesConnection) {
    var _ = blockLinks("sink-0", "sink-1");
    Runnable restoreReplies = blockLinks("processor.*", "sink-1");
    run.cluster.scheduler.runFor(FAULT_DURATION);

    restoreReplies.run();
    NodeFaults faults = new NodeFaults(run.cluster);
    SimulatedNode sink = run.cluster.getNode("sink-0");
    var _ = closesConnection ? faults.killNode(sink) : faults.pauseNode(sink);

    long endOffset = run.cluster.history.getExpectedResults().getEndOffset();
    run.cluster.scheduler.runFor(Duration.ofMillis(300));

    SinkRole survivor =
        (SinkRole) run.cluster.getNode("sink-1").findInstance().orElseThrow().role();
    assertThat(survivor.getCheckpoint().getNextOffset()).as("takeover").isGreaterThan(endOffset);
  }

  @Test
  void aStalledSinkReportsItselfUnhealthyWithin300Millis() {
    Role sink = run.cluster.getNode("sink-0").findInstance().orElseThrow().role();
    assertThat(sink.isHealthy()).isTrue();

    var _ = blockLinks("processor.*", "sink.*");
    run.cluster.scheduler.runFor(Duration.ofMillis(300));

    assertThat(sink.isHealthy()).isFalse();
  }

  @Test
  void outputContinuesFor3SecondsBesideASinkWithAFullDisk() {
    run.cluster.getNode("sink-1").getDisk().setForeignBytes(SimulatedNode.DISK_BYTES);
    var _ = blockLinks("processor.*", "sink-0");

    assertNoPause(run.measureInterval(Duration.ofSeconds(3)));
  }

  @Test
  void workDoesNotMultiplyDuring10SecondsWithoutAReply() {
    assertBacklogDrains(blockLinks("processor.*", "sink.*"), Duration.ofSeconds(10));
  }

  @Test
  void workDoesNotMultiplyDuring60SecondsOfLateResults() {
    assertBacklogDrains(
        run.faults.limitLink((senderId, _) -> senderId.startsWith("processor"), 20_000).repair(),
        Duration.ofSeconds(60));
  }

  private Runnable blockLinks(String senders, String receivers) {
    return run.cluster.network.addPartition(
        (senderId, receiverId) -> senderId.matches(senders) && receiverId.matches(receivers));
  }

  private void assertOutputContinues(Runnable repair) {
    Figures duringFault = run.measureInterval(FAULT_DURATION);
    repair.run();
    Figures afterFault = run.measureInterval(RECOVERY_DURATION);

    assertNoPause(duringFault);
    assertNoPause(afterFault);
  }

  private static void assertNoPause(Figures figures) {
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(50);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.2);
  }

  private void assertBacklogDrains(Runnable repair) {
    assertBacklogDrains(repair, Duration.ofSeconds(3));
  }

  private void assertBacklogDrains(Runnable repair, Duration faultDuration) {
    run.cluster.scheduler.schedule(faultDuration.toNanos(), repair);

    Figures figures = run.measureInterval(faultDuration.plusSeconds(2));

    assertThat(figures.maxGapMillis()).as("the stall: %s", figures).isGreaterThan(1_000);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(2);
  }
}
