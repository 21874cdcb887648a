package io.ecstream.bench.check;

import io.ecstream.bench.workload.EventGenerator;
import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;

/** The uncoded run of the product's {@link Learner}, with which every bit must agree. */
final class ExactReference implements Reference {
  private static final ByteBuffer NO_SAMPLE_WEIGHTS = LittleEndian.allocateBytes(0);

  private final Workload workload;
  private final Learner learner;
  private ByteBuffer rows = LittleEndian.allocateBytes(0);
  private Model model;

  ExactReference(Workload workload, Model model) {
    this.workload = workload;
    this.model = model;
    learner = new Learner(workload.getJob());
  }

  @Override
  public double[] processBatch(long[] eventIds) {
    EventColumns events = EventGenerator.generateEvents(workload, eventIds);
    if (rows.capacity() < events.getFeatures().size()) {
      rows = LittleEndian.allocateBytes(events.getFeatures().size());
    }
    events.getFeatures().copyTo(rows.clear());
    learner.standardizeRows(rows.flip());
    double[] margins = learner.computeMargins(model.getCoefficients(), rows);
    Gradient gradient =
        learner.computeGradient(
            model.getCoefficients(),
            rows,
            Columns.viewColumn(events.getLabels()),
            NO_SAMPLE_WEIGHTS);
    model = learner.applyGradient(model, gradient);
    return LittleEndian.decodeDoubles(learner.computePredictions(margins));
  }

  @Override
  public boolean acceptsPrediction(double actual, double expected) {
    return Double.doubleToRawLongBits(actual) == Double.doubleToRawLongBits(expected);
  }
}
