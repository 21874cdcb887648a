package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Starts faults of all nodes of one zone. The clients are outside every zone. */
final class ZoneFaults {
  private final SimulatedCluster cluster;
  private final RetentionChecker retention;

  ZoneFaults(SimulatedCluster cluster, RetentionChecker retention) {
    this.cluster = cluster;
    this.retention = retention;
  }

  List<String> listZones() {
    return ZoneRules.listZones(cluster.config.nodes());
  }

  /** Returns whether the controllers are healthy, and all data that a disk has lost is restored. */
  boolean isRepaired() {
    return retention.isDamageRepaired()
        && cluster.getNodes(NodeRole.CONTROLLER).stream().allMatch(ControllerFaults::isHealthy);
  }

  /** The zone's nodes keep running and reach each other, and in half of the faults the clients. */
  Fault isolateZone(String zone) {
    return isolateZone(zone, /* blocksClients= */ cluster.random.nextBoolean());
  }

  /** The zone's nodes return with empty disks. In half of the faults, no connection is reset. */
  Fault destroyZone(String zone) {
    List<SimulatedNode> nodes = listNodes(zone);
    Runnable destroyNodes =
        () -> {
          for (SimulatedNode node : nodes) {
            node.crash();
            node.replaceDisk(new SimulatedDisk(cluster.random, SimulatedNode.DISK_BYTES));
          }
        };
    if (cluster.random.nextBoolean()) {
      destroyNodes.run();
      return new Fault("destroy " + zone, () -> nodes.forEach(SimulatedNode::start));
    }
    Fault partition = isolateZone(zone, /* blocksClients= */ true);
    return new Fault(
        "destroy %s behind a partition".formatted(zone),
        () -> {
          destroyNodes.run();
          partition.repair().run();
          nodes.forEach(SimulatedNode::start);
        });
  }

  Fault cutPower(String zone) {
    return new NodeFaults(cluster).cutPower(listNodes(zone));
  }

  private Fault isolateZone(String zone, boolean blocksClients) {
    Set<String> nodeIds =
        listNodes(zone).stream().map(node -> node.config.id()).collect(Collectors.toSet());
    return new Fault(
        "isolate %s (clients %b)".formatted(zone, blocksClients),
        cluster.network.addPartition(
            (senderId, receiverId) ->
                nodeIds.contains(senderId) != nodeIds.contains(receiverId)
                    && (blocksClients
                        || !(senderId.equals(ClientCall.CLIENT_ID)
                            || receiverId.equals(ClientCall.CLIENT_ID)))));
  }

  private List<SimulatedNode> listNodes(String zone) {
    return cluster.getNodes(NodeRole.values()).stream()
        .filter(node -> zone.equals(node.config.zone()))
        .toList();
  }
}
