package io.ecstream.bench.check;

import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;

/** Regenerates standardized rows in a buffer that the next call reuses. Not thread-safe. */
final class RowRegenerator {
  private final Workload workload;
  private final Learner learner;
  private final double[] row;
  private ByteBuffer rows = LittleEndian.allocateBytes(0);

  RowRegenerator(Workload workload, Learner learner) {
    this.workload = workload;
    this.learner = learner;
    row = new double[workload.getJob().getFeatureCount()];
  }

  ByteBuffer regenerateRows(long[] eventIds, int rowCount) {
    int byteCount = rowCount * row.length * Double.BYTES;
    if (rows.capacity() < byteCount) {
      rows = LittleEndian.allocateBytes(byteCount);
    }
    DoubleBuffer values = rows.limit(byteCount).asDoubleBuffer();
    for (int index = 0; index < rowCount; index++) {
      workload.fillRow(eventIds[index], row);
      values.put(row);
    }
    learner.standardizeRows(rows);
    return rows;
  }
}
