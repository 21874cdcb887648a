package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;
import static io.ecstream.server.tables.TableTimeouts.SNAPSHOT_TAKEOVER_DELAY_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.TableReference;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.models.ModelHistory;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.SavedModel;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the tables of a sink's checkpoints stored, so that it can propose them. A checkpoint whose
 * table has changed costs a snapshot of the whole table, so one is taken only when
 *
 * <ul>
 *   <li>the payload that it would release is several times as large, or a good part of the
 *       backlog's bound; or
 *   <li>so much time has passed that the snapshots take a small part of a disk's bandwidth.
 * </ul>
 *
 * Until then, the retained payload stands for the updates: a restart computes them again. The first
 * sink takes the snapshots, and each further one waits longer.
 */
public final class CheckpointTables {
  private static final int PAYLOAD_BYTES_PER_SNAPSHOT_BYTE = 8;
  private static final int BACKLOG_DIVISOR = 8;
  private static final long IDLE_BYTES_PER_SECOND = 2 << 20;

  private final Environment environment;
  private final MetadataReplica replica;
  private final TableHolder holder;

  /** The checkpoint whose table this sink has requested, until the cluster's has reached it. */
  private @Nullable Checkpoint candidate;

  private Set<Long> candidateIds = Set.of();
  private Set<Long> changeIds = Set.of();
  private long clusterBatch = -1;
  private long clusterAdvanceNanos;
  private OptionalLong dueNanos = OptionalLong.empty();

  public CheckpointTables(Environment environment, MetadataReplica replica, TableHolder holder) {
    this.environment = environment;
    this.replica = replica;
    this.holder = holder;
  }

  /**
   * Call in each poll, with the state after the sink's latest result, before tables are evicted.
   */
  public void poll(Checkpoint latest, long nowNanos) {
    MetadataState state = replica.getState();
    Checkpoint current = state.getOrder().getCheckpoint();
    if (current.getNextBatch() != clusterBatch || latest.getNextBatch() <= clusterBatch) {
      clusterBatch = current.getNextBatch();
      clusterAdvanceNanos = nowNanos;
      dueNanos = OptionalLong.empty();
    }
    if (latest.getChangeModelsCount() > 0 || !changeIds.isEmpty()) {
      changeIds = replaceRequests(changeIds, streamKeptChangeModels(state, latest));
    }
    if (candidate != null
        && (candidate.getNextBatch() <= clusterBatch || !canBecomeSafe(candidate.getModel()))) {
      candidate = null;
      candidateIds = replaceRequests(candidateIds, Stream.empty());
    }
    if (candidate == null
        && latest.getNextBatch() > clusterBatch
        && isSnapshotDue(state, latest, nowNanos)) {
      candidate = latest;
      candidateIds = replaceRequests(candidateIds, Stream.of(latest.getModel()));
    }
  }

  /**
   * Returns the checkpoints that the log would accept as to their tables, newest first.
   *
   * @param recent the sink's recent checkpoints, oldest first
   */
  public Stream<Checkpoint> streamProposable(List<Checkpoint> recent) {
    Checkpoint current = replica.getState().getOrder().getCheckpoint();
    TableRegistry registry = replica.getState().getTables();
    return Stream.concat(recent.reversed().stream(), Stream.ofNullable(candidate))
        .filter(checkpoint -> registry.isSafe(checkpoint.getModel()))
        .map(this::omitUnavailableVersions)
        .filter(
            checkpoint -> TableRules.streamModels(checkpoint, current).allMatch(registry::isSafe));
  }

  /** Returns how long the table of {@code latest} may delay a checkpoint in a working cluster. */
  public static long computeMaxDelayNanos(Checkpoint latest) {
    TableReference table = TableRegistry.findReference(latest.getModel());
    // The wait for the snapshot, and as long again for its copies.
    return table == null ? 0 : 2 * computeIdleDelayNanos(table.estimateSnapshotBytes());
  }

