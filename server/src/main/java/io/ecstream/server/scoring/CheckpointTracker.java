package io.ecstream.server.scoring;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.models.ModelHistory;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SavedModel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the entries that a pipeline finishes, and creates the checkpoint after them. The
 * checkpoint carries the models before and after each change until the cluster's checkpoint has
 * passed that change, so they reach the history whichever sink proposes the next checkpoint.
 */
final class CheckpointTracker {
  /** Leaves space for the other fields of the command that proposes a checkpoint. */
  private static final int MAX_CHECKPOINT_BYTES = LimitSets.MAX_COMMAND_BYTES - (64 << 10);

  private final Environment environment;
  private Checkpoint checkpoint;
  private @Nullable BatchTask lastTask;

  CheckpointTracker(Environment environment, Checkpoint start) {
    this.environment = environment;
    checkpoint = start;
  }

  void recordFinishedTask(BatchTask task) {
    // The models around a marked change may lack updates that their version numbers include.
    if (task.entry.hasRecord() || task.entry.hasSkip()) {
      lastTask = task;
      return;
    }
    saveModel(Reason.REASON_BEFORE_CHANGE, task.entry.getChangeKind());
    lastTask = task;
    saveModel(Reason.REASON_AFTER_CHANGE, task.entry.getChangeKind());
  }

  /** Returns the state after the recorded tasks. */
  Checkpoint createCheckpoint(Checkpoint clusterCheckpoint) {
    applyLastTask();
    if (checkpoint.getChangeModelsCount() > 0) {
      setChangeModels(ModelHistory.listUnsavedModels(checkpoint, clusterCheckpoint));
    }
    return checkpoint;
  }

  private void saveModel(Reason reason, ChangeKind kind) {
    applyLastTask();
    List<SavedModel> models = new ArrayList<>(checkpoint.getChangeModelsList());
    models.add(
        SavedModel.newBuilder()
            .setState(checkpoint.toBuilder().clearChangeModels())
            .setReason(reason)
            .setChangeKind(kind)
            .build());
    // Only a change alters the size of the checkpoint's own model.
    long maxBytes =
        Math.min(LimitSets.MAX_HISTORY_BYTES, MAX_CHECKPOINT_BYTES - checkpoint.getModel().size());
    while (models.stream().mapToLong(SavedModel::getSerializedSize).sum() > maxBytes
        || !ModelHistory.hasRoomForTables(models)) {
      models.removeFirst();
    }
    setChangeModels(models);
  }

  private void setChangeModels(List<SavedModel> models) {
    checkpoint = checkpoint.toBuilder().clearChangeModels().addAllChangeModels(models).build();
  }

  private void applyLastTask() {
    if (lastTask == null) {
      return;
    }
    OrderedBatch entry = lastTask.entry;
    long timeMillis = environment.getUnixTimeMillis();
    Checkpoint.Builder next = checkpoint.toBuilder().clearReportTimeMillis();
    if (checkpoint.getNextBatch() == 0) {
      next.setFirstTimeMillis(timeMillis);
    }
    checkpoint =
        next.setNextBatch(entry.getBatch() + 1)
            .setNextOffset(entry.getFirstOffset() + entry.getEventCount())
            .setModel(UnsafeByteOperations.unsafeWrap(lastTask.getNextModel().toBytes()))
            .setJobEpoch(entry.getJobEpoch())
            .setIsFrozen(entry.getIsFrozen())
            .setTimeMillis(timeMillis)
            .build();
    lastTask = null;
  }
}
