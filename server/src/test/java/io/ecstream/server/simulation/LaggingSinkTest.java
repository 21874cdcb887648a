package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.sink.SinkRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** sink-0 has missed messages, and sink-1 has a fault before it has supplied the results. */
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

  /** After a restore from a backup, the results of such a sink belong to a discarded history. */
  @Test
  void receivesNoResultsFromASinkWithoutControllers() {
    run.subscriber.setReading(false);
    var _ =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.startsWith("processor") && receiverId.equals("sink-0"));
    Runnable reconnectSinks =
        run.cluster.network.addPartition(
            (senderId, receiverId) -> senderId.equals("sink-1") && receiverId.equals("sink-0"));
    run.runForMillis(100);
    Runnable reconnectControllers =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.startsWith("controller") && receiverId.equals("sink-1"));
    run.finishInput();
    run.runForMillis(200);
    long laggingOffset = getComputedOffset("sink-0");
    assertThat(getComputedOffset("sink-1")).isGreaterThan(laggingOffset);

    reconnectSinks.run();
    run.runForMillis(200);
    assertThat(getComputedOffset("sink-0")).isEqualTo(laggingOffset);

    reconnectControllers.run();
    run.waitUntil(
        "every result on sink-0",
        () -> getComputedOffset("sink-0") == run.getOrder().getNextOffset());
    run.consumeAllResults();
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

    assertThat(getComputedOffset("sink-0")).as("output").isGreaterThan(endOffset);
    assertThat(run.subscriber.getDurableOffset()).as("output").isGreaterThan(endOffset);
  }

  private long getComputedOffset(String sinkId) {
    SinkRole sink = (SinkRole) run.cluster.getNode(sinkId).findInstance().orElseThrow().role();
    return sink.getCheckpoint().getNextOffset();
  }
}
