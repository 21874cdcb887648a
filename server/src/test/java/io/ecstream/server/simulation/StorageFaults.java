package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.verify.check.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Starts faults of reads, of copies in transit and of the data directories of running nodes. */
final class StorageFaults {
  /** A node syncs a history mark every second while the metadata changes. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<SimulatedNode> holders;

  StorageFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.random;
    holders = cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
  }

  /** Starts a fault that destroys nothing, so it may affect every copy at once. */
  Fault startTransientFault() {
    List<SimulatedNode> nodes = holders.stream().filter(_ -> random.nextInt(4) > 0).toList();
    double probability = random.nextBoolean() ? 1 : 0.1;
    List<Supplier<Fault>> faults =
        List.of(
            () -> failReads(nodes, probability),
            () -> failReadsDuringRecovery(nodes, probability),
            () -> corruptCopies(nodes, probability));
    return Scenario.pickElement(random, faults).get();
  }

  /** Destroys data of one node. */
  Fault startPermanentFault() {
    SimulatedNode node = Scenario.pickElement(random, holders);
    return random.nextBoolean() ? damageSectors(node) : deleteDataDirectory(node);
  }

  Fault failReads(List<SimulatedNode> nodes, double probability) {
    List<SimulatedDisk> disks = nodes.stream().map(SimulatedNode::getDisk).toList();
    disks.forEach(disk -> disk.setReadFailureProbability(probability));
    return new Fault(
        "fail reads on %s with probability %s".formatted(nodes, probability),
        () -> disks.forEach(disk -> disk.setReadFailureProbability(0)));
  }

  /** Flips a bit of the payloads, results and tables that {@code nodes} receive. */
  Fault corruptCopies(List<SimulatedNode> nodes, double probability) {
    for (SimulatedNode node : nodes) {
      node.setMessageFilter(
          message -> random.nextDouble() < probability ? corruptCopy(message) : message);
    }
    return new Fault(
        "corrupt the copies sent to %s with probability %s".formatted(nodes, probability),
        () -> nodes.forEach(node -> node.setMessageFilter(UnaryOperator.identity())));
  }

  Fault deleteDataDirectory(SimulatedNode node) {
    node.markDamaged();
    node.getDisk().deleteDirectory();
    return new Fault(
        "delete the data directory of " + node,
        () ->
            Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
                cluster.scheduler.runUntil(
                    () -> !node.getDisk().isDirectoryDeleted(), STOP_TIMEOUT),
                () -> node + " keeps running without its data directory"));
  }

  private Fault failReadsDuringRecovery(List<SimulatedNode> nodes, double probability) {
    Fault readFailures = failReads(nodes, probability);
    for (SimulatedNode node : nodes) {
      node.markDamaged();
      node.restart();
    }
    return new Fault(
        readFailures.description() + ", and restart them",
        () -> {
          readFailures.repair().run();
          nodes.forEach(SimulatedNode::restart);
        });
  }

  private Fault damageSectors(SimulatedNode node) {
    node.markDamaged();
    SimulatedDisk disk = node.getDisk();
    try {
      for (String fileName : disk.listFiles()) {
        int fileBytes = (int) disk.getFileBytes(fileName);
        if (fileBytes > 0 && random.nextBoolean()) {
          disk.markSectorUnreadable(fileName, random.nextInt(fileBytes));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Fault("make sectors of " + node + " unreadable", node::restart);
  }

  private NodeMessage corruptCopy(NodeMessage message) {
    NodeMessage.Builder copy = message.toBuilder();
    switch (message.getKindCase()) {
      case STORE_RECORD ->
          copy.getStoreRecordBuilder().setPayload(flipBit(message.getStoreRecord().getPayload()));
      case TABLE_PART -> {
        if (!message.getTablePart().getIsMissing() && message.getTablePart().getTotalBytes() > 0) {
          copy.getTablePartBuilder().setContent(flipBit(message.getTablePart().getContent()));
        }
      }
      case RESULT_SHIPMENT ->
          copy.getResultShipmentBuilder().getBatchesBuilderList().forEach(this::corruptResults);
      case FETCHED_RESULTS ->
          copy.getFetchedResultsBuilder().getBatchesBuilderList().forEach(this::corruptResults);
      default -> {}
    }
    return copy.build();
  }

  private void corruptResults(ResultBatch.Builder batch) {
    if (batch.getOmittedCount() > 0) {
      batch.setOmittedCount(batch.getOmittedCount() + 1);
    } else {
      batch.setPredictions(flipBit(batch.getPredictions()));
    }
  }

  private ByteString flipBit(ByteString original) {
    byte[] bytes = original.toByteArray();
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return ByteString.copyFrom(bytes);
  }
}
