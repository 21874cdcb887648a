package io.ecstream.core.model;

import static io.ecstream.core.model.HashedWeights.CHUNK_BITS;
import static io.ecstream.core.model.HashedWeights.CHUNK_SIZE;
import static io.ecstream.core.model.HashedWeights.FIRST_LABEL_NUMBER;
import static io.ecstream.core.model.HashedWeights.RESIDUAL_COUNT;
import static io.ecstream.core.model.HashedWeights.RESIDUAL_SQUARE_SUM;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Computes the next {@link HashedWeights} from the residuals of a micro-batch's labelled rows.
 * journal/hashed-columns.md has the measurements behind the constants. One thread's scratch space:
 * not thread-safe.
 */
final class HashedOptimizer {
  /** A hashed weight is in few rows, so it gains from larger steps than a dense one. */
  private static final double RATE_FACTOR = 1.5;

  // In typical residuals. They keep the first labels of a value from causing full steps.
  private static final double COLUMN_DAMPING = 1;
  private static final double CROSS_DAMPING = 20;

  private static final double EPSILON = 1e-10;

  private final HashLayout layout;
  private final OptimizerSettings settings;

  // By table index, with one more element for the rows that lack a term. Zero between updates.
  private final double[] gradients;
  private final int[] rowCounts;

  /** The first {@link #columnIndexCount} belong to columns, and the others only to crosses. */
  private final int[] touchedIndexes;

  private int touchedCount;
  private int columnIndexCount;

  HashedOptimizer(HashLayout layout, OptimizerSettings settings) {
    this.layout = layout;
    this.settings = settings;
    gradients = new double[layout.tableSize + 1];
    rowCounts = new int[layout.tableSize + 1];
    touchedIndexes = new int[layout.tableSize + 2];
  }

  /** {@code values} has the labelled rows of each hashed column, and {@code residuals} their e. */
  HashedWeights computeUpdate(HashedWeights previous, double[][] values, double[] residuals) {
    HashedWeights next =
        new HashedWeights(
            previous.chunks.clone(), previous.latestValues.clone(), previous.history.clone());
    for (int index = 0; index < values.length; index++) {
      if (layout.columns.get(index).expires()) {
        assignRegions(layout.columns.get(index), values[index], next);
      }
    }
    touchedCount = 0;
    layout.visitTerms(
        values,
        residuals.length,
        next.latestValues,
        (indexes, isCross) -> accumulateGradients(indexes, residuals, isCross));
    double typicalResidual = updateTypicalResidual(next.history, residuals);
    for (int position = 0; position < touchedCount; position++) {
      int index = touchedIndexes[position];
      if (index < layout.tableSize) {
        double damping = position < columnIndexCount ? COLUMN_DAMPING : CROSS_DAMPING;
        updateEntry(getWritableChunk(next, previous, index), index, damping * typicalResidual);
      }
      gradients[index] = 0;
      rowCounts[index] = 0;
    }
    return next;
  }

  /** Gives each new value, in row order, the region that has gone longest without a label. */
  private void assignRegions(HashLayout.Column column, double[] values, HashedWeights table) {
    int start = FIRST_LABEL_NUMBER + column.firstRegion();
    int end = start + column.regionCount();
    double labelNumber = Arrays.stream(table.history, start, end).max().orElseThrow();
    BitSet replacedRegions = new BitSet();
    for (double value : values) {
      if (value > 0) {
        int region = column.findRegion(table.latestValues, value);
        if (region < 0) {
          region = findSmallest(table.history, start, end) - FIRST_LABEL_NUMBER;
          table.latestValues[region] = value;
          replacedRegions.set(region);
        }
        table.history[FIRST_LABEL_NUMBER + region] = ++labelNumber;
      }
    }
    for (int region : replacedRegions.stream().toArray()) {
      int firstChunk = layout.regionStarts[region] / CHUNK_SIZE;
      int endChunk = firstChunk + layout.regionSizes[region] / CHUNK_SIZE;
      Arrays.fill(table.chunks, firstChunk, endChunk, table.chunks[table.chunks.length - 1]);
    }
  }

  private static int findSmallest(double[] values, int start, int end) {
    int smallest = start;
    for (int index = start + 1; index < end; index++) {
      smallest = values[index] < values[smallest] ? index : smallest;
    }
    return smallest;
  }

  private void accumulateGradients(int[] indexes, double[] residuals, boolean isCross) {
    int count = touchedCount;
    for (int row = 0; row < indexes.length; row++) {
      int index = indexes[row];
      // Without a branch, because first occurrences are unpredictable.
      touchedIndexes[count] = index;
      count += (rowCounts[index]++ - 1) >>> 31;
      gradients[index] += residuals[row];
    }
    touchedCount = count;
    if (!isCross) {
      columnIndexCount = count;
    }
  }

  /** Returns the root mean square of the recent residuals. */
  private static double updateTypicalResidual(double[] history, double[] residuals) {
    double decay = AdaptiveOptimizer.computeDecay(residuals.length);
    double squareSum = history[RESIDUAL_SQUARE_SUM] * decay;
    for (double residual : residuals) {
      squareSum += residual * residual;
    }
    history[RESIDUAL_SQUARE_SUM] = squareSum;
    history[RESIDUAL_COUNT] = history[RESIDUAL_COUNT] * decay + residuals.length;
    return Math.sqrt(squareSum / history[RESIDUAL_COUNT]);
  }

  /** Copies the chunk of {@code index} unless {@code next} already has its own. */
  @SuppressWarnings("ReferenceEquality") // Versions share chunks.
  private static double[] getWritableChunk(HashedWeights next, HashedWeights previous, int index) {
    int chunkIndex = index >>> CHUNK_BITS;
    double[] chunk = next.chunks[chunkIndex];
    if (chunk == previous.chunks[chunkIndex] || chunk == next.chunks[next.chunks.length - 1]) {
      chunk = chunk.clone();
      next.chunks[chunkIndex] = chunk;
    }
    return chunk;
  }

  private void updateEntry(double[] chunk, int index, double damping) {
    int entry = index & (CHUNK_SIZE - 1);
    double slope = gradients[index] + rowCounts[index] * settings.l2() * chunk[entry];
    double step = slope;
    if (settings.type() != OptimizerSettings.Type.SGD) {
      double decay =
          settings.type() == OptimizerSettings.Type.ADAPTIVE
              ? AdaptiveOptimizer.computeDecay(rowCounts[index])
              : 1;
      double squaredSum = chunk[CHUNK_SIZE + entry] * decay + slope * slope;
      chunk[CHUNK_SIZE + entry] = squaredSum;
      step = RATE_FACTOR * slope / (damping + Math.sqrt(squaredSum) + EPSILON);
    }
    chunk[entry] = HashedWeights.roundWeight(chunk[entry] - settings.learningRate() * step);
  }
}
