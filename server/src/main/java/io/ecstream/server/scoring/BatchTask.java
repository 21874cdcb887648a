package io.ecstream.server.scoring;

import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.PieceReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of the order on its way to results. Each nullable field is set when that input
 * arrives. Pieces are a deterministic function of the micro-batch, so replies of different attempts
 * combine.
 */
final class BatchTask {
  final OrderedBatch position;

  /** The larger of the packed and the unpacked size, which bounds the size of the pieces. */
  final long memoryBytes;

  final @Nullable PieceReply[] replies;
  int replyCount;
  int attemptCount;

  /** The current holders, including those added after {@code position} was read. */
  List<String> holderIds;

  /** The latest dispatch; null for a model import. */
  @Nullable Attempt attempt;

  /** When the latest attempt started, sent the model, or got its k-th reply: whichever is last. */
  long waitStartNanos;

  boolean isModelSent;

  /** Whether the sink computes the gradient; otherwise the data processors do. */
  boolean isTrainedAtSink;

  boolean isDecodeStarted;

  @Nullable PackedEvents events;
  @Nullable PackedRows trainingRows;
  @Nullable Model scoringModel;
  @Nullable Model nextModel;
  @Nullable ResultBatch results;

  BatchTask(OrderedBatch position, int featureCount, int pieceCount) {
    this.position = position;
    holderIds = position.getRecord().getHolderIdsList();
    memoryBytes =
        Math.max(
            position.getRecord().getPayloadBytes(),
            (long) position.getEventCount() * featureCount * Double.BYTES);
    replies = new PieceReply[pieceCount];
  }

  boolean isUpdate() {
    return position.getLabelledCount() > 0 || position.hasImportedModel();
  }

  /** Returns whether the update is still to be made and its rows are not here. */
  boolean lacksGradient() {
    return position.getLabelledCount() > 0 && nextModel == null && trainingRows == null;
  }

  /** Returns whether a holder or a processor still has to send something. */
  boolean lacksInput() {
    return position.hasRecord() && (!isDecodeStarted || lacksGradient());
  }

  boolean isFinished() {
    return nextModel != null && (results != null || position.hasImportedModel());
  }
}
