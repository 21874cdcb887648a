package io.ecstream.server.simulation;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The nodes of one run and everything that they share. */
final class SimulatedCluster {
  final Scheduler scheduler = new Scheduler();
  final RandomGenerator random;
  final ClusterConfig config;
  final long maxQueueBytes;
  final SimulatedNetwork network;
  final CommittedHistory history;
  final WitnessChecker witnesses;
  final ReleasedEntries releasedEntries;

  /** The memory that a node has for the next response of each call. */
  int maxResponseBytes = Integer.MAX_VALUE;

  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();

  /** Every version of cluster.yaml, the oldest first. */
  private final List<ClusterConfig> fileVersions = new ArrayList<>();

  private Consumer<SimulatedNode> additionListener = _ -> {};

  SimulatedCluster(RandomGenerator random, Scenario scenario) {
    this.random = random;
    config = scenario.config();
    maxQueueBytes = scenario.maxQueueBytes();
    network = new SimulatedNetwork(scheduler, random);
    history = new CommittedHistory(config.job());
    witnesses = new WitnessChecker(history);
    fileVersions.add(config);
    releasedEntries = new ReleasedEntries(random, history::applyEntry);
    config.nodes().forEach(node -> nodes.put(node.id(), new SimulatedNode(this, node)));
  }

  SimulatedNode getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  List<SimulatedNode> getAllNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns the connections of the latest process of a node, if it has had one. */
  @Nullable SimulatedConnections findConnections(String nodeId) {
    SimulatedNode node = nodes.get(nodeId);
    return node == null ? null : node.findConnections();
  }

  void setAdditionListener(Consumer<SimulatedNode> listener) {
    additionListener = listener;
  }

  /** Adds machines, and a version of the file that has them. Starts no process. */
  List<SimulatedNode> addNodes(NodeRole role, int count) {
    List<NodeConfig> configs = new ArrayList<>(fileVersions.getLast().nodes());
    List<SimulatedNode> addedNodes = new ArrayList<>();
    int firstIndex = fileVersions.getLast().getNodes(role).size();
    for (int index = firstIndex; index < firstIndex + count; index++) {
      NodeConfig added = Scenario.createNode(role, index, 1);
      SimulatedNode node =
          new SimulatedNode(
              this, ZoneRules.declaresZones(configs) ? Scenario.assignZone(added) : added);
      configs.add(node.config);
      nodes.put(node.config.id(), node);
      addedNodes.add(node);
      additionListener.accept(node);
    }
    fileVersions.add(config.withNodes(configs));
    return addedNodes;
  }

  /** Returns any version of the file that has {@code node}, but only the first before a session. */
  ClusterConfig pickFile(NodeConfig node) {
    List<ClusterConfig> versions =
        fileVersions.stream().filter(file -> file.nodes().contains(node)).toList();
    return versions.size() == 1 || !history.getState().getMembers().isNamed()
        ? versions.getFirst()
        : Scenario.pickElement(random, versions);
  }

  /** Omits the nodes that the log has removed. */
  List<SimulatedNode> getNodes(NodeRole... roles) {
    return nodes.values().stream()
        .filter(node -> !node.isRemoved())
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
