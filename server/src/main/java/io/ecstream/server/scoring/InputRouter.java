package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.plan.PlanSelector;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.TrainedModels;
import java.util.Collections;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the tasks of a window what the holders and processors send, and starts their decoding. */
final class InputRouter {
  private final Environment environment;
  private final ErasureCode code;
  private final TaskWindow window;
  private final ModelSender models;
  private final ModelPublisher publisher;
  private final HedgeControl hedgeControl;
  private final PlanSelector planSelector;
  private final ResultDecoder decoder;
  private final EarlyInputs earlyInputs;
  private final UnboundManifests unboundManifests;
  private boolean hasReadyInput;

  InputRouter(
      Environment environment,
      ErasureCode code,
      TaskWindow window,
      ModelSender models,
      ModelPublisher publisher,
      HedgeControl hedgeControl,
      PlanSelector planSelector,
      ResultDecoder decoder) {
    this.environment = environment;
    this.code = code;
    this.window = window;
    this.models = models;
    this.publisher = publisher;
    this.hedgeControl = hedgeControl;
    this.planSelector = planSelector;
    this.decoder = decoder;
    earlyInputs = new EarlyInputs(environment.getMemory().getBudget(MemoryUse.EARLY_INPUTS));
    unboundManifests =
        new UnboundManifests(
            environment.getMemory().getBudget(MemoryUse.UNBOUND_MANIFESTS), this::deliverManifests);
  }

  /** Most replies precede or follow the k-th, and every second model is a duplicate. */
  boolean hasReadyInput() {
    return hasReadyInput;
  }

  void clearReadyInput() {
    hasReadyInput = false;
  }

  /** Call when {@code task} has entered the window. */
  void applyEarlyInputs(BatchTask task) {
    earlyInputs.applyInputs(task);
  }

  void handleManifests(String holderId, Manifests manifests) {
    if (manifests.hasEarlyBinding()) {
      unboundManifests.addManifests(holderId, manifests, environment.getNanoTime());
    } else {
      deliverManifests(holderId, manifests, Map.of());
    }
  }

  /** Delivers the manifests of the early dispatches that {@code order} has committed. */
  void bindManifests(BatchOrder order, long nowNanos) {
    unboundManifests.bindManifests(order, nowNanos);
  }

  private void deliverManifests(
      String holderId, Manifests manifests, Map<Long, Integer> earlyIndexes) {
    if (manifests.getMissingBatchesCount() > 0
        && Collections.max(manifests.getMissingBatchesList()) >= window.getFirstBatch()) {
      hedgeControl.penalizeHolder(holderId, environment.getNanoTime());
    }
    Attempt attempt =
        manifests.getProcessorIdsCount() == code.getPieceCount()
            ? Attempt.fromManifests(holderId, manifests, earlyIndexes)
            : null;
    ModelPublisher.Publication publication =
        manifests.hasTraining() ? new ModelPublisher.Publication(holderId, manifests) : null;
    for (Manifest manifest : manifests.getManifestsList()) {
      deliverInput(
          manifest.getBatch(),
          manifest.getSerializedSize(),
          task -> {
            addManifest(task, manifest, attempt);
            if (publication != null && manifest.hasTrainingRows()) {
              publisher.addUpdate(publication, task);
            }
          });
    }
  }

  private void addManifest(BatchTask task, Manifest manifest, @Nullable Attempt attempt) {
    long nowNanos = environment.getNanoTime();
    if (attempt != null) {
      hedgeControl.recordManifest(task, attempt.holderId, nowNanos);
      task.joinAttempt(attempt, nowNanos);
      if (attempt.tasks.size() == 1) {
        models.addAttempt(attempt, nowNanos);
      }
    }
    task.addManifest(manifest);
    queueIfDecodable(task, nowNanos);
  }

  void handleTrainedModels(TrainedModels trained) {
    for (int index = 0; index < trained.getNextModelsCount(); index++) {
      ByteString model = trained.getNextModels(index);
      deliverInput(
          trained.getFirstBatch() + index,
          model.size(),
          task -> {
            hasReadyInput |= task.lacksGradient();
            task.addTrainedModel(new BatchTask.TrainedModel(model, trained.getTrainer()));
          });
    }
  }

  /** Returns whether a reply was new to a micro-batch of the window. */
  boolean handleReplies(PieceReplies replies) {
    if (replies.getDataPieceCount() != code.getDataPieceCount()
        || replies.getPieceIndex() >= code.getPieceCount()) {
      return false;
    }
    boolean hasNewReply = false;
    long nowNanos = environment.getNanoTime();
    for (PieceReply reply : replies.getRepliesList()) {
      BatchTask task = window.findTask(reply.getBatch());
      if (task != null) {
        hasNewReply |= addReply(task, replies, reply, nowNanos);
      } else {
        deliverInput(
            reply.getBatch(),
            reply.getProducts().size() + reply.getGradient().size(),
            laterTask -> addReply(laterTask, replies, reply, environment.getNanoTime()));
      }
    }
    return hasNewReply;
  }

  /** Returns whether {@code reply} is new, and answers an attempt. */
  private boolean addReply(BatchTask task, PieceReplies replies, PieceReply reply, long nowNanos) {
    Attempt attempt = task.findAttempt();
    hasReadyInput |= task.lacksGradient();
    if (!task.replies.addReply(replies.getPieceIndex(), reply) || attempt == null) {
      return false;
    }
    attempt.hasReplies |= attempt.dispatchId == replies.getDispatchId();
    hedgeControl.recordReply(task, nowNanos);
    queueIfDecodable(task, nowNanos);
    return true;
  }

  private void deliverInput(long batch, int byteCount, Consumer<BatchTask> handler) {
    BatchTask task = window.findTask(batch);
    if (task != null) {
      handler.accept(task);
    } else if (batch >= window.getEndBatch()) {
      earlyInputs.addInput(batch, byteCount, handler);
    }
  }

  private void queueIfDecodable(BatchTask task, long nowNanos) {
    if (task.isDecodable(code.getDataPieceCount())) {
      if (task.getAttemptCount() == 1 && task.isModelSent()) {
        planSelector.recordRoundTrip(task.getWaitNanos(nowNanos), nowNanos);
      }
      hedgeControl.recordDecodable(task, nowNanos);
      decoder.queueTask(task, nowNanos);
      hasReadyInput = true;
    }
  }
}
