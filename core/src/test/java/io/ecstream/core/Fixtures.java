package io.ecstream.core;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Jobs and buffers for tests. */
public final class Fixtures {
  private Fixtures() {}

  public static Job createJob(int featureCount) {
    return createJob(featureCount, Loss.LOGISTIC, OptimizerSettings.DEFAULTS);
  }

  public static Job createJob(int featureCount, Loss loss, OptimizerSettings optimizer) {
    List<Feature> features =
        IntStream.range(0, featureCount).mapToObj(index -> new Feature("x" + index, 0, 1)).toList();
    return new Job(features, Collections.nCopies(featureCount, 0.0), 0, loss, optimizer, 500);
  }

  public static ByteBuffer createView(double... values) {
    return createView(LittleEndian.encodeDoubles(values));
  }

  /** Returns a read-only, big-endian, unaligned copy with unrelated bytes on both sides. */
  public static ByteBuffer createView(ByteBuffer content) {
    ByteBuffer buffer = ByteBuffer.allocate(content.remaining() + 6);
    byte[] padding = {-1, -1, -1};
    buffer.put(padding).put(content.duplicate()).put(padding);
    return buffer.position(3).limit(3 + content.remaining()).asReadOnlyBuffer();
  }
}
