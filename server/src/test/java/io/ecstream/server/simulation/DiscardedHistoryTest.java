package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.wire.FetchResults;
import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A node that was not stopped for a restore sends the sinks messages of the discarded history. A
 * second run supplies them, for micro-batches that the restored run has yet to commit.
 */
final class DiscardedHistoryTest {
  private final ScriptedRun restoredRun = new ScriptedRun(1, ScriptedRun.createNodes(2), 4_000_000);
  private final List<NodeMessage> discardedMessages = new ArrayList<>();

  @BeforeEach
  void recordDiscardedMessages() {
    ScriptedRun discardedRun = new ScriptedRun(2, ScriptedRun.createNodes(2), 4_000_000);
    long firstBatch = restoredRun.getOrder().getNextBatch() + 50;
    discardedRun.waitUntil(
        "micro-batch " + firstBatch, () -> discardedRun.getOrder().getNextBatch() > firstBatch);
    discardedRun
        .cluster
        .getNode("sink-0")
        .setMessageFilter(
            message -> {
              discardedMessages.add(message);
              return message;
            });
    discardedRun.subscriber.setReading(false);
    FetchResults.Builder request =
        FetchResults.newBuilder()
            .setFirstOffset(discardedRun.getOrder().getNextOffset())
            .setEndOffset(Long.MAX_VALUE);
    discardedRun.runForMillis(100);
    discardedRun
        .cluster
        .network
        .getEndpoint("sink-0")
        .send("sink-1", NodeMessage.newBuilder().setFetchResults(request).build());
    discardedRun.runForMillis(50);
    assertThat(discardedMessages)
        .anyMatch(NodeMessage::hasPieceReplies)
        .anyMatch(NodeMessage::hasManifests)
        .anyMatch(message -> message.getFetchedResults().getBatchesCount() > 0);
  }

  @Test
  void ignoresDiscardedMessagesWithoutMicroBatches() {
    assertResultsAreCorrectAfter("processor-0", NodeMessage.KindCase.PONG);
  }

  @Test
  void ignoresTheRepliesOfADiscardedHistory() {
    assertResultsAreCorrectAfter("processor-0", NodeMessage.KindCase.PIECE_REPLIES);
  }

  @Test
  void ignoresTheManifestsOfADiscardedHistory() {
    assertResultsAreCorrectAfter("source-0", NodeMessage.KindCase.MANIFESTS);
  }

  @Test
  void ignoresTheFetchedResultsOfADiscardedHistory() {
    assertResultsAreCorrectAfter("sink-1", NodeMessage.KindCase.FETCHED_RESULTS);
  }

  private void assertResultsAreCorrectAfter(String senderId, NodeMessage.KindCase kind) {
    for (SimulatedNode sink : restoredRun.cluster.getNodes(NodeRole.SINK)) {
      discardedMessages.stream()
          .filter(message -> message.getKindCase() == kind)
          .forEach(
              message ->
                  restoredRun
                      .cluster
                      .network
                      .getEndpoint(senderId)
                      .send(sink.config.id(), message));
    }

    restoredRun.runForMillis(1000);
    restoredRun.finishInput();
    restoredRun.consumeAllResults();
  }
}
