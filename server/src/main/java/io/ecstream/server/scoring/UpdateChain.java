package io.ecstream.server.scoring;

import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.plan.DependenceScheduler;
import io.ecstream.core.plan.Tag;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.PieceReply;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The only serial part of the computation: gives each task its model version, in order. */
final class UpdateChain {
  private final Learner learner;
  private final int dataPieceCount;
  private final ScoringMetrics metrics;
  private final Consumer<BatchTask> scoringModelListener;
  private final DependenceScheduler<BatchTask> scheduler = new DependenceScheduler<>();
  private Model model;
  private int pendingUpdateCount;

  UpdateChain(
      Learner learner,
      Model model,
      int dataPieceCount,
      ScoringMetrics metrics,
      Consumer<BatchTask> scoringModelListener) {
    this.learner = learner;
    this.model = model;
    this.dataPieceCount = dataPieceCount;
    this.metrics = metrics;
    this.scoringModelListener = scoringModelListener;
  }

  int getPendingUpdateCount() {
    return pendingUpdateCount;
  }

  void submitTask(BatchTask task) {
    scheduler.submitStep(Tag.PREDICT, task);
    if (task.isUpdate()) {
      scheduler.submitStep(Tag.UPDATE, task);
      pendingUpdateCount++;
    }
  }

  /** Runs steps until an update lacks its gradient. */
  void advanceChain() {
    while (true) {
      BatchTask updatingTask = scheduler.findRunningUpdate();
      if (updatingTask != null) {
        tryCompleteUpdate(updatingTask);
      }
      DependenceScheduler.Step<BatchTask> step = scheduler.startNextStep();
      if (step == null) {
        return;
      }
      if (step.tag() == Tag.PREDICT) {
        BatchTask task = step.batch();
        task.scoringModel = model;
        task.nextModel = task.isUpdate() ? null : model;
        scoringModelListener.accept(task);
      }
    }
  }

  private void tryCompleteUpdate(BatchTask task) {
    if (task.position.hasImportedModel()) {
      model =
          learner.importCoefficients(
              model, CoefficientArrays.toArray(task.position.getImportedModel()));
    } else {
      Gradient gradient = findGradient(task);
      if (gradient == null) {
        return;
      }
      model = learner.applyGradient(model, gradient);
    }
    task.nextModel = model;
    task.trainingRows = null;
    pendingUpdateCount--;
    scheduler.completeUpdate();
  }

  private @Nullable Gradient findGradient(BatchTask task) {
    PackedRows rows = task.trainingRows;
    if (rows == null) {
      return task.isTrainedAtSink ? null : sumPartialGradients(task);
    }
    metrics.lookaheadUpdates().increment();
    return Rows.unpackRows(rows, learner.getFeatureCount())
        .computeGradient(learner, model.getCoefficients());
  }

  /**
   * Returns null unless every data piece has replied and the parts cover exactly the labelled rows;
   * {@link HedgeControl} then fetches those rows. A piece without rows has no gradient.
   */
  private @Nullable Gradient sumPartialGradients(BatchTask task) {
    for (int index = 0; index < dataPieceCount; index++) {
      if (task.replies[index] == null) {
        return null;
      }
    }
    Gradient sum = null;
    for (PieceReply reply : Arrays.copyOf(task.replies, dataPieceCount)) {
      if (reply != null && !reply.getGradient().isEmpty()) {
        Gradient part = Gradient.fromBytes(reply.getGradient().asReadOnlyByteBuffer());
        sum = sum == null ? part : sum.add(part);
      }
    }
    if (sum == null || sum.getLabelledCount() != task.position.getLabelledCount()) {
      return null;
    }
    metrics.codedUpdates().increment();
    return sum;
  }
}
