package io.ecstream.server.scoring;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Model;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Trainer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the order on its way to results. Pieces are a deterministic function of the
 * micro-batch, so the replies of different attempts combine.
 *
 * <p>The predictions pass through each {@link Stage} once, in order; a change or another pair's
 * micro-batch starts at the last. Independently, the {@link UpdateChain} sets the scoring model and
 * then the next model.
 */
final class BatchTask {
  enum Stage {
    /** No attempt has started. */
    UNDISPATCHED,
    /** The manifest or some of the k replies are missing. */
    DISPATCHED,
    /** A worker has the manifest and k replies. */
    DECODING,
    /** The results are here. */
    DECODED
  }

  /** The serialized model after a micro-batch, and the kind of node that has computed it. */
  record TrainedModel(ByteString bytes, Trainer trainer) {}

  final OrderedBatch entry;

  /** See {@code BatchMemory}. */
  final long memoryBytes;

  /** Whether another pair decodes the micro-batch or it is skipped, so that this sink does not. */
  final boolean isForeign;

  final TaskTimes times;

  final ReplySet replies;

  private List<String> holderIds;
  private Stage stage;

  private int attemptCount;
  private int failedAttemptCount;
  private @Nullable Attempt attempt;
  private long waitStartNanos;

  private boolean isModelSent;
  private boolean isHandoffSent;
  private boolean isDiscarded;

  private @Nullable PackedEvents events;
  private @Nullable ResultBatch results;
  private @Nullable PackedRows trainingRows;
  private @Nullable PackedRows labelledRows;
  private @Nullable TrainedModel trainedModel;
  private @Nullable Model computedModel;
  private @Nullable Model scoringModel;
  private @Nullable Model nextModel;

  BatchTask(
      OrderedBatch entry, boolean isForeign, long memoryBytes, ErasureCode code, long commitNanos) {
    this.isForeign = isForeign;
    this.entry = entry;
    times = new TaskTimes(commitNanos);
    this.memoryBytes = memoryBytes;
    holderIds = entry.getRecord().getHolderIdsList();
    replies = new ReplySet(code.getPieceCount());
    stage = entry.hasRecord() && !isForeign ? Stage.UNDISPATCHED : Stage.DECODED;
    if (isForeign) {
      replies.dropProducts();
    }
  }

  /** Returns the current holders, including those added after {@link #entry} was read. */
  List<String> getHolderIds() {
    return holderIds;
  }

  void setHolderIds(List<String> holderIds) {
    this.holderIds = holderIds;
  }

  Stage getStage() {
    return stage;
  }

  /** Returns the latest attempt, or null if there has been none. */
  @Nullable Attempt findAttempt() {
    return attempt;
  }

