package io.ecstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.controller.ControllerRole;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** {@code HandshakeTest} shows that a sender's id is that of its certificate. */
class RaftAccessTest {
  @Test
  void onlyTheMessagesOfControllersReachRaft() {
    List<Object> senderIds = new ArrayList<>();
    Consensus consensus =
        Reflection.newProxy(
            Consensus.class,
            (_, method, arguments) -> {
              if (method.getName().equals("handleControlMessage")) {
                senderIds.add(arguments[0]);
              }
              return Defaults.defaultValue(method.getReturnType());
            });
    List<String> nodeIds =
        List.of(
            "controller-0", "controller-1", "controller-2", "source-0", "sink-0", "processor-0");
    SplittableRandom random = new SplittableRandom(1);
    ControllerRole role =
        new ControllerRole(
            new SimulatedProcess(
                "controller-0",
                new Scheduler(),
                random,
                new RecordingNetwork(),
                new SimulatedDisk(random, 0)),
            SocketFixtures.createConfig(
                null,
                nodeIds.stream()
                    .map(nodeId -> SocketFixtures.createNode(nodeId, "127.0.0.1:1"))
                    .toArray(NodeConfig[]::new)),
            consensus);

    NodeMessage message =
        NodeMessage.newBuilder().setConsensusControl(ByteString.copyFromUtf8("vote")).build();
    for (String senderId :
        List.of("source-0", "sink-0", "processor-0", "controller-9", "controller-1")) {
      role.handleMessage(senderId, message);
    }

    assertThat(senderIds).containsExactly("controller-1");
  }
}
