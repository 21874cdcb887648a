package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.NodeMessage.KindCase;
import io.ecstream.server.wire.RecordReference;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that receives the others' reports late must not copy the data that they have. */
final class SlowReceiverTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 10_000_000);

  @ParameterizedTest
  @ValueSource(longs = {100, 300, 1000, 3000})
  void aSinkBehindASlowLinkBecomesNoHolder(long bytesPerSecond) {
    retainPayload();

    limitInput("sink-1", bytesPerSecond);
    run.runForMillis(15_000);

    assertThat(listRetainedRecords()).allMatch(record -> record.getHolderIdsCount() == 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 3000})
  void aLostHolderIsReplacedWhileASinkIsBehindASlowLink(long bytesPerSecond) {
    retainPayload();
    limitInput("sink-1", bytesPerSecond);
    run.runForMillis(2_000);

    run.destroyNode(run.cluster.getNode("source-0"));

    SimulatedNode sink = run.cluster.getNode("sink-0");
    run.waitUntil(
        "the copies on sink-0",
        () ->
            listRetainedRecords().stream()
                .allMatch(record -> sink.payloadTracker.isHeld(record.getId())));
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 300, 1000, 3000})
  void aSourceBehindASlowLinkFetchesNoResults(long bytesPerSecond) {
    run.subscriber.setReading(false);
    run.runForMillis(600);
    run.finishInput();
    run.runForMillis(2_000);

    limitInput("source-0", bytesPerSecond);
    var _ = run.cluster.network.takeSentKinds();
    run.runForMillis(15_000);

    assertThat(run.cluster.network.takeSentKinds()).doesNotContain(KindCase.FETCH_RESULTS);
  }

  private void retainPayload() {
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    run.runForMillis(600);
    run.finishInput();
    assertThat(listRetainedRecords()).hasSizeGreaterThan(20);
  }

  private void limitInput(String nodeId, long bytesPerSecond) {
    var _ =
        new GrayFaults(run.cluster)
            .limitLink(
                (senderId, receiverId) ->
                    receiverId.equals(nodeId) && !senderId.startsWith("controller"),
                bytesPerSecond);
  }

  private List<RecordReference> listRetainedRecords() {
    BatchOrder order = run.getOrder();
    return LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(batch -> order.getBatch(batch).getRecord())
        .toList();
  }
}
