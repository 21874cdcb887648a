package io.ecstream.bench.check;

import io.ecstream.bench.workload.EventGenerator;
import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Regenerates standardized rows in a buffer that the next call reuses. Not thread-safe. */
final class RowRegenerator {
  private final Workload workload;
  private final Learner learner;

  private ByteBuffer rows = LittleEndian.allocateBytes(0);

  RowRegenerator(Workload workload, Learner learner) {
    this.workload = workload;
    this.learner = learner;
  }

  ByteBuffer regenerateRows(long[] eventIds, int rowCount) {
    int byteCount = rowCount * workload.getJob().getFeatureCount() * Double.BYTES;
    if (rows.capacity() < byteCount) {
      rows = LittleEndian.allocateBytes(byteCount);
    }
    EventGenerator.generateEvents(workload, Arrays.copyOf(eventIds, rowCount))
        .getFeatures()
        .copyTo(rows.clear());
    learner.standardizeRows(rows.flip());
    return rows;
  }
}
