package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RemovalNotice;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProcessorRoleTest {
  private final RecordingNetwork network = new RecordingNetwork();
  private final Scheduler scheduler = new Scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedProcess process =
      new SimulatedProcess("processor-0", scheduler, random, network, new SimulatedDisk(random, 0));
  private final ProcessorRole processor = new ProcessorRole(process);

  @Test
  void ignoresTheMessagesOfARemovedMember() {
    processor.handleMessage("sink-0", createNotice("source-0"));
    processor.handleMessage("source-0", createNotice("sink-0"));
    processor.handleMessage("source-0", PeerMonitor.PING);
    processor.handleMessage("sink-0", PeerMonitor.PING);

    assertThat(network.takeMessages("source-0")).isEmpty();
    assertThat(network.takeMessages("sink-0")).containsExactly(PeerMonitor.PONG);
  }

  @Test
  void aRemovalExpiresUnlessItIsRepeated() {
    processor.handleMessage("sink-0", createNotice("source-0"));

    exchangeMessages("sink-0", createNotice("source-1"));

    assertThat(processor.getRemovedIds()).containsExactly("source-1");
  }

  @Test
  void anIsolatedProcessorKeepsARemoval() {
    processor.handleMessage("sink-0", createNotice("source-0"));

    exchangeMessages("source-0", PeerMonitor.PING);
    processor.handleMessage("sink-0", PeerMonitor.PING);
    processor.poll();

    assertThat(network.takeMessages("source-0")).isEmpty();
    assertThat(processor.getRemovedIds()).containsExactly("source-0");
  }

  @Test
  @ExpectedFailure("a processor stores nothing, and cannot tell a removed source from an added one")
  void aRestartedProcessorKeepsARemoval() {
    processor.handleMessage("sink-0", createNotice("source-0"));

    new ProcessorRole(process).handleMessage("source-0", PeerMonitor.PING);

    assertThat(network.takeMessages("source-0")).isEmpty();
  }

  /** Repeats {@code message} for twice the timeout of a notice. */
  private void exchangeMessages(String senderId, NodeMessage message) {
    for (long nanos = 0;
        nanos < 2 * REMOVAL_NOTICE_TIMEOUT_NANOS;
        nanos += REMOVAL_NOTICE_INTERVAL_NANOS) {
      scheduler.runFor(Duration.ofNanos(REMOVAL_NOTICE_INTERVAL_NANOS));
      processor.handleMessage(senderId, message);
      processor.poll();
    }
  }

  private static NodeMessage createNotice(String removedId) {
    return NodeMessage.newBuilder()
        .setRemovalNotice(RemovalNotice.newBuilder().addRemovedIds(removedId))
        .build();
  }
}
