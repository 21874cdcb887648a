package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;

import io.ecstream.core.model.TableReference;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.wire.Checkpoint;

/**
 * Loads the table of the other sink's checkpoint before this sink adopts it. That table may be on
 * no other node, so a sink that adopted it first would depend on the other one staying up.
 */
public final class PeerCheckpoints {
  private final MetadataReplica replica;
  private final TableLoader loader;

  private boolean isLoading;

  /** A shipped checkpoint whose table is being loaded, or that the own chain may still reach. */
  private Checkpoint awaitedCheckpoint = Checkpoint.getDefaultInstance();

  private long awaitStartNanos;

  public PeerCheckpoints(MetadataReplica replica, TableLoader loader) {
    this.replica = replica;
    this.loader = loader;
  }

  /**
   * Returns {@code shipped} if this sink can continue from it. Otherwise starts to load its table,
   * and returns an earlier shipped checkpoint that it can continue from, or the initial one. This
   * sink's own checkpoint is at {@code ownBatch}.
   */
  public Checkpoint selectCheckpoint(
      Checkpoint shipped, long ownBatch, String peerId, long nowNanos) {
    if (isAdoptable(shipped)) {
      return shipped;
    }
    boolean isAwaitedAhead = awaitedCheckpoint.getNextBatch() > ownBatch;
    if (isAwaitedAhead && isAdoptable(awaitedCheckpoint)) {
      return awaitedCheckpoint;
    }
    // A load costs more than a short delay, in which the own chain usually arrives.
    boolean isLate = isAwaitedAhead && nowNanos - awaitStartNanos >= PROGRESS_REPORT_INTERVAL_NANOS;
    if (!isLoading && (isLate || !isAwaitedAhead)) {
      awaitedCheckpoint = shipped;
      awaitStartNanos = nowNanos;
      TableReference table = TableRegistry.findReference(shipped.getModel());
      if (isLate && table != null && !loader.isInMemory(shipped.getModel())) {
        isLoading = true;
        loader.loadVersion(table, peerId, () -> isLoading = false);
      }
    }
    return Checkpoint.getDefaultInstance();
  }

  /** The versions around a change must reach the history, whichever sink proposes them. */
  private boolean isAdoptable(Checkpoint checkpoint) {
    MetadataState state = replica.getState();
    return loader.isInMemory(checkpoint.getModel())
        && TableRules.streamModels(checkpoint, state.getOrder().getCheckpoint())
            .allMatch(model -> loader.isInMemory(model) || state.getTables().isSafe(model));
  }
}
