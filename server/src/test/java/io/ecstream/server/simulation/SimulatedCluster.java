package io.ecstream.server.simulation;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The nodes of one run and everything that they share. */
final class SimulatedCluster {
  final Scheduler scheduler = new Scheduler();
  final RandomGenerator random;
  final ClusterConfig config;
  final long maxQueueBytes;
  final SimulatedNetwork network;
  final CommittedHistory history;
  final SimulatedConsensusGroup consensus;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();

  SimulatedCluster(RandomGenerator random, Scenario scenario) {
    this.random = random;
    config = scenario.config();
    maxQueueBytes = scenario.maxQueueBytes();
    network = new SimulatedNetwork(scheduler, random);
    history = new CommittedHistory(config.job());
    int controllerCount = config.getNodes(NodeRole.CONTROLLER).size();
    consensus =
        new SimulatedConsensusGroup(
            scheduler, random, network, controllerCount, history::applyEntry);
    config.nodes().forEach(node -> nodes.put(node.id(), new SimulatedNode(this, node)));
  }

  SimulatedNode getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  List<SimulatedNode> getAllNodes() {
    return List.copyOf(nodes.values());
  }

  List<SimulatedNode> getNodes(NodeRole... roles) {
    return nodes.values().stream()
        .filter(node -> Arrays.asList(roles).contains(node.config.role()))
        .toList();
  }

  SimulatedNode pickNode(NodeRole... roles) {
    return Scenario.pickElement(random, getNodes(roles));
  }

  /** Returns the next node of the same role, to which a client fails over. */
  SimulatedNode getNextNode(SimulatedNode node) {
    List<SimulatedNode> peers = getNodes(node.config.role());
    return peers.get((peers.indexOf(node) + 1) % peers.size());
  }
}
