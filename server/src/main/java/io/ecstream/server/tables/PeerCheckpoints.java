package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;

import io.ecstream.core.model.TableReference;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.TableRegistry;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Checkpoint;

/**
 * Loads the table of the other sink's checkpoint before this sink adopts it. That table may be on
 * no other node, so a sink that adopted it first would depend on the other one staying up.
 */
public final class PeerCheckpoints {
  private final MetadataReplica replica;
  private final TableLoader loader;
  private final Interval loadInterval = Interval.ofNanos(PROGRESS_REPORT_INTERVAL_NANOS);
  private Checkpoint loadedCheckpoint = Checkpoint.getDefaultInstance();
  private boolean isLoading;

  public PeerCheckpoints(MetadataReplica replica, TableLoader loader) {
    this.replica = replica;
    this.loader = loader;
  }

  /**
   * Returns {@code shipped} if this sink can continue from it. Otherwise starts to load its table,
   * and returns an earlier shipped checkpoint that it can continue from, or the initial one.
   */
  public Checkpoint selectCheckpoint(Checkpoint shipped, String peerId, long nowNanos) {
    if (isAdoptable(shipped)) {
      return shipped;
    }
    TableReference table = TableRegistry.findReference(shipped.getModel());
    // The poll that follows a load adopts its checkpoint, so that the next load starts from it.
    Checkpoint loaded = loadedCheckpoint;
    loadedCheckpoint = Checkpoint.getDefaultInstance();
    if (loaded.getNextBatch() > 0 && isAdoptable(loaded)) {
      return loaded;
    }
    if (table != null
        && !loader.isInMemory(shipped.getModel())
        && !isLoading
        && loadInterval.tryRestart(nowNanos)) {
      isLoading = true;
      loader.loadVersion(
          table,
          peerId,
          () -> {
            isLoading = false;
            loadedCheckpoint = shipped;
          });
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
