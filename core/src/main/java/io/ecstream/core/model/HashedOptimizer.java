package io.ecstream.core.model;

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

  /** For weights in units of the label scale. The rate of SGD has no unit. */
  private final double learningRate;

  private final SparseGradient gradient = SparseGradient.getForCurrentThread();

  /** So many indexes of the gradient belong to columns, and the later ones only to crosses. */
  private int columnIndexCount;

  HashedOptimizer(HashLayout layout, OptimizerSettings settings) {
    this.layout = layout;
    this.settings = settings;
    learningRate =
        settings.learningRate()
            / (settings.type() == OptimizerSettings.Type.SGD ? 1 : layout.labelScale);
  }

  /** {@code values} has the labelled rows of each hashed column, and {@code residuals} their e. */
  HashedWeights computeUpdate(HashedWeights previous, double[][] values, double[] residuals) {
    double[] latestValues = previous.latestValues.clone();
    double[] history = previous.history.clone();
    BitSet replacedRegions = new BitSet();
    for (int index = 0; index < values.length; index++) {
      if (layout.columns.get(index).expires()) {
        replacedRegions.or(
            assignRegions(layout.columns.get(index), values[index], latestValues, history));
      }
    }
    gradient.reset(layout.boundIndexCount(residuals.length) + 1);
    layout.visitTerms(
        values,
        residuals.length,
        latestValues,
        (indexes, isCross) -> {
          gradient.addRows(indexes, residuals);
          columnIndexCount = isCross ? columnIndexCount : gradient.getCount();
        });
    double typicalResidual = updateTypicalResidual(history, residuals);
    WeightTable table =
        previous
            .getTable()
            .updateEntries(
                editor -> {
                  replacedRegions.stream().forEach(region -> eraseRegion(editor, region));
                  applyGradient(editor, typicalResidual);
                });
    return new HashedWeights(table, latestValues, history);
  }

  /**
   * Gives each new value, in row order, the region that has gone longest without a label, and
   * returns those regions.
   */
  private static BitSet assignRegions(
      HashLayout.Column column, double[] values, double[] latestValues, double[] history) {
    int start = FIRST_LABEL_NUMBER + column.firstRegion();
    int end = start + column.regionCount();
    double labelNumber = Arrays.stream(history, start, end).max().orElseThrow();
    BitSet replacedRegions = new BitSet();
    for (double value : values) {
      if (value > 0) {
        int region = column.findRegion(latestValues, value);
        if (region < 0) {
          region = findSmallest(history, start, end) - FIRST_LABEL_NUMBER;
          latestValues[region] = value;
          replacedRegions.set(region);
        }
        history[FIRST_LABEL_NUMBER + region] = ++labelNumber;
      }
    }
    return replacedRegions;
  }

  private void eraseRegion(TableEditor editor, int region) {
    int firstBlock = layout.regionStarts[region] / TableEditor.BLOCK_SIZE;
    editor.eraseBlocks(
        firstBlock, firstBlock + layout.regionSizes[region] / TableEditor.BLOCK_SIZE);
  }

  private static int findSmallest(double[] values, int start, int end) {
    int smallest = start;
    for (int index = start + 1; index < end; index++) {
      smallest = values[index] < values[smallest] ? index : smallest;
    }
    return smallest;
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

  /** Separate loops let the processor overlap many cache misses, and then many divisions. */
  private void applyGradient(TableEditor editor, double typicalResidual) {
    int count = gradient.getCount();
    long[] entries = gradient.getEntryBuffer();
    for (int position = 0; position < count; position++) {
      entries[position] = editor.getEntry(gradient.getIndex(position));
    }
    for (int position = 0; position < count; position++) {
      double damping = position < columnIndexCount ? COLUMN_DAMPING : CROSS_DAMPING;
      entries[position] = computeEntry(entries[position], position, damping * typicalResidual);
    }
    editor.reserveCapacity(count);
    for (int position = 0; position < count; position++) {
      if (gradient.getIndex(position) < layout.tableSize) {
        editor.setEntry(gradient.getIndex(position), entries[position]);
      }
    }
  }

  private long computeEntry(long entry, int position, double damping) {
    double weight = WeightTable.getWeight(entry);
    double squaredSum = WeightTable.getSquaredSum(entry);
    int rowCount = gradient.getRowCount(position);
    double slope = gradient.getSum(position) + rowCount * settings.l2() * weight;
    double step = slope;
    if (settings.type() != OptimizerSettings.Type.SGD) {
      double decay =
          settings.type() == OptimizerSettings.Type.ADAPTIVE
              ? AdaptiveOptimizer.computeDecay(rowCount)
              : 1;
      squaredSum = squaredSum * decay + slope * slope;
      step = RATE_FACTOR * slope / (damping + Math.sqrt(squaredSum) + EPSILON);
    }
    return HashedWeights.createEntry(weight - learningRate * step, squaredSum);
  }
}
