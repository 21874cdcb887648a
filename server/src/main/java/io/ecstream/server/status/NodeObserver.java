package io.ecstream.server.status;

import static io.ecstream.server.runtime.Timeouts.LIVENESS_TIMEOUT_NANOS;

import io.ecstream.config.EnumNames;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.NodeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What a sink knows of the state and the response time of every node. */
final class NodeObserver {
  /**
   * Each processor beyond the first 40 adds this to the ping interval of the idle ones. A sink then
   * sends them about 100 pings a second, however many there are (journal/spare-processors.md).
   */
  private static final long PING_DELAY_PER_PROCESSOR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int UNDELAYED_PROCESSOR_COUNT = 40;

  private final Environment environment;
  private final NodeLiveness liveness;
  private final ResponseTimes responseTimes;
  private final Interval repeatInterval = Interval.ofMillis(250);
  private final Interval roundInterval = Interval.ofMillis(250);

  /** For each controller that reports being outside a quorum, the time of its first such report. */
  private final Map<String, Long> quorumLossNanosByNode = new HashMap<>();

  private Set<String> processorIds = Set.of();

  NodeObserver(Environment environment) {
    this.environment = environment;
    liveness = new NodeLiveness(environment.getNetwork());
    responseTimes = new ResponseTimes(environment);
  }

  void replaceNodes(List<NodeConfig> nodes, long nowNanos) {
    liveness.replaceNodes(nodes, nowNanos);
    responseTimes.replaceNodes(nodes);
    processorIds =
        nodes.stream()
            .filter(node -> node.role() == NodeRole.PROCESSOR)
            .map(NodeConfig::id)
            .collect(Collectors.toSet());
  }

  void recordMessage(String senderId, NodeMessage message, long lastPollNanos) {
    boolean isIdleProcessor = message.hasPong() && processorIds.contains(senderId);
    int delayedCount = Math.max(0, processorIds.size() - UNDELAYED_PROCESSOR_COUNT);
    liveness.recordMessage(
        senderId,
        lastPollNanos,
        isIdleProcessor ? delayedCount * PING_DELAY_PER_PROCESSOR_NANOS : 0);
    if (message.hasPong()) {
      responseTimes.recordPong(senderId, environment.getNanoTime());
    }
    if (message.getPong().getIsOutsideQuorum()) {
      quorumLossNanosByNode.putIfAbsent(senderId, lastPollNanos);
    } else {
      quorumLossNanosByNode.remove(senderId);
    }
  }

  /** Measures response times while {@code areResultsLate}. */
  void poll(boolean areResultsLate, long nowNanos) {
    liveness.poll(nowNanos);
    if (repeatInterval.tryRestart(nowNanos)) {
      responseTimes.repeatPings(nowNanos);
    }
    if (areResultsLate && roundInterval.tryRestart(nowNanos)) {
      responseTimes.sendPings(environment.getNanoTime());
    }
  }

  List<ClusterStatus.Node> describeNodes(MetadataState state, long nowNanos) {
    return liveness.getNodes().stream().map(node -> describeNode(node, state, nowNanos)).toList();
  }

  private NodeLiveness.State getState(String nodeId, long nowNanos) {
    NodeLiveness.State state = liveness.getState(nodeId, nowNanos);
    // Without any quorum, the remaining controller is not the cause.
    return state == NodeLiveness.State.UP
            && nowNanos - quorumLossNanosByNode.getOrDefault(nodeId, nowNanos)
                >= LIVENESS_TIMEOUT_NANOS
            && isAnyControllerInQuorum(nowNanos)
        ? NodeLiveness.State.UNHEALTHY
        : state;
  }

  private boolean isAnyControllerInQuorum(long nowNanos) {
    return liveness.getNodes().stream()
        .filter(node -> node.role() == NodeRole.CONTROLLER)
        .map(NodeConfig::id)
        .anyMatch(
            id ->
                !quorumLossNanosByNode.containsKey(id)
                    && liveness.isReachableBothWays(id, nowNanos));
  }

  private ClusterStatus.Node describeNode(NodeConfig node, MetadataState state, long nowNanos) {
    Member member = state.getMembers().findMember(node.id());
    return new ClusterStatus.Node(
        node.id(),
        EnumNames.format(node.role()),
        node.group(),
        node.getHost(),
        node.zone(),
        node.httpAddress(),
        EnumNames.format(getState(node.id(), nowNanos)),
        member == null ? null : Members.formatState(member),
        responseTimes.getMaxMs(node.id(), nowNanos),
        environment.getNetwork().findSupportedVersions(node.id()).orElse(null));
  }
}
