package io.ecstream.server.metadata.replica;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.StartSegment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataReplicaTest {
  private static final ByteString FIRST =
      Proposal.newBuilder().setNodeId("first").build().toByteString();
  private static final ByteString OTHER =
      Proposal.newBuilder().setNodeId("other").build().toByteString();

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random, 1 << 30);
  private final Scheduler scheduler = new Scheduler();
  private final MetadataReplica replica = startReplica(scheduler);

  @BeforeEach
  void applyFirstProposal() {
    replica.handleSnapshot(MetadataSnapshot.getDefaultInstance());
    replica.handleEntries("controller-0", MetadataEntries.newBuilder().addProposals(FIRST).build());
  }

  @Test
  void refusesEntriesWhoseAlreadyAppliedPartDiffers() {
    MetadataEntries entries =
        MetadataEntries.newBuilder().addProposals(OTHER).addProposals(FIRST).build();

    assertThatThrownBy(() -> replica.handleEntries("controller-0", entries))
        .hasMessageContaining("contradicts");
    assertThat(replica.getState().getAppliedCount()).isEqualTo(1);
  }

  /** Its reports would otherwise lack an entry that it has applied. */
  @ParameterizedTest
  @CsvSource({"6, 1", "7, 2"})
  void appliesNoEntryOfATermBelowItsFence(long term, long expectedCount) {
    replica.handleAnnouncement(
        "controller-0", HistoryPosition.newBuilder().setTerm(7).setIsFence(true).build());

    replica.handleEntries(
        "controller-0",
        createPositionAfter(FIRST).toBuilder()
            .addProposals(OTHER)
            .setPosition(createAnnouncement(term, 2, 0))
            .build());

    assertThat(replica.getState().getAppliedCount()).isEqualTo(expectedCount);
  }

  @Test
  void comparesTheStoredMarkByHashAfterARestart() {
    scheduler.runFor(Duration.ofSeconds(2));
    MetadataReplica restarted = startReplica(new Scheduler());

    restarted.handleEntries("controller-0", createPositionAfter(FIRST));
    assertThatThrownBy(() -> restarted.handleEntries("controller-0", createPositionAfter(OTHER)))
        .hasMessageContaining("contradicts");
  }

  /** The snapshot is later than the mark, so no message has the mark's own hash. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyASnapshotThatContinuesItsHistory(boolean isRestarted) {
    scheduler.runFor(Duration.ofSeconds(2));
    replica.handleEntries(
        "controller-0",
        createPositionAfter(FIRST).toBuilder().addProposals(createSegmentStart(1)).build());
    scheduler.runFor(Duration.ofMillis(200));
    MetadataSnapshot continuation = createSnapshot(FIRST, createSegmentStart(1), OTHER);
    MetadataSnapshot restored = createSnapshot(FIRST, createSegmentStart(2), OTHER, OTHER);
    MetadataReplica tested = isRestarted ? startReplica(new Scheduler()) : replica;

    assertThatThrownBy(() -> tested.handleSnapshot(restored)).hasMessageContaining("contradicts");

    MetadataReplica restarted = startReplica(new Scheduler());
    restarted.handleSnapshot(continuation);
    assertThat(restarted.getState().getAppliedCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAShorterHistoryOnlyIfItCannotBeAPrefix(boolean isRestarted) {
    ByteString segmentStart =
        Proposal.newBuilder()
            .setStartSegment(StartSegment.newBuilder().setToken(1).setTerm(5))
            .build()
            .toByteString();
    replica.handleEntries(
        "controller-0",
        createPositionAfter(FIRST).toBuilder()
            .addAllProposals(List.of(segmentStart, OTHER, OTHER))
            .build());
    scheduler.runFor(Duration.ofSeconds(2));
    MetadataReplica tested = isRestarted ? startReplica(new Scheduler()) : replica;

    tested.handleAnnouncement("controller-0", createAnnouncement(4, 1, 0));
    tested.handleAnnouncement("controller-0", createAnnouncement(6, 3, 1));
    tested.handleAnnouncement("controller-0", createAnnouncement(7, 5, 2));
    assertThatThrownBy(() -> tested.handleAnnouncement("controller-0", createAnnouncement(7, 2, 2)))
        .hasMessageContaining("contradicts the 4 entries");
  }

  @Test
  void asksOneControllerInTurnWhileEntriesArriveAndAllOnceTheyStop() {
    List<String> controllerIds = List.of("controller-0", "controller-1", "controller-2");
    RecordingNetwork network = new RecordingNetwork();
    SimulatedDisk emptyDisk = new SimulatedDisk(random, 1 << 30);
    SimulatedProcess process =
        new SimulatedProcess("sink-1", new Scheduler(), random, network, emptyDisk);
    MetadataReplica follower =
        new MetadataReplica(
            process,
            createConfig(
                null,
                controllerIds.stream()
                    .map(id -> createNode(id, "127.0.0.1:1"))
                    .toArray(NodeConfig[]::new)),
            NodeStorage.open(process, emptyDisk).historyLog());
    long nowNanos = process.getNanoTime();

    for (int appliedCount = 1; appliedCount <= controllerIds.size(); appliedCount++) {
      follower.handleSnapshot(MetadataSnapshot.newBuilder().setAppliedCount(appliedCount).build());
      nowNanos += Timeouts.FOLLOW_KEEPALIVE_INTERVAL_NANOS;
      follower.poll(nowNanos);
    }
    assertOneFollowRequestEach(network, controllerIds);

    follower.poll(nowNanos + Timeouts.FOLLOW_INTERVAL_NANOS);
    assertOneFollowRequestEach(network, controllerIds);
  }

  private static void assertOneFollowRequestEach(RecordingNetwork network, List<String> nodeIds) {
    for (String nodeId : nodeIds) {
      assertThat(network.takeMessages(nodeId))
          .filteredOn(NodeMessage::hasFollowMetadata)
          .hasSize(1);
    }
  }

  private static ByteString createSegmentStart(long token) {
    return Proposal.newBuilder()
        .setStartSegment(StartSegment.newBuilder().setToken(token))
        .build()
        .toByteString();
  }

  private static HistoryPosition createAnnouncement(long term, long entryCount, long segmentToken) {
    return HistoryPosition.newBuilder()
        .setTerm(term)
        .setEntryCount(entryCount)
        .setSegmentToken(segmentToken)
        .build();
  }

  private static MetadataSnapshot createSnapshot(ByteString... proposals) {
    MetadataState state = new MetadataState();
    List.of(proposals).forEach(state::applyProposal);
    return state.toSnapshot();
  }

  private static MetadataEntries createPositionAfter(ByteString proposal) {
    return MetadataEntries.newBuilder()
        .setAppliedCount(1)
        .setHistoryHash(Histories.extendHash(0, proposal))
        .build();
  }

  private MetadataReplica startReplica(Scheduler clock) {
    SimulatedProcess process =
        new SimulatedProcess(
            "sink-0",
            clock,
            random,
            new SimulatedNetwork(clock, random).getEndpoint("sink-0"),
            disk);
    NodeStorage storage = NodeStorage.open(process, disk);
    MetadataReplica started =
        new MetadataReplica(
            process,
            createConfig(null, createNode("controller-0", "127.0.0.1:1")),
            storage.historyLog());
    process.startPolling(
        () -> {
          started.poll(clock.getNowNanos());
          storage.poll();
          return 10_000_000;
        });
    return started;
  }
}
