package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a role, and publishes the ids of the removed members for other threads. */
final class RemovalObserver implements Role {
  private final Role role;
  private final ClusterConfig config;
  private final Supplier<@Nullable List<String>> removedIdsSupplier;
  private volatile @Nullable List<String> removedIds;

  /**
   * {@code removedIdsSupplier} is called on the role thread. It returns an immutable list, or null
   * until the node has read the log.
   */
  RemovalObserver(
      Role role, ClusterConfig config, Supplier<@Nullable List<String>> removedIdsSupplier) {
    this.role = role;
    this.config = config;
    this.removedIdsSupplier = removedIdsSupplier;
  }

  /** Until the log is read, every node that the file lacks counts as removed. Thread-safe. */
  boolean isRemoved(String nodeId) {
    List<String> knownIds = removedIds;
    return knownIds == null
        ? config.nodes().stream().map(NodeConfig::id).noneMatch(nodeId::equals)
        : knownIds.contains(nodeId);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    role.handleMessage(senderId, message);
  }

  @Override
  public long poll() {
    long delayNanos = role.poll();
    removedIds = removedIdsSupplier.get();
    return delayNanos;
  }

  @Override
  public boolean needsPoll() {
    return role.needsPoll();
  }

  @Override
  public boolean isHealthy() {
    return role.isHealthy();
  }

  @Override
  public Optional<String> findFailure() {
    return role.findFailure();
  }
}
