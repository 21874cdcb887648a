package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts faults of the leading controller, and of the controllers' disks. */
final class ControllerFaults {
  private final SimulatedCluster cluster;
  private final List<SimulatedNode> controllers;

  /** The controller whose disk was replaced last, and a later backup of that disk. */
  private SimulatedNode damagedNode;

  private @Nullable SimulatedDisk backup;

  ControllerFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    controllers = cluster.getNodes(NodeRole.CONTROLLER);
    damagedNode = controllers.getFirst();
  }

  /** Returns a controller that believes that it leads, or any if there is none. */
  SimulatedNode findLeader() {
    return controllers.stream().max(Comparator.comparing(ControllerFaults::isLeader)).orElseThrow();
  }

  Fault disableLeader() {
    return new NodeFaults(cluster).disableNode(findLeader());
  }

  /** Gives a controller an old or empty disk; another one only once all three are healthy. */
  Fault replaceDisk() {
    if (controllers.stream().allMatch(ControllerFaults::isHealthy)
        && cluster.random.nextBoolean()) {
      damagedNode = cluster.pickNode(NodeRole.CONTROLLER);
      backup = null;
    }
    if (cluster.random.nextInt(3) == 0) {
      backup = damagedNode.getDisk().copySyncedContent();
      return Fault.createInstant("back up the disk of " + damagedNode);
    }
    damagedNode.crash();
    damagedNode.replaceDisk(
        backup != null
            ? backup.copySyncedContent()
            : new SimulatedDisk(cluster.random, SimulatedNode.DISK_BYTES));
    return new Fault(
        "give " + damagedNode + (backup != null ? " an old" : " an empty") + " disk",
        damagedNode::start);
  }

  private static boolean isLeader(SimulatedNode node) {
    return node.findInstance()
        .map(instance -> instance.process().getMeterRegistry())
        .map(registry -> registry.get("ecstream.controller.leader").gauge())
        .filter(gauge -> gauge.value() == 1)
        .isPresent();
  }

  static boolean isHealthy(SimulatedNode node) {
    return node.findInstance().filter(instance -> instance.role().isHealthy()).isPresent();
  }
}
