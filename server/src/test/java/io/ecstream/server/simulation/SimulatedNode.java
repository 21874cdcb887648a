package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.consensus.FormattedDisks;
import io.ecstream.server.consensus.RaftConsensus;
import io.ecstream.server.controller.ControllerRole;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.results.ResultKey;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.NodeRemovedException;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.TablePart;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, and a succession of processes that run the real role. */
final class SimulatedNode {
  static final long DISK_BYTES = 16 << 20;
  private static final long RESTART_DELAY_NANOS = 100_000_000;

  /** A process and its role. */
  record Instance(SimulatedProcess process, Role role) {}

  /** A stored micro-batch or placeholder; see {@link ResultKey}. */
  record ResultId(int sinkPair, long firstOffset) {
    static ResultId parseKey(ByteString bytes) {
      ResultKey key = ResultKey.parseKey(bytes);
      return new ResultId(key.sinkPair(), key.firstOffset());
    }
  }

  final NodeConfig config;
  final LogTracker<RecordId> payloadTracker =
      new LogTracker<>(key -> Protobufs.parseMessage(RecordReference.parser(), key).getId());

  /** By the first offset of a micro-batch. */
  final LogTracker<ResultId> resultTracker = new LogTracker<>(ResultId::parseKey);

  /** By the key of each part. */
  final LogTracker<TablePart> tableTracker =
      new LogTracker<>(key -> Protobufs.parseMessage(TablePart.parser(), key));

  private final SimulatedCluster cluster;
  private SimulatedDisk disk;
  private long heapBytes = SimulatedProcess.DEFAULT_HEAP_BYTES;
  private long maxResultIndexBytes = 1 << 30;
  private @Nullable Instance instance;
  private @Nullable RaftConsensus consensus;
  private @Nullable SimulatedConnections connections;
  private UnaryOperator<NodeMessage> messageFilter = UnaryOperator.identity();

  /** True from a disk fault until a recovery has shown what the fault destroyed. */
  private boolean hasUnassessedDamage;

  SimulatedNode(SimulatedCluster cluster, NodeConfig config) {
    this.cluster = cluster;
    this.config = config;
    disk = new SimulatedDisk(cluster.random, DISK_BYTES);
    if (config.role() == NodeRole.CONTROLLER) {
      FormattedDisks.formatDisk(disk, cluster.config);
    }
  }

  Optional<Instance> findInstance() {
    return Optional.ofNullable(instance);
  }

  /** Returns the key of the results at {@code firstOffset}, as opposed to a placeholder. */
  ResultId getResultId(long firstOffset) {
    return new ResultId(cluster.history.getSinkPair(firstOffset), firstOffset);
  }

  boolean holdsResults(long firstOffset) {
    return resultTracker.isHeld(getResultId(firstOffset));
  }

  @Nullable SimulatedConnections findConnections() {
    return connections;
  }

  boolean isRemoved() {
    return cluster.history.getState().getMembers().isRemoved(config.id());
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  /** Replaces the disk of a stopped node. */
  void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
    markDamaged();
  }

  /** Takes effect at the next start. */
  void setMaxResultIndexBytes(long maxResultIndexBytes) {
    this.maxResultIndexBytes = maxResultIndexBytes;
  }

  /** Takes effect at the next start. */
  void setHeapBytes(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  void markDamaged() {
    hasUnassessedDamage = true;
  }

  boolean hasUnassessedDamage() {
    return hasUnassessedDamage;
  }

  /** Starts a process unless one runs, and retries if recovery fails, as a service manager does. */
  void start() {
    if (instance != null) {
      return;
    }
    if (disk.isDirectoryDeleted()) {
      replaceDisk(new SimulatedDisk(cluster.random, DISK_BYTES));
    }
    start(cluster.pickFile(config));
  }

  /** Starts a process of a stopped node with {@code fileConfig} as its cluster.yaml. */
  void start(ClusterConfig fileConfig) {
    connections = new SimulatedConnections(cluster, config, fileConfig);
    SimulatedProcess process =
        new SimulatedProcess(config.id(), cluster.scheduler, cluster.random, connections, disk);
    process.setMemory(new MemoryAccount(heapBytes, cluster.maxQueueBytes));
    process.setMaxResultIndexBytes(maxResultIndexBytes);
    process.setFailureHandler(this::handleFailure);
    Role role;
    try {
      role = createRole(process, fileConfig);
    } catch (UncheckedIOException e) {
      cluster.scheduler.schedule(RESTART_DELAY_NANOS, this::start);
      return;
    }
    instance = new Instance(process, role);
    cluster.network.attachNode(
        config.id(),
        (senderId, message) -> {
          cluster.releasedEntries.observeMessage(message);
          process.execute(() -> deliverMessage(role, senderId, message));
        });
    process.startPolling(role::poll);
  }

  void crash() {
    if (instance != null) {
      instance.process().crash();
      cluster.network.detachNode(config.id());
      instance = null;
    }
  }

  void restart() {
    crash();
    start();
  }

  /** Tells this running controller that the disk of {@code lostNode} is gone. */
  void declareLost(SimulatedNode lostNode) {
    RaftConsensus running = Objects.requireNonNull(consensus);
    findInstance().orElseThrow().process().execute(() -> running.declareLost(lostNode.config.id()));
  }

  /** {@code filter} replaces each message that the node receives. */
  void setMessageFilter(UnaryOperator<NodeMessage> filter) {
    messageFilter = filter;
  }

  @Override
  public String toString() {
    return config.id();
  }

  private void deliverMessage(Role role, String senderId, NodeMessage message) {
    try {
      role.handleMessage(senderId, messageFilter.apply(message));
    } catch (NodeRemovedException e) {
      if (!isRemoved()) {
        throw e;
      }
      crash();
    }
  }

  /** Only a node whose data directory is deleted may stop itself. */
  private void handleFailure(FatalNodeException failure) {
    if (!disk.isDirectoryDeleted()) {
      throw failure;
    }
    crash();
    cluster.scheduler.schedule(RESTART_DELAY_NANOS, this::start);
  }

  private Role createRole(SimulatedProcess process, ClusterConfig fileConfig) {
    return switch (config.role()) {
      case CONTROLLER -> {
        consensus = cluster.releasedEntries.createConsensus(process, fileConfig, disk);
        yield new ControllerRole(process, fileConfig, consensus);
      }
      case SOURCE -> new SourceRole(process, fileConfig, openStorage(process));
      case SINK -> new SinkRole(process, fileConfig, openStorage(process));
      case PROCESSOR -> new ProcessorRole(process);
    };
  }

  private NodeStorage openStorage(SimulatedProcess process) {
    NodeStorage storage = NodeStorage.open(process, disk);
    boolean isDamaged = hasUnassessedDamage;
    hasUnassessedDamage = false;
    return new NodeStorage(
        payloadTracker.observeLog(storage.payloadLog(), isDamaged),
        resultTracker.observeLog(storage.resultLog(), isDamaged),
        storage.historyLog(),
        tableTracker.observeLog(storage.tableLog(), isDamaged),
        storage.diskBytes());
  }
}