  private static long computeIdleDelayNanos(long tableBytes) {
    return TimeUnit.SECONDS.toNanos(tableBytes) / IDLE_BYTES_PER_SECOND;
  }

  /** Removes the versions around changes whose tables this sink can never get stored. */
  public Checkpoint omitUnavailableVersions(Checkpoint checkpoint) {
    List<SavedModel> available =
        checkpoint.getChangeModelsList().stream()
            .filter(saved -> canBecomeSafe(saved.getState().getModel()))
            .toList();
    return available.size() == checkpoint.getChangeModelsCount()
        ? checkpoint
        : checkpoint.toBuilder().clearChangeModels().addAllChangeModels(available).build();
  }

  /**
   * Returns the versions around changes that the history will keep and this sink can supply. A
   * requested table does not count as lost, so a request that no node can serve would hide a loss.
   */
  private Stream<ByteString> streamKeptChangeModels(MetadataState state, Checkpoint latest) {
    List<SavedModel> models =
        ModelHistory.listUnsavedModels(latest, state.getOrder().getCheckpoint());
    return ModelHistory.listFittingModels(models, TableRules.getMaxHistoryTableBytes(state))
        .stream()
        .map(saved -> saved.getState().getModel())
        .filter(
            model -> {
              TableReference table = TableRegistry.findReference(model);
              return table != null && holder.hasTable(table.id());
            });
  }

  private boolean canBecomeSafe(ByteString model) {
    TableReference table = TableRegistry.findReference(model);
    return table == null
        || replica.getState().getTables().isSafe(table.id())
        || ((changeIds.contains(table.id()) || candidateIds.contains(table.id()))
            && holder.hasTable(table.id()));
  }

  private boolean isSnapshotDue(MetadataState state, Checkpoint latest, long nowNanos) {
    TableReference table = TableRegistry.findReference(latest.getModel());
    if (table == null || state.getTables().isSafe(table.id()) || !holder.hasTable(table.id())) {
      return false;
    }
    long tableBytes = table.estimateSnapshotBytes();
    long elapsedNanos = nowNanos - clusterAdvanceNanos;
    long maxBacklogBytes = replica.getMaxBacklogBytes();
    if (dueNanos.isEmpty()
        && elapsedNanos >= PROGRESS_REPORT_INTERVAL_NANOS
        && (elapsedNanos >= computeIdleDelayNanos(tableBytes)
            || estimateScoredBytes(state, latest)
                >= Math.min(
                    PAYLOAD_BYTES_PER_SNAPSHOT_BYTE * tableBytes,
                    maxBacklogBytes / BACKLOG_DIVISOR))) {
      dueNanos = OptionalLong.of(nowNanos);
    }
    // With little room in the backlog, no sink waits for one that may be slow.
    return dueNanos.isPresent()
        && (state.getBacklogBytes() > maxBacklogBytes / 2
            || nowNanos - dueNanos.getAsLong()
                >= countPrecedingSinks(state) * SNAPSHOT_TAKEOVER_DELAY_NANOS);
  }

  private long countPrecedingSinks(MetadataState state) {
    return state.getSinkPairs().listSinkIds().stream()
        .takeWhile(id -> !id.equals(environment.getNodeId()))
        .filter(holder::isUsable)
        .count();
  }

  /** Returns the payload between the cluster's checkpoint and {@code latest}. */
  private static double estimateScoredBytes(MetadataState state, Checkpoint latest) {
    BatchOrder order = state.getOrder();
    long firstOffset = order.getCheckpoint().getNextOffset();
    return (double) order.getChargedBytes()
        * (latest.getNextOffset() - firstOffset)
        / Math.max(1, order.getNextOffset() - firstOffset);
  }

  private Set<Long> replaceRequests(Set<Long> previousIds, Stream<ByteString> models) {
    Set<Long> ids = TableRegistry.listTableIds(models);
    if (!ids.equals(previousIds)) {
      holder.addRequests(ids);
      holder.removeRequests(previousIds);
    }
    return ids;
  }
}
