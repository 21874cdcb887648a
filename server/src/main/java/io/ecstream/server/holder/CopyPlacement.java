package io.ecstream.server.holder;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The rule for which nodes may store the second copy of another node's payload or results. */
public final class CopyPlacement {
  private CopyPlacement() {}

  /**
   * Returns the sources and sinks in other zones than {@code holderId}, in file order. If there are
   * none, returns all other sources and sinks.
   */
  public static List<String> listEligibleIds(ClusterConfig config, String holderId) {
    String zone = config.getNode(holderId).getZoneOrHost();
    List<NodeConfig> peers = listPeers(config, holderId);
    List<NodeConfig> remotePeers =
        peers.stream().filter(peer -> !peer.getZoneOrHost().equals(zone)).toList();
    return (remotePeers.isEmpty() ? peers : remotePeers).stream().map(NodeConfig::id).toList();
  }

  /** Returns whether two of {@code nodeIds}, all members of {@code config}, are separate copies. */
  public static boolean containsPartners(ClusterConfig config, List<String> nodeIds) {
    return nodeIds.size() > 1
        && !Collections.disjoint(listEligibleIds(config, nodeIds.getFirst()), nodeIds);
  }

  /**
   * Returns the nodes that may hold the records of {@code sourceId}, in the order of preference:
   * that source, the following ones, and the sinks, starting with another one for each source.
   */
  public static List<String> listCandidateIds(ClusterConfig config, String sourceId) {
    List<String> ids = new ArrayList<>(config.getNodeIds(NodeRole.SOURCE));
    List<String> sinkIds = new ArrayList<>(config.getNodeIds(NodeRole.SINK));
    Collections.rotate(sinkIds, -ids.indexOf(sourceId));
    Collections.rotate(ids, -ids.indexOf(sourceId));
    ids.addAll(sinkIds);
    return ids;
  }

  /** Returns the sources and sinks other than {@code nodeId}. */
  static List<NodeConfig> listPeers(ClusterConfig config, String nodeId) {
    return config.nodes().stream()
        .filter(node -> Members.isMemberRole(node.role()))
        .filter(node -> !node.id().equals(nodeId))
        .toList();
  }
}
