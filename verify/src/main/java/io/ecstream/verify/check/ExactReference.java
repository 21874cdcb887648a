package io.ecstream.verify.check;

import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.Workload;
import java.nio.ByteBuffer;

/** The uncoded run of the product's {@link Learner}, with which every bit must agree. */
final class ExactReference implements Reference {
  private static final ByteBuffer NO_SAMPLE_WEIGHTS = LittleEndian.allocateBytes(0);

  private final Workload workload;
  private final Learner learner;
  private final ReferenceRun run;
  private ByteBuffer rows = LittleEndian.allocateBytes(0);

  ExactReference(Workload workload, Model model) {
    this.workload = workload;
    run = new ReferenceRun(workload.getJob(), model);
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
    return run.processBatch(rows, Columns.viewColumn(events.getLabels()), NO_SAMPLE_WEIGHTS);
  }

  @Override
  public boolean acceptsPrediction(double actual, double expected) {
    return Double.doubleToRawLongBits(actual) == Double.doubleToRawLongBits(expected);
  }
}
