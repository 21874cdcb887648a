package io.ecstream.server.sink;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.DriverHeartbeat;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RelayHeartbeat;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Carries heartbeats to the other sink, directly and through two sources. The direct link also
 * carries the results, so its heartbeats are late whenever those saturate it
 * (journal/link-stalls.md).
 */
final class HeartbeatChannel {
  private static final int RELAY_COUNT = 2;
  private static final Comparator<DriverHeartbeat> SEND_ORDER =
      Comparator.comparingLong(DriverHeartbeat::getIncarnation)
          .thenComparingLong(DriverHeartbeat::getClockNanos);

  private final Network network;
  private final String peerId;
  private final List<String> sourceIds;
  private final LongSupplier getIncarnation;
  private DriverHeartbeat newestHeartbeat = DriverHeartbeat.getDefaultInstance();

  HeartbeatChannel(
      Network network, String peerId, List<String> sourceIds, LongSupplier getIncarnation) {
    this.network = network;
    this.peerId = peerId;
    this.sourceIds = sourceIds;
    this.getIncarnation = getIncarnation;
  }

  void sendHeartbeat(DriverHeartbeat content) {
    DriverHeartbeat heartbeat =
        content.toBuilder().setIncarnation(getIncarnation.getAsLong()).build();
    NodeMessage message = NodeMessage.newBuilder().setDriverHeartbeat(heartbeat).build();
    network.send(peerId, message);

    NodeMessage relayMessage =
        NodeMessage.newBuilder()
            .setRelayHeartbeat(
                RelayHeartbeat.newBuilder().setSinkId(peerId).setHeartbeat(heartbeat))
            .build();
    sourceIds.stream().limit(RELAY_COUNT).forEach(sourceId -> network.send(sourceId, relayMessage));
  }

  /** Returns false if {@code heartbeat} or a later one has already arrived on another route. */
  boolean acceptHeartbeat(DriverHeartbeat heartbeat) {
    if (SEND_ORDER.compare(heartbeat, newestHeartbeat) <= 0) {
      return false;
    }
    newestHeartbeat = heartbeat;
    return true;
  }
}
