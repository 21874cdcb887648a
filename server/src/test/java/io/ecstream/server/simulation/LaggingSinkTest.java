package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.sink.SinkRole;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** sink-0 has missed messages, and sink-1 fails before it has supplied the results. */
final class LaggingSinkTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 4_000_000);

  @ParameterizedTest
  @ValueSource(longs = {0, 4, 8, 12, 16})
  void recomputesTheMissedResultsIfTheOtherSinkIsKilled(long delayMillis) {
    dropMessagesToFirstSink();
    run.runForMillis(delayMillis);

    run.cluster.getNode("sink-1").crash();

    assertOutputResumes();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4, 8, 12, 16})
  void recomputesTheMissedResultsIfTheOtherSinkReportsButReceivesNothing(long delayMillis) {
    dropMessagesToFirstSink();
    run.runForMillis(delayMillis);

    var _ = run.cluster.network.addPartition((_, receiverId) -> receiverId.equals("sink-1"));

    assertOutputResumes();
  }

  /** The subscriber stops, so that the cluster's checkpoint stays before the missed results. */
  private void dropMessagesToFirstSink() {
    run.subscriber.setReading(false);
    Runnable removePartition =
        run.cluster.network.addPartition((_, receiverId) -> receiverId.equals("sink-0"));
    run.runForMillis(100);
    removePartition.run();
  }

  private void assertOutputResumes() {
    run.subscriber.setReading(true);
    run.runForMillis(100);
    long endOffset = run.getOrder().getNextOffset();

    run.runForMillis(900);

    SinkRole sink = (SinkRole) run.cluster.getNode("sink-0").findInstance().orElseThrow().role();
    assertThat(sink.getCheckpoint().getNextOffset()).as("output").isGreaterThan(endOffset);
    assertThat(run.subscriber.getDurableOffset()).as("output").isGreaterThan(endOffset);
  }
}
