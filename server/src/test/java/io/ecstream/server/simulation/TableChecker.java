package io.ecstream.server.simulation;

import com.google.common.collect.Sets;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.wire.TableState;
import io.ecstream.verify.check.Invariant;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Compares the tables of hashed weights on the disks with those that the committed log needs. */
final class TableChecker {
  /** Shorter than a copy takes, so that a model which commits too early is noticed. */
  private static final long CHECK_INTERVAL_NANOS = 500_000;

  private final SimulatedCluster cluster;
  private final ToLongFunction<Stream<SimulatedNode>> countCopies;
  private long checkedEntryCount;

  /** {@code countCopies} counts the zones of some nodes. */
  TableChecker(SimulatedCluster cluster, ToLongFunction<Stream<SimulatedNode>> countCopies) {
    this.cluster = cluster;
    this.countCopies = countCopies;
    if (cluster.config.job().hasHashedColumns()) {
      checkCopies();
    }
  }

  /** Returns the tables of the checkpoint, the history and the order. */
  static Set<Long> listReferencedIds(MetadataState state) {
    return TableRegistry.listTableIds(
        Stream.of(
                Stream.of(state.getOrder().getCheckpoint().getModel()),
                state.getModelHistory().listModels().stream()
                    .map(saved -> saved.getState().getModel()),
                state.getOrder().listSpans(0).stream()
                    .map(span -> span.getFirst().getRestoredModel()))
            .flatMap(models -> models));
  }

  void observeNode(SimulatedNode node) {
    node.tableTracker.setReleaseListener(
        part -> {
          TableState table = getState().getTables().findTable(part.getId());
          Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
              table == null || !table.getHolderIdsList().contains(node.config.id()),
              () -> node + " deleted a table that the log counts on it for: " + table);
        });
  }

  /** Requires that two zones have synced each table, even if a fault has hit it since. */
  private void checkCopies() {
    cluster.scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkCopies);
    if (checkedEntryCount == getState().getAppliedCount()) {
      return;
    }
    checkedEntryCount = getState().getAppliedCount();
    for (long id : listReferencedIds(getState())) {
      long copyCount =
          countCopies.applyAsLong(
              streamMembers()
                  .filter(
                      node ->
                          Sets.union(
                                  node.tableTracker.getHeldKeys(), node.tableTracker.getLostKeys())
                              .stream()
                              .anyMatch(part -> part.getId() == id)));
      Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
          copyCount >= 2,
          () -> "a committed model has " + copyCount + " synced copies of its table");
    }
  }

  /** Returns whether the log counts no destroyed copy, and has two others of each table. */
  boolean isDamageRepaired() {
    TableRegistry registry = getState().getTables();
    return listReferencedIds(getState()).stream().allMatch(id -> registry.isSafe(id))
        && streamMembers()
            .allMatch(
                node ->
                    node.tableTracker.getLostKeys().stream()
                        .map(part -> registry.findTable(part.getId()))
                        .noneMatch(
                            table ->
                                table != null
                                    && table.getHolderIdsList().contains(node.config.id())));
  }

  /** Returns whether the disks have only tables that the log lists. */
  boolean isSpaceReleased() {
    return streamMembers()
        .flatMap(node -> node.tableTracker.getHeldKeys().stream())
        .allMatch(part -> getState().getTables().findTable(part.getId()) != null);
  }

  private Stream<SimulatedNode> streamMembers() {
    return cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK).stream();
  }

  private MetadataState getState() {
    return cluster.history.getState();
  }
}
