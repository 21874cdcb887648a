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

  long countFeatureBytes() {
    return rowsByBatch.stream().mapToLong(rows -> rows.features().size()).sum();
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
