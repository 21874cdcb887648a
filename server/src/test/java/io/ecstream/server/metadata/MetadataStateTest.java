package io.ecstream.server.metadata;

import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_COMMITTED;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_FENCED;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_INVALID;
import static io.ecstream.protocol.v1.ProduceResponse.Status.STATUS_REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.RowRange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
  private static final long MAX_BACKLOG_BYTES = 30_000;

  private final MetadataState state = new MetadataState();

  @BeforeEach
  void openSessions() {
    List.of("source", "sink-0", "sink-1").forEach(this::openSession);
    openProducer("a", 1, 0);
    openProducer("b", 1, 0);
  }

  @Test
  void acceptsOrRejectsEachRangeOfARecordByItself() {
    commitRecord(0, createRange("a", 1, 0));
    openProducer("a", 2, 1);

    List<ProduceResponse> responses =
        commitRecord(
            1,
            createRange("a", 1, 10),
            createRange("b", 1, 0),
            createRange("b", 1, 0),
            createRange("b", 1, 20),
            createRange("b", 1, 5));

    assertThat(responses)
        .extracting(ProduceResponse::getStatus)
        .containsExactly(
            STATUS_FENCED, STATUS_COMMITTED, STATUS_COMMITTED, STATUS_REFUSED, STATUS_INVALID);
    assertThat(responses.getFirst().getCommittedSequence()).isEqualTo(10);
    assertThat(state.getOrder().getBatch(1).getAcceptedRowsList())
        .containsExactly(RowRange.newBuilder().setFirstRow(10).setRowCount(10).build());
    assertThat(state.getOrder().getNextOffset()).isEqualTo(20);
  }

  @Test
  void keepsADelayedOpenFromFencingItsSuccessor() {
    assertThat(openProducer("a", 2, 1).getEpoch()).isEqualTo(2);
    assertThat(openProducer("a", 1, 0).getIsOpened()).isFalse();
    assertThat(openProducer("a", 2, 1))
        .extracting(OpenProducerResponse::getIsOpened, OpenProducerResponse::getEpoch)
        .containsExactly(true, 2L);
  }

  @Test
  void ignoresDuplicateAndSealedProposals() {
    Proposal first = createProposal("source", createCommit(0, createRange("a", 1, 0)));
    assertThat(state.applyProposal(first.toByteString()).outcomes()).hasSize(1);
    assertThat(state.applyProposal(first.toByteString()).outcomes()).isEmpty();

    Proposal delayed = createProposal("source", createCommit(1, createRange("a", 1, 10)));
    assertThat(state.isRecordObsolete(createRecordId(1))).isFalse();
    openSession("source");
    assertThat(state.applyProposal(delayed.toByteString()).outcomes()).isEmpty();
    assertThat(state.isRecordObsolete(createRecordId(1))).isTrue();
    assertThat(state.isRecordObsolete(createRecordId(0))).isFalse();
  }

  @Test
  void releasesPayloadOnlyWhenBothSinksHaveSyncedItsResults() {
    commitRecord(0, createRange("a", 1, 0));
    reportProgress("sink-0", 10);
    openSession("sink-0");
    reportProgress("sink-1", 10);
    assertThat(state.isRecordObsolete(createRecordId(0))).isFalse();

    reportProgress("sink-0", 10);
    assertThat(state.isRecordObsolete(createRecordId(0))).isTrue();
    assertThat(state.getBacklogBytes()).isPositive();
  }

  @Test
  void refusesWhileTooManyMicroBatchesAreRetained() {
    int limit = LimitSets.MAX_RETAINED_SPANS;
    for (int index = 0; index <= limit; index++) {
      Command.Builder command = createCommit(index, createRange("a", 1, index * 10L));
      command.getCommitRecordBuilder().setMaxBacklogBytes(Long.MAX_VALUE);
      applyCommand("source", command);
    }

    assertThat(state.getOrder().getNextBatch()).isEqualTo(limit);
    assertThat(state.getProducers().getCommittedSequence("a")).isEqualTo(limit * 10L);
  }

  @Test
  void refusesAtTheBacklogBoundUntilResultsAreConsumed() {
    for (int index = 0; index < 3; index++) {
      commitRecord(index, createRange("a", 1, index * 10L));
    }
    assertThat(commitRecord(3, createRange("a", 1, 30)).getFirst().getStatus())
        .isEqualTo(STATUS_REFUSED);

    applyCommand(
        "sink-0",
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder().setSubscription("default").setNextOffset(30)));
    assertThat(commitRecord(4, createRange("a", 1, 30)).getFirst().getStatus())
        .isEqualTo(STATUS_COMMITTED);
  }

  @Test
  void restoresFromASnapshotAndRefusesAnotherJob() {
    commitRecord(0, createRange("a", 1, 0));
    MetadataState restored = MetadataState.fromSnapshot(state.toSnapshot());

    assertThat(restored.toSnapshot()).isEqualTo(state.toSnapshot());
    assertThat(restored.getBacklogBytes()).isEqualTo(state.getBacklogBytes());
    assertThatThrownBy(() -> restored.verifyDefinition("other"))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("other");
  }

  private void openSession(String nodeId) {
    OpenSession.Builder request =
        OpenSession.newBuilder()
            .setExpectedIncarnation(state.getSession(nodeId).getIncarnation())
            .setDefinition(
                ClusterDefinition.newBuilder()
                    .setFormatVersion(MetadataState.FORMAT_VERSION)
                    .setJobFingerprint("job")
                    .addSubscriptions("default"));
    state.applyProposal(
        Proposal.newBuilder().setNodeId(nodeId).setOpenSession(request).build().toByteString());
  }

  private OpenProducerResponse openProducer(String producerId, long token, long expectedEpoch) {
    OpenProducerRequest.Builder request =
        OpenProducerRequest.newBuilder()
            .setProducerId(producerId)
            .setOwnerToken(token)
            .setExpectedEpoch(expectedEpoch);
    Outcome outcome = applyCommand("source", Command.newBuilder().setOpenProducer(request));
    return (OpenProducerResponse) ((Outcome.Answered) outcome).response();
  }

  private List<ProduceResponse> commitRecord(long index, ProducerRange... ranges) {
    return ((Outcome.RangeResponses) applyCommand("source", createCommit(index, ranges)))
        .responses();
  }

  private void reportProgress(String sinkId, long offset) {
    ReportSinkProgress.Builder report =
        ReportSinkProgress.newBuilder()
            .setSyncedOffset(offset)
            .setCheckpoint(Checkpoint.newBuilder().setNextBatch(1).setNextOffset(offset));
    applyCommand(sinkId, Command.newBuilder().setReportSinkProgress(report));
  }

  private Outcome applyCommand(String nodeId, Command.Builder command) {
    return state
        .applyProposal(createProposal(nodeId, command).toByteString())
        .outcomes()
        .getFirst();
  }

  private Proposal createProposal(String nodeId, Command.Builder command) {
    CommandList.Builder list =
        CommandList.newBuilder()
            .setIncarnation(state.getSession(nodeId).getIncarnation())
            .setSequence(state.getSession(nodeId).getNextSequence())
            .addCommands(command);
    return Proposal.newBuilder().setNodeId(nodeId).setCommandList(list).build();
  }

  private static Command.Builder createCommit(long index, ProducerRange... ranges) {
    return Command.newBuilder()
        .setCommitRecord(
            CommitRecord.newBuilder()
                .setRecord(
                    RecordReference.newBuilder().setId(createRecordId(index)).setPayloadBytes(1000))
                .addAllRanges(List.of(ranges))
                .setMaxBacklogBytes(MAX_BACKLOG_BYTES));
  }

  private static RecordId createRecordId(long index) {
    return RecordId.newBuilder().setSourceId("source").setIncarnation(1).setIndex(index).build();
  }

  private static ProducerRange createRange(String producerId, long epoch, long firstSequence) {
    return ProducerRange.newBuilder()
        .setProducerId(producerId)
        .setEpoch(epoch)
        .setFirstSequence(firstSequence)
        .setEventCount(10)
        .setResultBytes(300)
        .build();
  }
}
