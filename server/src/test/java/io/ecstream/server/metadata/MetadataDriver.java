package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.producers.ProducerRegistry;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import io.grpc.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies single commands of one node to a {@link MetadataState}. */
public final class MetadataDriver {
  public MetadataState state = new MetadataState();

  /** Null creates proposals of format version 1. */
  public @Nullable MetadataLimits limits = LimitSets.createCurrent(8L << 30);

  private long nextOwnerToken = 1;

  public static <T> T getResponse(Outcome outcome, Class<T> responseType) {
    assertThat(outcome).isInstanceOf(Outcome.Answered.class);
    return responseType.cast(((Outcome.Answered) outcome).response());
  }

  public static void assertFailure(Outcome outcome, Status.Code code, String... descriptionParts) {
    assertThat(outcome).isInstanceOf(Outcome.Failed.class);
    Status status = ((Outcome.Failed) outcome).status();
    assertThat(status.getCode()).isEqualTo(code);
    assertThat(status.getDescription()).contains(descriptionParts);
  }

  /** Returns a range of one event. */
  public static ProducerRange createRange(
      String producerId, long epoch, long sequence, int cursorBytes) {
    return ProducerRange.newBuilder()
        .setProducerId(producerId)
        .setEpoch(epoch)
        .setFirstSequence(sequence)
        .setEventCount(1)
        .setCursor(ByteString.copyFrom(new byte[cursorBytes]))
        .build();
  }

  public void setClusterVersion(int version) {
    MetadataSnapshot.Builder snapshot = state.toSnapshot().toBuilder();
    snapshot.getDefinitionBuilder().setFormatVersion(version);
    state = MetadataState.fromSnapshot(snapshot.build());
  }

  public ProducerRegistry getRegistry() {
    return state.getProducers().getRegistry();
  }

  public void restoreFromSnapshot() {
    state = MetadataState.fromSnapshot(state.toSnapshot());
  }

  public Outcome openProducer(String producerId, long expectedEpoch) {
    return applyCommand(
        Command.newBuilder()
            .setOpenProducer(
                OpenProducerRequest.newBuilder()
                    .setProducerId(producerId)
                    .setOwnerToken(nextOwnerToken++)
                    .setExpectedEpoch(expectedEpoch)));
  }

  public Command.Builder createDeletion(String producerId, boolean allowsReuse) {
    ProducerDescription producer = getRegistry().describeProducer(producerId);
    return Command.newBuilder()
        .setDeleteProducer(
            DeleteProducerRequest.newBuilder()
                .setProducerId(producerId)
                .setExpectedEpoch(producer.getEpoch())
                .setExpectedSequence(producer.getCommittedSequence())
                .setAllowReuse(allowsReuse));
  }

  public Outcome deleteProducer(String producerId, boolean allowsReuse) {
    return applyCommand(createDeletion(producerId, allowsReuse));
  }

  /** Commits one record, and returns the response to its first range. */
  public ProduceResponse commitRanges(ProducerRange... ranges) {
    CommitRecord.Builder record =
        CommitRecord.newBuilder().addAllRanges(List.of(ranges)).setMaxBacklogBytes(Long.MAX_VALUE);
    Outcome outcome = applyCommand(Command.newBuilder().setCommitRecord(record));
    return ((Outcome.RangeResponses) outcome).responses().getFirst();
  }

  public Outcome applyCommand(Command.Builder command) {
    return applyCommand("node", command);
  }

  public Outcome applyCommand(String nodeId, Command.Builder command) {
    CommandList.Builder list =
        CommandList.newBuilder()
            .setIncarnation(state.getSession(nodeId).getIncarnation())
            .setSequence(state.getSession(nodeId).getNextSequence())
            .addCommands(command);
    if (limits != null) {
      list.setLimits(limits);
    }
    Proposal proposal = Proposal.newBuilder().setNodeId(nodeId).setCommandList(list).build();
    return state.applyProposal(proposal.toByteString()).outcomes().getFirst();
  }
}
