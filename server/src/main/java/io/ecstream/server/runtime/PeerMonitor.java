package io.ecstream.server.runtime;

import static io.ecstream.server.runtime.Timeouts.FIRST_PING_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.PEER_SCAN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PING_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLY_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.URGENT_PING_INTERVAL_NANOS;

import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Ping;
import io.ecstream.server.wire.Pong;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tracks which peers answer, in order to send no work to the others. A wrong suspicion costs time
 * only. A peer with an outstanding request is pinged, so a suspicion ends as soon as the peer
 * responds.
 */
public final class PeerMonitor {
  public static final NodeMessage PONG =
      NodeMessage.newBuilder().setPong(Pong.getDefaultInstance()).build();

  public static final NodeMessage PING =
      NodeMessage.newBuilder().setPing(Ping.getDefaultInstance()).build();

  private record Inactivity(long startNanos, Interval pingInterval, Interval urgentPingInterval) {}

  private final Network network;
  private final Map<String, Inactivity> inactivities = new LinkedHashMap<>();
  private final Map<String, Long> messageNanosByPeer = new HashMap<>();
  private final Map<String, Long> penaltyEndNanos = new HashMap<>();
  private final Interval scanInterval = Interval.ofNanos(PEER_SCAN_INTERVAL_NANOS);
  private final RunningClock clock = new RunningClock();
  private Predicate<String> isPeer = _ -> true;
  private boolean isPingUrgent;

  /** The running time of the last poll. */
  private long pollNanos;

  public PeerMonitor(Network network) {
    this.network = network;
  }

  /** Records that a request to {@code peerId} is outstanding. */
  public void expectReply(String peerId, long nowNanos) {
    if (!inactivities.containsKey(peerId) && isPeer.test(peerId)) {
      inactivities.put(
          peerId,
          new Inactivity(
              clock.getRunningNanos(nowNanos),
              Interval.ofNanos(PING_INTERVAL_NANOS),
              Interval.ofNanos(URGENT_PING_INTERVAL_NANOS)));
    }
  }

  /** Records any message from {@code peerId}. */
  public void recordMessage(String peerId) {
    inactivities.remove(peerId);
    messageNanosByPeer.put(peerId, pollNanos);
  }

  /** Returns whether {@code peerId} has sent no message of any kind for {@code durationNanos}. */
  public boolean isSilentFor(String peerId, long durationNanos) {
    return pollNanos - messageNanosByPeer.getOrDefault(peerId, 0L) >= durationNanos;
  }

  /** Forgets the other peers, and ignores later requests to them, which nothing will answer. */
  public void replacePeers(Set<String> peerIds) {
    isPeer = peerIds::contains;
    inactivities.keySet().retainAll(peerIds);
    penaltyEndNanos.keySet().retainAll(peerIds);
    messageNanosByPeer.keySet().retainAll(peerIds);
  }

  /** Makes {@code peerId} unavailable until {@code endNanos}, even if it answers pings. */
  public void penalizePeer(String peerId, long endNanos) {
    penaltyEndNanos.put(peerId, endNanos);
  }

  /** Returns whether the peer is connected, answers and is not penalized. */
  public boolean isAvailable(String peerId, long nowNanos) {
    Inactivity inactivity = inactivities.get(peerId);
    Long penaltyEnd = penaltyEndNanos.get(peerId);
    return (inactivity == null
            || clock.getRunningNanos(nowNanos) - inactivity.startNanos() < REPLY_TIMEOUT_NANOS)
        && (penaltyEnd == null || nowNanos - penaltyEnd >= 0)
        && isConnected(peerId);
  }

  /** Returns the peers that owe a reply and are not available. */
  public List<String> listSuspectedIds(long nowNanos) {
    return inactivities.keySet().stream().filter(id -> !isAvailable(id, nowNanos)).toList();
  }

  public boolean isConnected(String peerId) {
    return network.isConnected(peerId);
  }

  /**
   * Pings the unresponsive peers sooner, because work waits until one of them is available again.
   */
  public void requestUrgentPings() {
    isPingUrgent = true;
  }

  public void poll(long nowNanos) {
    pollNanos = clock.advanceClock(nowNanos);
    if (!scanInterval.tryRestart(nowNanos)) {
      return;
    }
    inactivities.forEach(
        (peerId, inactivity) -> {
          Interval interval =
              isPingUrgent ? inactivity.urgentPingInterval() : inactivity.pingInterval();
          if (pollNanos - inactivity.startNanos() >= FIRST_PING_DELAY_NANOS
              && interval.tryRestart(nowNanos)) {
            network.send(peerId, PING);
          }
        });
    isPingUrgent = false;
  }
}
