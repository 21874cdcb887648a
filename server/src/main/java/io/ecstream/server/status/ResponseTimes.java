package io.ecstream.server.status;

import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.runtime.PeerMonitor;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The time that each node takes to answer a ping. While results are on time, none is sent. */
final class ResponseTimes {
  private static final long PING_TIMEOUT_NANOS =
      TimeUnit.SECONDS.toNanos(LatencyTimers.RECENT_PERIOD_SECONDS);

  private final Environment environment;

  /** The time of each node's first unanswered ping. */
  private final Map<String, Long> pingNanosByNode = new HashMap<>();

  private final Map<String, TimeWindowMax> maxMsByNode = new HashMap<>();

  ResponseTimes(Environment environment) {
    this.environment = environment;
  }

  void sendPings(List<NodeConfig> nodes, long nowNanos) {
    for (NodeConfig node : nodes) {
      if (!node.id().equals(environment.getNodeId())
          && pingNanosByNode.putIfAbsent(node.id(), nowNanos) == null) {
        sendPing(node.id());
      }
    }
  }

  /**
   * Repeats the unanswered pings, which may have been dropped. A ping outlasts its connection,
   * because that of a paused node times out.
   */
  void repeatPings(long nowNanos) {
    pingNanosByNode.values().removeIf(pingNanos -> nowNanos - pingNanos > PING_TIMEOUT_NANOS);
    pingNanosByNode.keySet().forEach(this::sendPing);
  }

  void recordPong(String nodeId, long nowNanos) {
    Long pingNanos = pingNanosByNode.remove(nodeId);
    if (pingNanos != null) {
      maxMsByNode
          .computeIfAbsent(
              nodeId, _ -> LatencyTimers.createRecentMax(environment.getMeterRegistry()))
          .record((nowNanos - pingNanos) / 1e6);
    }
  }

  /** Returns the longest recent response time, including an unanswered ping, or 0. */
  double getMaxMs(String nodeId, long nowNanos) {
    TimeWindowMax answeredMs = maxMsByNode.get(nodeId);
    return Math.max(
        answeredMs == null ? 0 : answeredMs.poll(),
        (nowNanos - pingNanosByNode.getOrDefault(nodeId, nowNanos)) / 1e6);
  }

  private void sendPing(String nodeId) {
    if (environment.getNetwork().isConnected(nodeId)) {
      environment.getNetwork().send(nodeId, PeerMonitor.PING);
    }
  }
}
