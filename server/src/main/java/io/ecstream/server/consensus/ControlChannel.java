package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.LEADER_HEARTBEAT_INTERVAL_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Sends {@link ConsensusControl} messages to the other controllers. Thread-safe. */
final class ControlChannel implements RaftEndpoint.Sender {
  private final Environment environment;
  private final Map<String, Long> lastSendNanosByPeer = new ConcurrentHashMap<>();

  ControlChannel(Environment environment, List<String> peerIds) {
    this.environment = environment;
    peerIds.forEach(peerId -> lastSendNanosByPeer.put(peerId, environment.getNanoTime()));
  }

  /** Returns false if the message was dropped. */
  boolean sendControl(String peerId, ConsensusControl.Builder control) {
    control.setSentNanos(environment.getNanoTime());
    lastSendNanosByPeer.put(peerId, control.getSentNanos());
    return environment
        .getNetwork()
        .send(
            peerId,
            NodeMessage.newBuilder().setConsensusControl(control.build().toByteString()).build());
  }

  @Override
  public boolean sendMessage(String peerId, RaftMessage message) {
    return sendControl(peerId, ConsensusControl.newBuilder().setRaftMessage(message));
  }

  /** Call in every poll of the leader. Any other message serves as a heartbeat too. */
  void sendHeartbeats(long nowNanos) {
    lastSendNanosByPeer.forEach(
        (peerId, lastSendNanos) -> {
          if (nowNanos - lastSendNanos >= LEADER_HEARTBEAT_INTERVAL_NANOS) {
            sendControl(peerId, ConsensusControl.newBuilder());
          }
        });
  }
}
