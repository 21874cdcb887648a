package io.ecstream.server.node;

import io.ecstream.server.runtime.Role;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs a role, and publishes the ids of the removed members for other threads. */
final class RemovalObserver implements Role {
  private final Role role;
  private final Supplier<List<String>> removedIdsSupplier;
  private volatile List<String> removedIds = List.of();

  /** {@code removedIdsSupplier} is called on the role thread, and returns an immutable list. */
  RemovalObserver(Role role, Supplier<List<String>> removedIdsSupplier) {
    this.role = role;
    this.removedIdsSupplier = removedIdsSupplier;
  }

  /** Thread-safe. */
  boolean isRemoved(String nodeId) {
    return removedIds.contains(nodeId);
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
