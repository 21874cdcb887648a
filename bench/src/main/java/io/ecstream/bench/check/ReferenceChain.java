package io.ecstream.bench.check;

import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;

/** The serial update chain of the uncoded run, on regenerated labelled rows. Not thread-safe. */
final class ReferenceChain {
  private static final ByteBuffer NO_SAMPLE_WEIGHTS = LittleEndian.allocateBytes(0);

  private final Workload workload;
  private final Learner learner;
  private final RowRegenerator regenerator;
  private final long versionOffset;
  private Model model;

  ReferenceChain(Workload workload, Learner learner, StartState start) {
    this.workload = workload;
    this.learner = learner;
    regenerator = new RowRegenerator(workload, learner);
    model = start.model();
    versionOffset = start.modelVersion() - model.getVersion();
  }

  long getModelVersion() {
    return versionOffset + model.getVersion();
  }

  double[] getCoefficients() {
    return model.getCoefficients();
  }

  void applyBatch(long[] eventIds) {
    long[] labelledIds = new long[eventIds.length];
    ByteBuffer labels = LittleEndian.allocateBytes(eventIds.length * Double.BYTES);
    int labelledCount = 0;
    for (long eventId : eventIds) {
      double label = workload.getLabel(workload.getRowIndex(eventId));
      if (!Double.isNaN(label)) {
        labels.putDouble(label);
        labelledIds[labelledCount++] = eventId;
      }
    }
    if (labelledCount > 0) {
      ByteBuffer rows = regenerator.regenerateRows(labelledIds, labelledCount);
      Gradient gradient =
          learner.computeGradient(getCoefficients(), rows, labels.flip(), NO_SAMPLE_WEIGHTS);
      model = learner.applyGradient(model, gradient);
    }
  }
}
