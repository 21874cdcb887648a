package io.ecstream.core.model;

import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.List;

/** Applies the offsets and scales of the features to rows. Thread-safe. */
final class Standardizer {
  private static final int TARGET_CHUNK_LENGTH = 1024;

  private static final Kernels KERNELS = Kernels.getPreferred();

  private final int chunkLength;

  /** Repeated for each row of a chunk, so that the kernel needs no row structure. */
  private final double[] offsets;

  private final double[] scales;
  private final ThreadLocal<double[]> chunks;

  Standardizer(List<Feature> features) {
    int featureCount = features.size();
    chunkLength = Math.max(TARGET_CHUNK_LENGTH / featureCount, 1) * featureCount;
    int capacity = Kernels.alignLength(chunkLength);
    offsets = new double[capacity];
    scales = new double[capacity];
    Arrays.setAll(offsets, index -> features.get(index % featureCount).offset());
    Arrays.setAll(scales, index -> features.get(index % featureCount).scale());
    chunks = ThreadLocal.withInitial(() -> new double[capacity]);
  }

  StandardizedColumns standardizeColumns(FloatMatrix matrix) {
    return new StandardizedColumns(matrix, offsets, scales);
  }

  void standardizeRows(DoubleBuffer rows) {
    double[] chunk = chunks.get();
    for (int start = 0; start < rows.limit(); start += chunkLength) {
      int length = Math.min(chunkLength, rows.limit() - start);
      rows.get(start, chunk, 0, length);
      KERNELS.standardizeValues(chunk, offsets, scales, Kernels.alignLength(length));
      rows.put(start, chunk, 0, length);
    }
  }
}
