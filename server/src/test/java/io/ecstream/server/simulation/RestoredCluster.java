package io.ecstream.server.simulation;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.server.consensus.RaftConsensus;
import io.ecstream.server.controller.ControllerRole;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.restore.NodeRestorer;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.simulation.SimulatedNode.Instance;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.storage.NodeStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The real roles on disks from a backup, without the checkers, which follow only one history. */
final class RestoredCluster {
  final Scheduler scheduler = new Scheduler();
  final Map<String, SimulatedDisk> disks = new HashMap<>();

  /** The message with which each node has stopped itself. */
  final Map<String, String> exitMessages = new TreeMap<>();

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, random);
  private final Map<String, Instance> instances = new TreeMap<>();
  private final ClusterConfig config;
  private final BackupState backup;
  private final List<BackupResults> results;
  private final int snapshotInterval;

  RestoredCluster(
      ClusterConfig config, BackupState backup, List<BackupResults> results, int snapshotInterval) {
    this.config = config;
    this.backup = backup;
    this.results = results;
    this.snapshotInterval = snapshotInterval;
    // The restore is later than every term of the original cluster.
    scheduler.runFor(Duration.ofHours(1));
  }

  /** Stops the other nodes, and restores each in a call of its own, as on separate hosts. */
  void restoreAllBut(String... omittedIds) throws IOException {
    for (NodeConfig node : config.nodes()) {
      if (!List.of(omittedIds).contains(node.id())) {
        stopNode(node.id());
        SimulatedDisk disk = new SimulatedDisk(random, SimulatedNode.DISK_BYTES);
        disks.put(node.id(), disk);
        if (node.role() != NodeRole.PROCESSOR) {
          new NodeRestorer(backup, config.clusterId())
              .restoreDisks(
                  Map.of(node, disk), Collections.emptyIterator(), results.iterator(), random);
        }
      }
    }
  }

  void startAllBut(String... omittedIds) {
    config.nodes().stream()
        .filter(
            node -> !instances.containsKey(node.id()) && !List.of(omittedIds).contains(node.id()))
        .forEach(this::startNode);
  }

  void losePower() {
    List.copyOf(instances.keySet()).forEach(this::stopNode);
    config.nodes().forEach(node -> getDisk(node.id()).losePower());
  }

  SimulatedDisk getDisk(String nodeId) {
    return Objects.requireNonNull(disks.get(nodeId), nodeId);
  }

  SimulatedProcess getProcess(String nodeId) {
    return Objects.requireNonNull(instances.get(nodeId), nodeId).process();
  }

  SinkRole getSink(String nodeId) {
    return (SinkRole) Objects.requireNonNull(instances.get(nodeId), nodeId).role();
  }

  /** Returns the running sinks that have joined the controllers' history. */
  List<String> listJoinedSinkIds() {
    return config.getNodeIds(NodeRole.SINK).stream()
        .filter(id -> instances.containsKey(id) && getSink(id).isSessionOpen())
        .toList();
  }

  void runForMillis(long durationMillis) {
    scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  private void startNode(NodeConfig node) {
    SimulatedDisk disk = getDisk(node.id());
    SimulatedProcess process =
        new SimulatedProcess(node.id(), scheduler, random, network.getEndpoint(node.id()), disk);
    Role role =
        switch (node.role()) {
          case CONTROLLER ->
              new ControllerRole(
                  process, config, new RaftConsensus(process, config, disk, snapshotInterval));
          case SOURCE -> new SourceRole(process, config, NodeStorage.open(process, disk));
          case SINK -> new SinkRole(process, config, NodeStorage.open(process, disk));
          case PROCESSOR -> new ProcessorRole(process);
        };
    instances.put(node.id(), new Instance(process, role));
    network.attachNode(
        node.id(),
        (senderId, message) ->
            process.execute(
                () -> {
                  try {
                    role.handleMessage(senderId, message);
                  } catch (FatalNodeException e) {
                    exitMessages.put(node.id(), String.valueOf(e.getMessage()));
                    stopNode(node.id());
                  }
                }));
    process.startPolling(role::poll);
  }

  private void stopNode(String nodeId) {
    Instance instance = instances.remove(nodeId);
    if (instance != null) {
      instance.process().crash();
      network.detachNode(nodeId);
    }
  }
}
