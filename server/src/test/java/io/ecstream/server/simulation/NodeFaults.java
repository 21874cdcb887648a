package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.SimulatedNetwork.Conditions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts faults of processes and of the network. */
final class NodeFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  NodeFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.random;
  }

  /** Kills, pauses or cuts off {@code node}. */
  Fault disableNode(SimulatedNode node) {
    List<Function<SimulatedNode, Fault>> faults =
        List.of(this::killNode, this::pauseNode, this::isolateNode);
    return Scenario.pickElement(random, faults).apply(node);
  }

  Fault killNode(SimulatedNode node) {
    node.crash();
    return new Fault("kill " + node, node::start);
  }

  Fault cutPower(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.crash();
      node.getDisk().losePower();
    }
    return new Fault(
        "cut the power of " + (nodes.size() > 3 ? nodes.size() + " nodes" : nodes),
        () ->
            nodes.forEach(
                node -> cluster.scheduler.schedule(random.nextLong(100_000_000), node::start)));
  }

  Fault slowDownNode(SimulatedNode node) {
    Optional<SimulatedProcess> process = node.findInstance().map(SimulatedNode.Instance::process);
    // A processor has no disk, so its slowest task is much shorter.
    int factor = 4 << random.nextInt(node.config.role() == NodeRole.PROCESSOR ? 12 : 7);
    process.ifPresent(target -> target.setSlowdownFactor(factor));
    return new Fault(
        "slow down " + node + " " + factor + " times",
        () -> process.ifPresent(target -> target.setSlowdownFactor(1)));
  }

  /** Blocks the traffic from one random set of nodes and clients to another. */
  Fault blockRandomLinks() {
    Set<String> senderIds = drawAddresses();
    Set<String> receiverIds = drawAddresses();
    return new Fault(
        "block " + senderIds + " to " + receiverIds,
        cluster.network.addPartition(
            (senderId, receiverId) ->
                senderIds.contains(senderId) && receiverIds.contains(receiverId)));
  }

  Fault degradeNetwork() {
    Conditions conditions =
        new Conditions(
            drawProbability(),
            drawProbability(),
            drawProbability(),
            2_000_000L << random.nextInt(10));
    cluster.network.setConditions(conditions);
    return new Fault("set " + conditions, () -> cluster.network.setConditions(Conditions.HEALTHY));
  }

  Fault pauseNode(SimulatedNode node) {
    Optional<SimulatedProcess> process = node.findInstance().map(SimulatedNode.Instance::process);
    process.ifPresent(target -> target.setPaused(true));
    return new Fault("pause " + node, () -> process.ifPresent(target -> target.setPaused(false)));
  }

  /** Blocks one or both directions, and either for clients too or only for other nodes. */
  private Fault isolateNode(SimulatedNode node) {
    String nodeId = node.config.id();
    boolean blocksOutput = random.nextInt(3) > 0;
    boolean blocksInput = !blocksOutput || random.nextBoolean();
    boolean blocksClients = random.nextBoolean();
    return new Fault(
        "isolate %s (output %b, input %b, clients %b)"
            .formatted(node, blocksOutput, blocksInput, blocksClients),
        cluster.network.addPartition(
            (senderId, receiverId) ->
                ((blocksOutput && senderId.equals(nodeId))
                        || (blocksInput && receiverId.equals(nodeId)))
                    && (blocksClients
                        || !(senderId.equals(ClientCall.CLIENT_ID)
                            || receiverId.equals(ClientCall.CLIENT_ID)))));
  }

  private Set<String> drawAddresses() {
    return Stream.concat(
            Stream.of(ClientCall.CLIENT_ID),
            cluster.getAllNodes().stream().map(node -> node.config.id()))
        .filter(address -> random.nextInt(3) == 0)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private double drawProbability() {
    return Scenario.pickElement(random, List.of(0.0, 0.01, 0.1, 0.4));
  }
}
