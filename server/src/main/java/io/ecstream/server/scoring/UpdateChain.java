package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.server.payload.HashedRows;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.tables.ModelLoader;
import io.ecstream.server.wire.EntrySkip;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The only serial part of the computation: gives each task its model version, in order. A version
 * is immutable, so a task's predictions delay nothing once it has one.
 *
 * <p>Training on many labelled rows runs on the thread for updates, so that the role thread keeps
 * handling messages.
 */
final class UpdateChain {
  /** Fewer rows take less time than the two thread wake-ups of a worker task. */
  private static final int MIN_WORKER_ROWS = 512;

  /** About 2 ms of training, after which the first of those versions are sent. */
  private static final int MAX_WORKER_ROWS = 32_768;

  private final Environment environment;
  private final LongFunction<Learner> learnersByEpoch;
  private final LongFunction<ConversionRule> rulesByEpoch;
  private final ModelLoader loader;
  private final int dataPieceCount;
  private final ScoringMetrics metrics;

  /** The tasks without a next model. Only the first can have its scoring model. */
  private final Deque<BatchTask> tasks = new ArrayDeque<>();

  private Model model;
  private int pendingUpdateCount;
  private boolean isTraining;

  UpdateChain(
      Environment environment,
      LongFunction<Learner> learnersByEpoch,
      LongFunction<ConversionRule> rulesByEpoch,
      ModelLoader loader,
      Model model,
      int dataPieceCount,
      ScoringMetrics metrics) {
    this.environment = environment;
    this.learnersByEpoch = learnersByEpoch;
    this.rulesByEpoch = rulesByEpoch;
    this.loader = loader;
    this.model = model;
    this.dataPieceCount = dataPieceCount;
    this.metrics = metrics;
  }

  int getPendingUpdateCount() {
    return pendingUpdateCount;
  }

  /** Continues with {@code scoringModel} at {@code batch}, unless the chain is past that. */
  void skipToBatch(long batch, Model scoringModel, long endBatch) {
    if ((tasks.isEmpty() ? endBatch : tasks.getFirst().entry.getBatch()) < batch) {
      model = scoringModel;
    }
    while (!tasks.isEmpty() && tasks.getFirst().entry.getBatch() < batch) {
      pendingUpdateCount -= tasks.removeFirst().isUpdate() ? 1 : 0;
    }
  }

  void submitTask(BatchTask task) {
    tasks.addLast(task);
    pendingUpdateCount += task.isUpdate() ? 1 : 0;
  }

  /**
   * Proceeds until an update lacks its input, or a micro-batch the table of its model. {@code
   * endBatch} follows the last submitted task.
   */
  void advanceChain(long endBatch) {
    model =
        loader.resolveTable(model, tasks.isEmpty() ? endBatch : tasks.getFirst().entry.getBatch());
    while (!tasks.isEmpty()) {
      BatchTask task = tasks.getFirst();
      if (!model.getHashedWeights().hasTable() && task.entry.hasRecord() && !task.entry.hasSkip()) {
        return;
      }
      task.setScoringModel(model);
      if (task.isUpdate()) {
        Model nextModel = tryComputeUpdate(task);
        if (nextModel == null) {
          return;
        }
        model = nextModel;
        pendingUpdateCount--;
      }
      if (task.entry.hasSkip()) {
        model = applySkip(task.entry.getSkip());
      }
      model = loader.resolveTable(model, task.entry.getBatch() + 1);
      tasks.removeFirst().setNextModel(model);
    }
  }

  private Model applySkip(EntrySkip skip) {
    Model kept = skip.getResetsHashedWeights() ? model.resetHashedWeights() : model;
    return skip.getNextModel().isEmpty()
        ? kept.withVersion(model.getVersion() + skip.getVersionIncrement())
        : Model.fromBytes(skip.getNextModel().asReadOnlyByteBuffer());
  }

