package io.ecstream.server.runtime;

import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Ping;
import io.ecstream.server.wire.Pong;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tracks which peers answer, in order to steer work away from the others. A wrong suspicion costs
 * time only. A peer that owes a reply is pinged, so a suspicion ends as soon as the peer responds.
 */
public final class PeerMonitor {
  public static final NodeMessage PONG =
      NodeMessage.newBuilder().setPong(Pong.getDefaultInstance()).build();

  public static final NodeMessage PING =
      NodeMessage.newBuilder().setPing(Ping.getDefaultInstance()).build();
  private static final long FIRST_PING_NANOS = 10_000_000;
  private static final long SUSPICION_NANOS = 20_000_000;

  private record Silence(long startNanos, Interval pingInterval, Interval urgentPingInterval) {}

  private final Network network;
  private final Map<String, Silence> silences = new LinkedHashMap<>();
  private final Map<String, Long> penaltyEndNanos = new HashMap<>();
  private final Interval scanInterval = new Interval(4);
  private final RunningClock clock = new RunningClock();
  private boolean isPingUrgent;

  public PeerMonitor(Network network) {
    this.network = network;
  }

  /** Notes that {@code peerId} owes a reply. */
  public void expectReply(String peerId, long nowNanos) {
    if (!silences.containsKey(peerId)) {
      silences.put(
          peerId, new Silence(clock.getRunningNanos(nowNanos), new Interval(50), new Interval(8)));
    }
  }

  /** Notes any message from {@code peerId}. */
  public void recordMessage(String peerId) {
    silences.remove(peerId);
  }

  /** Makes {@code peerId} unavailable until {@code endNanos}, even if it answers pings. */
  public void penalizePeer(String peerId, long endNanos) {
    penaltyEndNanos.put(peerId, endNanos);
  }

  /** Returns whether the peer is connected, answers and is not penalized. */
  public boolean isAvailable(String peerId, long nowNanos) {
    Silence silence = silences.get(peerId);
    Long penaltyEnd = penaltyEndNanos.get(peerId);
    return (silence == null
            || clock.getRunningNanos(nowNanos) - silence.startNanos() < SUSPICION_NANOS)
        && (penaltyEnd == null || nowNanos - penaltyEnd >= 0)
        && network.isConnected(peerId);
  }

  /** Pings the silent peers sooner, because work waits until one of them is available again. */
  public void requestUrgentPings() {
    isPingUrgent = true;
  }

  public void poll(long nowNanos) {
    long runningNanos = clock.advanceClock(nowNanos);
    if (!scanInterval.tryRestart(nowNanos)) {
      return;
    }
    silences.forEach(
        (peerId, silence) -> {
          Interval interval = isPingUrgent ? silence.urgentPingInterval() : silence.pingInterval();
          if (runningNanos - silence.startNanos() >= FIRST_PING_NANOS
              && interval.tryRestart(nowNanos)) {
            network.send(peerId, PING);
          }
        });
    isPingUrgent = false;
  }
}
