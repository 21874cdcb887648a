package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.Pong;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class NodeObserverTest {
  private static final List<String> CONTROLLER_IDS =
      List.of("controller-0", "controller-1", "controller-2");

  private final Scheduler scheduler = new Scheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final SplittableRandom random = new SplittableRandom(1);
  private final NodeObserver observer =
      new NodeObserver(
          new SimulatedProcess("sink-0", scheduler, random, network, new SimulatedDisk(random, 0)));

  @BeforeEach
  void addControllers() {
    observer.replaceNodes(
        CONTROLLER_IDS.stream().map(id -> SocketFixtures.createNode(id, "127.0.0.1:1")).toList(),
        scheduler.getNowNanos());
  }

  @Test
  void reportsAControllerWhileItIsOutsideTheQuorum() {
    assertThat(observeStates(Set.of("controller-0"))).containsExactly("up", "up", "up");
    assertThat(observeStates(Set.of("controller-0"))).containsExactly("unhealthy", "up", "up");
    assertThat(observeStates(Set.of())).containsExactly("up", "up", "up");
  }

  @Test
  void keepsTheLastControllerUpWithoutAQuorum() {
    network.disconnectNode("controller-1");
    network.disconnectNode("controller-2");

    observeStates(Set.of("controller-0"));

    assertThat(observeStates(Set.of("controller-0"))).containsExactly("up", "down", "down");
  }

  @Test
  void waitsLongerOnlyForTheIdleProcessorsOfALargeCluster() {
    observer.replaceNodes(
        IntStream.range(0, 400)
            .mapToObj(index -> SocketFixtures.createNode("processor-" + index, "127.0.0.1:1"))
            .toList(),
        scheduler.getNowNanos());
    NodeMessage replies =
        NodeMessage.newBuilder().setPieceReplies(PieceReplies.getDefaultInstance()).build();
    observer.recordMessage("processor-0", replies, scheduler.getNowNanos());
    observer.recordMessage("processor-1", PeerMonitor.PONG, scheduler.getNowNanos());

    scheduler.runFor(Duration.ofMillis(1300));
    assertThat(listStates()).startsWith("unresponsive", "up");
    scheduler.runFor(Duration.ofMillis(3600));
    assertThat(listStates()).startsWith("unresponsive", "unresponsive");
  }

  /** Delivers a pong of each controller, and returns their states 1 s later. */
  private List<String> observeStates(Set<String> outsideQuorumIds) {
    for (String nodeId : CONTROLLER_IDS) {
      Pong.Builder pong = Pong.newBuilder().setIsOutsideQuorum(outsideQuorumIds.contains(nodeId));
      observer.recordMessage(
          nodeId, NodeMessage.newBuilder().setPong(pong).build(), scheduler.getNowNanos());
    }
    scheduler.runFor(Duration.ofSeconds(1));
    return listStates();
  }

  private List<String> listStates() {
    return observer.describeNodes(new MetadataState(), scheduler.getNowNanos()).stream()
        .map(ClusterStatus.Node::state)
        .toList();
  }
}
