package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RemovalNotice;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProcessorRoleTest {
  @Test
  void ignoresTheMessagesOfARemovedMember() {
    RecordingNetwork network = new RecordingNetwork();
    SplittableRandom random = new SplittableRandom(1);
    ProcessorRole processor =
        new ProcessorRole(
            new SimulatedProcess(
                "processor-0", new Scheduler(), random, network, new SimulatedDisk(random, 0)));

    processor.handleMessage("sink-0", createNotice("source-0"));
    processor.handleMessage("source-0", createNotice("sink-0"));
    processor.handleMessage("source-0", PeerMonitor.PING);
    processor.handleMessage("sink-0", PeerMonitor.PING);

    assertThat(network.takeMessages("source-0")).isEmpty();
    assertThat(network.takeMessages("sink-0")).containsExactly(PeerMonitor.PONG);
  }

  @Test
  void aRemovalExpiresUnlessItIsRepeated() {
    RemovedMembers members = new RemovedMembers();
    members.recordReport(List.of("source-0", "source-1"), 0);
    members.recordReport(List.of("source-0"), 1);

    members.expireReports(REMOVAL_NOTICE_TIMEOUT_NANOS + 1);

    assertThat(members.getIds()).containsExactly("source-0");
  }

  private static NodeMessage createNotice(String removedId) {
    return NodeMessage.newBuilder()
        .setRemovalNotice(RemovalNotice.newBuilder().addRemovedIds(removedId))
        .build();
  }
}
