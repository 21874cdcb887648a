package io.ecstream.server.metadata.replica;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ReportSinkProgress;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommandChannelTest {
  private static final String CONTROLLER_ID = "controller-0";
  private static final String OTHER_CONTROLLER_ID = "controller-1";

  private final Scheduler scheduler = new Scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordingNetwork network = new RecordingNetwork();
  private final MetadataState state = new MetadataState();
  private final CommandChannel channel =
      new CommandChannel(
          new SimulatedProcess(
              "source-0", scheduler, random, network, new SimulatedDisk(random, 0)),
          createConfig(
              null,
              createNode(CONTROLLER_ID, "127.0.0.1:1"),
              createNode(OTHER_CONTROLLER_ID, "127.0.0.1:4"),
              createNode("source-0", "127.0.0.1:2"),
              createNode("source-1", "127.0.0.1:3")),
          /* restoreId= */ 0);

  @Test
  void proposesTheWaitingCommandsAsSoonAsThePreviousProposalIsApplied() {
    assertThat(commitNextProposal()).as("the proposal that opens the session").isTrue();
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 100; index++) {
        submitProgressReport();
      }
      assertThat(commitNextProposal()).isTrue();
      assertThat(commitNextProposal()).isFalse();
    }
  }

  @Test
  void proposesToTheLeaderAndRepeatsInANewTermOrAfterATimeout() {
    commitNextProposal();
    network.takeMessages(OTHER_CONTROLLER_ID);
    submitProgressReport();

    channel.poll(state, 0);
    List<NodeMessage> firstAttempt = network.takeMessages(CONTROLLER_ID);
    channel.followLeader(OTHER_CONTROLLER_ID, /* isNewTerm= */ false);
    assertThat(firstAttempt).hasSize(1);
    assertThat(network.takeMessages(OTHER_CONTROLLER_ID)).isEmpty();

    channel.followLeader(OTHER_CONTROLLER_ID, /* isNewTerm= */ true);
    assertThat(network.takeMessages(CONTROLLER_ID)).isEmpty();
    assertThat(network.takeMessages(OTHER_CONTROLLER_ID)).isEqualTo(firstAttempt);

    channel.poll(state, Timeouts.FIRST_PROPOSAL_RETRY_DELAY_NANOS);
    assertThat(network.takeMessages(CONTROLLER_ID)).isEqualTo(firstAttempt);
    assertThat(network.takeMessages(OTHER_CONTROLLER_ID)).isEqualTo(firstAttempt);
  }

  @Test
  void repeatsALargeProposalAtAFractionOfTheLinkRate() {
    commitNextProposal();
    channel.submitCommand(
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder().setSubscription("x".repeat(1 << 20)))
            .build(),
        _ -> {});

    for (long millis = 0; millis < 10_000; millis++) {
      channel.poll(state, millis * 1_000_000);
    }

    assertThat(network.takeMessages(CONTROLLER_ID)).hasSizeBetween(3, 15);
  }

  @Test
  void rejectsACommandThatConsensusWouldDrop() {
    List<Outcome> outcomes = new ArrayList<>();

    channel.submitCommand(
        Command.newBuilder()
            .setCommitPosition(
                CommitPositionRequest.newBuilder().setSubscription("x".repeat(4 << 20)))
            .build(),
        outcomes::add);
    scheduler.runFor(Duration.ofMillis(10));

    assertThat(outcomes)
        .extracting(outcome -> ((Outcome.Failed) outcome).status().getCode())
        .containsExactly(Status.Code.INVALID_ARGUMENT);
  }

  private void submitProgressReport() {
    channel.submitCommand(
        Command.newBuilder().setReportSinkProgress(ReportSinkProgress.getDefaultInstance()).build(),
        _ -> {});
  }

  /** Polls the channel, and returns whether it sent a proposal. */
  private boolean commitNextProposal() {
    channel.poll(state, scheduler.getNowNanos());
    List<NodeMessage> messages = network.takeMessages(CONTROLLER_ID);
    for (NodeMessage message : messages) {
      channel.handleAppliedProposal(state.applyProposal(message.getPropose().getProposal()));
    }
    return !messages.isEmpty();
  }
}
