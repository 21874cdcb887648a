package io.ecstream.server.status;

import io.ecstream.config.EnumNames;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.status.ClusterStatus.ModelChange;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SavedModel;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the latest committed change of the model, in the order or in the saved versions. */
final class ModelChangeTracker {
  private long scannedBatchCount;
  private @Nullable ModelChange lastChange;
  private long modelFirstOffset;
  private long replacementBatch = -1;

  /** Returns whether the entries that are new since the previous call include a change. */
  boolean scanOrder(BatchOrder order) {
    boolean hasChange = false;
    for (BatchSpan span : order.listSpans(scannedBatchCount)) {
      OrderedBatch entry = span.getFirst();
      if (!entry.hasRecord()) {
        recordChange(entry.getChangeKind(), entry.getBatch(), entry.getFirstOffset(), 0);
        hasChange = true;
      }
    }
    scannedBatchCount = order.getNextBatch();
    return hasChange;
  }

  /** Adds the times of scored changes, and the changes that left the order before a scan. */
  void scanSavedModels(List<SavedModel> models) {
    for (SavedModel model : models) {
      if (model.getReason() == Reason.REASON_AFTER_CHANGE) {
        Checkpoint state = model.getState();
        recordChange(
            model.getChangeKind(),
            state.getNextBatch() - 1,
            state.getNextOffset(),
            state.getTimeMillis());
      }
    }
  }

  @Nullable ModelChange findLastChange() {
    return lastChange;
  }

  /** Returns the entry of the latest import, rollback, job update or promotion, or -1. */
  long getReplacementBatch() {
    return replacementBatch;
  }

  /** Returns the first offset after the latest import, rollback, job update or promotion, or 0. */
  long getModelFirstOffset() {
    return modelFirstOffset;
  }

  private void recordChange(ChangeKind storedKind, long batch, long firstOffset, long timeMillis) {
    // An import of format version 1 has no kind.
    ChangeKind kind =
        storedKind == ChangeKind.CHANGE_KIND_NONE ? ChangeKind.CHANGE_KIND_IMPORT : storedKind;
    if (batch > replacementBatch
        && (kind == ChangeKind.CHANGE_KIND_IMPORT
            || kind == ChangeKind.CHANGE_KIND_ROLLBACK
            || kind == ChangeKind.CHANGE_KIND_JOB_UPDATE
            || kind == ChangeKind.CHANGE_KIND_PROMOTION)) {
      replacementBatch = batch;
      modelFirstOffset = firstOffset;
    }
    if (lastChange == null
        || batch > lastChange.batch()
        || (batch == lastChange.batch() && timeMillis != 0)) {
      lastChange =
          new ModelChange(
              EnumNames.format(kind).replace("change_kind_", ""),
              batch,
              firstOffset,
              timeMillis == 0 ? null : Instant.ofEpochMilli(timeMillis).toString());
    }
  }
}