  Attempt getAttempt() {
    return Objects.requireNonNull(attempt);
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /**
   * Returns the number of replaced attempts, except coded ones that only waited for the scoring
   * model: such a wait can outlast several processor failures without any congestion.
   */
  int getFailedAttemptCount() {
    return failedAttemptCount;
  }

  /** Returns the time since the latest attempt started, sent the model, or got its k-th reply. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - waitStartNanos;
  }

  /** Returns whether the processors of the latest attempt have been sent the scoring model. */
  boolean isModelSent() {
    return isModelSent;
  }

  @Nullable PackedEvents findEvents() {
    return events;
  }

  @Nullable ResultBatch findResults() {
    return results;
  }

  @Nullable PackedRows findTrainingRows() {
    return trainingRows;
  }

  /** Returns the next model, if another node has sent it and the chain has not taken it. */
  @Nullable TrainedModel findTrainedModel() {
    return trainedModel;
  }

  /** Returns the model that this sink has trained on the rows, before the chain takes it. */
  @Nullable Model findComputedModel() {
    return computedModel;
  }

  void setComputedModel(Model model) {
    computedModel = model;
  }

  @Nullable Model findScoringModel() {
    return scoringModel;
  }

  boolean hasNextModel() {
    return nextModel != null;
  }

  Model getNextModel() {
    return Objects.requireNonNull(nextModel);
  }

  boolean isUpdate() {
    return switch (entry.getChangeKind()) {
      case CHANGE_KIND_FREEZE, CHANGE_KIND_UNFREEZE -> false;
      default -> entry.getLabelledCount() > 0 || !entry.hasRecord();
    };
  }

  /**
   * Returns whether the update is still to be made, and neither its rows nor its result are here.
   */
  boolean lacksGradient() {
    return entry.getLabelledCount() > 0
        && nextModel == null
        && trainingRows == null
        && trainedModel == null;
  }

  /** Returns whether a holder or a processor still has to send something. */
  boolean lacksInput() {
    return !isDiscarded && (stage.compareTo(Stage.DECODING) < 0 || lacksGradient());
  }

  /** Records that the results have come from the other sink. */
  void discard() {
    isDiscarded = true;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  /** Returns false if the holders have been sent the scoring model since the last request. */
  boolean tryMarkHandoffSent() {
    boolean wasSent = isHandoffSent;
    isHandoffSent = true;
    return !wasSent;
  }

  boolean isFinished() {
    return stage == Stage.DECODED && nextModel != null;
  }

  void startAttempt(Attempt newAttempt, long nowNanos) {
    if (attemptCount++ == 0) {
      enterStage(Stage.UNDISPATCHED, Stage.DISPATCHED);
      times.recordDispatch(nowNanos);
    } else if (getAttempt().plan != Plan.CODED
        || !getAttempt().hasManifests()
        || scoringModel != null) {
      failedAttemptCount++;
    }
    attempt = newAttempt;
    waitStartNanos = nowNanos;
    isModelSent = false;
    isHandoffSent = false;
  }

  /** Follows the dispatch that manifests have announced, whichever sink has requested it. */
  void joinAttempt(Attempt announced, long nowNanos) {
    if (attempt == null) {
      startAttempt(announced, nowNanos);
    }
    attempt = announced;
    isModelSent = false;
    announced.tasks.add(this);
  }

  void recordModelSent(long nowNanos) {
    isModelSent = true;
    times.recordModelSent(nowNanos);
    waitStartNanos = nowNanos;
  }

  void addManifest(Manifest manifest) {
    Preconditions.checkState(
        (isForeign || manifest.getEvents().getEventCount() == entry.getEventCount())
            && (!manifest.hasTrainingRows()
                || manifest.getTrainingRows().getRowCount() == entry.getLabelledCount()),
        "the manifest of micro-batch %s has other row counts than its commit",
        entry.getBatch());
    events = manifest.getEvents();
    if (manifest.hasTrainingRows()) {
      labelledRows = manifest.getTrainingRows();
      trainingRows = lacksGradient() ? labelledRows : trainingRows;
    }
  }

  void addTrainedModel(TrainedModel model) {
    if (lacksGradient()) {
      trainedModel = model;
    }
  }

  /** Call when the task leaves the window. */
  void notifyListener(BatchListener listener) {
    listener.handleBatch(entry, scoringModel, labelledRows, results);
  }

  boolean isDecodable(int dataPieceCount) {
    return stage == Stage.DISPATCHED && events != null && replies.getReplyCount() >= dataPieceCount;
  }

  void startDecoding(long nowNanos) {
    enterStage(Stage.DISPATCHED, Stage.DECODING);
    times.recordDecodeStart(nowNanos);
    waitStartNanos = nowNanos;
  }

  void finishDecoding(ResultBatch decodedResults) {
    enterStage(Stage.DECODING, Stage.DECODED);
    results = decodedResults;
    replies.dropProducts();
  }

  void setScoringModel(Model model) {
    scoringModel = model;
  }

  void setNextModel(Model model) {
    long expectedVersion = Objects.requireNonNull(scoringModel).getVersion() + (isUpdate() ? 1 : 0);
    Preconditions.checkState(
        model.getVersion() == expectedVersion || entry.hasSkip(),
        "the model after a micro-batch has version %s, expected %s",
        model.getVersion(),
        expectedVersion);
    nextModel = model;
    trainingRows = null;
    trainedModel = null;
  }

  private void enterStage(Stage expected, Stage next) {
    Preconditions.checkState(
        stage == expected, "a micro-batch in stage %s cannot enter %s", stage, next);
    stage = next;
  }
}
