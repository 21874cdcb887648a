package io.ecstream.server.metadata.replica;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.StartSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The replica starts with two entries, which begin the segments with the tokens 11 and 22. */
final class HistoryFilterTest {
  private static final long MAX_QUEUE_BYTES = 1 << 20;

  private final MetadataReplica replica = createReplica();
  private final List<NodeMessage> acceptedMessages = new ArrayList<>();
  private final HistoryFilter filter =
      new HistoryFilter(replica, MAX_QUEUE_BYTES, this::handleMessage);

  @BeforeEach
  void startSegments() {
    replica.handleSnapshot(MetadataSnapshot.getDefaultInstance());
    startSegment(11);
    startSegment(22);
  }

  @ParameterizedTest
  @CsvSource({"11, 1, true", "11, 2, false", "22, 2, true", "22, 9, true", "33, 2, false"})
  void acceptsOnlyAPrefixOrAContinuationOfTheLastSegment(
      long token, long entryCount, boolean isAccepted) {
    filter.handleMessage("source-0", createHandoff(token, entryCount));

    assertThat(acceptedMessages).hasSize(isAccepted ? 1 : 0);
  }

  /** Its sender may have received results of the discarded entries before those entries. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "11, 1, false", "22, 2, true"})
  void acceptsNoPrefixFromBeforeARestore(long token, long entryCount, boolean isAccepted) {
    startSegment(33);
    MetadataSnapshot.Builder snapshot = replica.getState().toSnapshot().toBuilder();
    snapshot.getLineageBuilder(snapshot.getLineageCount() - 2).setIsRestore(true);
    MetadataReplica restored = createReplica();
    restored.handleSnapshot(snapshot.build());

    new HistoryFilter(restored, MAX_QUEUE_BYTES, this::handleMessage)
        .handleMessage("sink-1", createHandoff(token, entryCount));

    assertThat(acceptedMessages).hasSize(isAccepted ? 1 : 0);
  }

  @Test
  void deliversADeferredMessageOnceItsSegmentIsApplied() {
    filter.handleMessage("source-0", createHandoff(33, 3));
    filter.handleMessage("source-1", createHandoff(44, 3));

    startSegment(33);
    startSegment(55);

    assertThat(acceptedMessages).containsExactly(createHandoff(33, 3));
  }

  @Test
  void evictsTheOldestDeferredMessages() {
    for (int entryCount = 3; entryCount <= 1000; entryCount++) {
      filter.handleMessage("source-0", createHandoff(33, entryCount));
    }

    startSegment(33);

    assertThat(acceptedMessages).hasSizeLessThan(100).endsWith(createHandoff(33, 1000));
  }

  @Test
  void acceptsADispatchRequestBeforeTheClusterIsDefined() {
    NodeMessage request =
        createHandoff(33, 3).toBuilder()
            .setDispatchRequest(DispatchRequest.getDefaultInstance())
            .build();

    filter.handleMessage("sink-1", request);

    assertThat(acceptedMessages).containsExactly(request);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "DISPATCH_REQUEST",
        "MANIFESTS",
        "PIECES",
        "MODEL_VERSIONS",
        "HANDOFF",
        "TRAINED_MODELS",
        "RESULT_SHIPMENT",
        "FETCHED_RESULTS",
        "SINK_PROGRESS",
        "COPY_REPORT"
      })
  void sendsThePositionOfTheReplica(NodeMessage.KindCase kind) {
    var field = NodeMessage.getDescriptor().findFieldByNumber(kind.getNumber());
    NodeMessage.Builder message = NodeMessage.newBuilder();
    message.setField(field, message.newBuilderForField(field).build());
    RecordingNetwork network = new RecordingNetwork();

    assertThat(new HistoryNetwork(network, replica).send("sink-1", message.build())).isTrue();

    assertThat(network.takeMessages("sink-1"))
        .containsExactly(message.setHistoryPosition(createPosition(22, 2)).build());
  }

  private void handleMessage(String senderId, NodeMessage message) {
    if (message.hasMetadataEntries()) {
      replica.handleEntries(senderId, message.getMetadataEntries());
    } else {
      acceptedMessages.add(message);
    }
  }

  private void startSegment(long token) {
    Proposal proposal =
        Proposal.newBuilder().setStartSegment(StartSegment.newBuilder().setToken(token)).build();
    MetadataEntries.Builder entries =
        MetadataEntries.newBuilder()
            .setAppliedCount(replica.getState().getAppliedCount())
            .setHistoryHash(replica.getState().getHistoryHash())
            .addProposals(proposal.toByteString());
    filter.handleMessage(
        "controller-0", NodeMessage.newBuilder().setMetadataEntries(entries).build());
  }

  private static NodeMessage createHandoff(long token, long entryCount) {
    return NodeMessage.newBuilder()
        .setHandoff(Handoff.getDefaultInstance())
        .setHistoryPosition(createPosition(token, entryCount))
        .build();
  }

  private static HistoryPosition createPosition(long token, long entryCount) {
    return HistoryPosition.newBuilder().setSegmentToken(token).setEntryCount(entryCount).build();
  }

  private static MetadataReplica createReplica() {
    SplittableRandom random = new SplittableRandom(1);
    Scheduler scheduler = new Scheduler();
    SimulatedDisk disk = new SimulatedDisk(random, 1 << 30);
    SimulatedProcess process =
        new SimulatedProcess(
            "sink-0",
            scheduler,
            random,
            new SimulatedNetwork(scheduler, random).getEndpoint("sink-0"),
            disk);
    return new MetadataReplica(
        process,
        createConfig(null, createNode("controller-0", "127.0.0.1:1")),
        NodeStorage.open(process, disk).historyLog());
  }
}
