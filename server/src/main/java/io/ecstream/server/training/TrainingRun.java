package io.ecstream.server.training;

import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.server.payload.Rows;
import java.util.ArrayList;
import java.util.List;

/**
 * The labelled rows of consecutive micro-batches of one dispatch.
 *
 * @param rowsByBatch standardized; without rows for a micro-batch that is not an update
 */
public record TrainingRun(
    String sinkId, long dispatchId, Learner learner, long firstBatch, List<Rows> rowsByBatch) {

  public long getEndBatch() {
    return firstBatch + rowsByBatch.size();
  }

  boolean containsBatch(long batch) {
    return batch >= firstBatch && batch < getEndBatch();
  }

  long countBytes() {
    return rowsByBatch.stream()
        .mapToLong(
            rows ->
                rows.features().viewBytes().remaining()
                    + rows.labels().size()
                    + rows.sampleWeights().size())
        .sum();
  }

  /** Returns whether {@code other} has the same sink and no micro-batch that this run lacks. */
  boolean coversRun(TrainingRun other) {
    return sinkId.equals(other.sinkId)
        && firstBatch <= other.firstBatch
        && other.getEndBatch() <= getEndBatch();
  }

  TrainingRun truncateRun(long endBatch) {
    return new TrainingRun(
        sinkId,
        dispatchId,
        learner,
        firstBatch,
        List.copyOf(rowsByBatch.subList(0, (int) (endBatch - firstBatch))));
  }

  /**
   * Returns the model after each micro-batch from {@code startBatch}, which {@code start} scores.
   */
  List<Model> computeModels(long startBatch, Model start) {
    List<Model> models = new ArrayList<>();
    Model model = start;
    for (Rows rows : rowsByBatch.subList((int) (startBatch - firstBatch), rowsByBatch.size())) {
      model = rows.updateModel(learner, model);
      models.add(model);
    }
    return models;
  }
}