  private @Nullable Model tryComputeUpdate(BatchTask task) {
    long jobEpoch = task.entry.getJobEpoch();
    Learner learner = learnersByEpoch.apply(jobEpoch);
    if (task.entry.getChangeKind() == ChangeKind.CHANGE_KIND_JOB_UPDATE) {
      return learner.convertModel(
          model,
          learnersByEpoch.apply(jobEpoch - 1).getJob(),
          model.getVersion() + 1,
          rulesByEpoch.apply(jobEpoch));
    }
    if (!task.entry.getRestoredModel().isEmpty()) {
      return Model.fromBytes(task.entry.getRestoredModel().asReadOnlyByteBuffer())
          .withVersion(model.getVersion() + 1);
    }
    if (task.entry.hasImportedModel()) {
      return learner.importCoefficients(
          model, CoefficientArrays.toArray(task.entry.getImportedModel()));
    }
    BatchTask.TrainedModel trainedModel = task.findTrainedModel();
    if (trainedModel != null) {
      (trainedModel.trainer() == Trainer.TRAINER_SINK
              ? metrics.lookaheadUpdates()
              : metrics.handoffUpdates())
          .increment();
      return model.applyUpdate(trainedModel.bytes().asReadOnlyByteBuffer());
    }
    if (task.findTrainingRows() != null) {
      if (task.findComputedModel() == null && !isTraining) {
        startTraining(learner);
      }
      return task.findComputedModel();
    }
    Gradient gradient = sumPartialGradients(task);
    if (gradient == null) {
      return null;
    }
    metrics.codedUpdates().increment();
    return learner.applyGradient(model, gradient);
  }

  /**
   * Trains on the rows of the leading tasks. Each result depends only on the order, so it stays
   * valid if the chain skips some of these tasks meanwhile.
   */
  private void startTraining(Learner learner) {
    List<BatchTask> updates = new ArrayList<>();
    List<PackedRows> rowsByUpdate = new ArrayList<>();
    int rowCount = 0;
    for (BatchTask task : tasks) {
      PackedRows rows = task.findTrainingRows();
      if (rowCount >= MAX_WORKER_ROWS
          || task.entry.hasSkip()
          || (rows == null && task.isUpdate())) {
        break;
      }
      if (rows != null) {
        updates.add(task);
        rowsByUpdate.add(rows);
        rowCount += rows.getRowCount();
      }
    }
    metrics.lookaheadUpdates().increment(updates.size());
    metrics.trainedEvents().increment(rowCount);
    Model startModel = model;
    Consumer<List<Model>> completion =
        models -> {
          isTraining = false;
          for (int index = 0; index < models.size(); index++) {
            updates.get(index).setComputedModel(models.get(index));
          }
        };
    if (rowCount < MIN_WORKER_ROWS) {
      completion.accept(trainModels(learner, startModel, rowsByUpdate));
    } else {
      isTraining = true;
      environment.computeUpdates(() -> trainModels(learner, startModel, rowsByUpdate), completion);
    }
  }

  /** Returns the model after each update. */
  private static List<Model> trainModels(
      Learner learner, Model startModel, List<PackedRows> rowsByUpdate) {
    List<Model> models = new ArrayList<>(rowsByUpdate.size());
    Model current = startModel;
    for (PackedRows rows : rowsByUpdate) {
      Rows unpacked = Rows.unpackRows(rows, learner.getFeatureCount());
      current = HashedRows.updateModel(unpacked, learner, current);
      models.add(current);
    }
    return models;
  }

  /**
   * Returns null unless every data piece has replied and the parts cover exactly the labelled rows;
   * {@link HedgeControl} then fetches those rows. A piece without rows has no gradient.
   */
  private @Nullable Gradient sumPartialGradients(BatchTask task) {
    List<ByteString> parts = new ArrayList<>();
    for (int index = 0; index < dataPieceCount; index++) {
      PieceReply reply = task.replies.findReply(index);
      if (reply == null) {
        return null;
      }
      parts.add(reply.getGradient());
    }
    return parts.stream()
        .filter(part -> !part.isEmpty())
        .map(part -> Gradient.fromBytes(part.asReadOnlyByteBuffer()))
        .reduce(Gradient::add)
        .filter(sum -> sum.getLabelledCount() == task.entry.getLabelledCount())
        .orElse(null);
  }
}
