package io.ecstream.server.metadata;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommandChannelTest {
  @Test
  void rejectsACommandThatConsensusWouldDrop() {
    Scheduler scheduler = new Scheduler();
    SplittableRandom random = new SplittableRandom(1);
    SimulatedProcess process =
        new SimulatedProcess(
            "sink-0",
            scheduler,
            random,
            new SimulatedNetwork(scheduler, random).getEndpoint("sink-0"),
            new SimulatedDisk(random, 0));
    CommandChannel channel = new CommandChannel(process, createConfig(null));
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
}
