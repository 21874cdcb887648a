package io.ecstream.core.model;

import java.util.Arrays;

/**
 * One immutable version of the table of hashed weights, with its training state. A version shares
 * its unchanged chunks with the previous one, so an update costs what it touches.
 *
 * <p>Every weight is a multiple of 2^-24 and at most 2^20 in magnitude, so the float64 sum of
 * {@link HashSettings#MAX_TERMS} weights is exact.
 */
public final class HashedWeights {
  /** The table of a job without hashed columns. */
  public static final HashedWeights NONE = createEmpty(0, 0);

  static final int CHUNK_BITS = 3;
  static final int CHUNK_SIZE = 1 << CHUNK_BITS;
  static final double MAX_WEIGHT = 0x1p20;
  private static final int CHUNK_HEAP_BYTES = 16 + 2 * CHUNK_SIZE * Double.BYTES;
  private static final double GRID = 0x1p-24;
  private static final double MAX_STATE_MAGNITUDE = 1e280;

  /** Adding 1 to a label number up to this is exact. */
  private static final double MAX_LABEL_NUMBER = 0x1p52;

  /** The index in {@link #history} of the decayed sum of squared residuals. */
  static final int RESIDUAL_SQUARE_SUM = 0;

  /** The index in {@link #history} of the decayed number of those residuals. */
  static final int RESIDUAL_COUNT = 1;

  /** From this index on, {@link #history} has the number of the last label of each region. */
  static final int FIRST_LABEL_NUMBER = 2;

  /**
   * A chunk has {@link #CHUNK_SIZE} weights and then their sums of squared gradients. The last one
   * lies beyond the table and stays zero, for the rows that lack a term.
   */
  final double[][] chunks;

  /** The value that each region of the {@link HashLayout} holds, or 0. */
  final double[] latestValues;

  final double[] history;

  HashedWeights(double[][] chunks, double[] latestValues, double[] history) {
    this.chunks = chunks;
    this.latestValues = latestValues;
    this.history = history;
  }

  static HashedWeights createEmpty(int tableSize, int regionCount) {
    double[][] chunks = new double[tableSize / CHUNK_SIZE + 1][];
    Arrays.fill(chunks, new double[2 * CHUNK_SIZE]);
    return new HashedWeights(
        chunks, new double[regionCount], new double[FIRST_LABEL_NUMBER + regionCount]);
  }

  /**
   * Returns a table from exported values, with its weights rounded to the grid.
   *
   * @param state as {@link #exportState} returns it, or empty to reset it
   * @throws IllegalArgumentException if they do not fit {@code layout}
   */
  static HashedWeights importTable(
      HashLayout layout, double[] weights, double[] latestValues, double[] state) {
    HashedWeights table = createEmpty(layout.tableSize, layout.regionStarts.length);
    if (weights.length != layout.tableSize || latestValues.length != table.latestValues.length) {
      throw new IllegalArgumentException(
          "the model has %d hashed_weights and %d latest_values, but the job has %d and %d; export a model of this job for their form, where zeros reset them"
              .formatted(
                  weights.length,
                  latestValues.length,
                  layout.tableSize,
                  table.latestValues.length));
    }
    for (int index = 0; index < weights.length; index++) {
      double squaredSum = state.length == 0 ? 0 : state[index];
      Ranges.requireRange("a value of hashed_weights", weights[index], -MAX_WEIGHT, MAX_WEIGHT);
      Ranges.requireRange(
          "a sum of squares in optimizer_state", squaredSum, 0, MAX_STATE_MAGNITUDE);
      if (index % CHUNK_SIZE == 0) {
        table.chunks[index / CHUNK_SIZE] = new double[2 * CHUNK_SIZE];
      }
      table.chunks[index / CHUNK_SIZE][index % CHUNK_SIZE] = roundWeight(weights[index]);
      table.chunks[index / CHUNK_SIZE][CHUNK_SIZE + index % CHUNK_SIZE] = squaredSum + 0.0;
    }
    for (int region = 0; region < latestValues.length; region++) {
      Ranges.requireRange("a value of latest_values", latestValues[region], 0, MAX_LABEL_NUMBER);
      table.latestValues[region] = latestValues[region];
      // A new value takes an unused region first.
      table.history[FIRST_LABEL_NUMBER + region] = Math.signum(latestValues[region]);
    }
    for (int index = 0; state.length > 0 && index < table.history.length; index++) {
      table.history[index] = state[weights.length + index];
      Ranges.requireRange(
          "a value of optimizer_state",
          table.history[index],
          0,
          index < FIRST_LABEL_NUMBER ? MAX_STATE_MAGNITUDE : MAX_LABEL_NUMBER);
    }
    return table;
  }

  static double roundWeight(double weight) {
    return Math.rint(Math.clamp(weight, -MAX_WEIGHT, MAX_WEIGHT) / GRID) * GRID + 0.0;
  }

  /** Returns the number of weights, which is 0 for a job without hashed columns. */
  public int getSize() {
    return (chunks.length - 1) * CHUNK_SIZE;
  }

  public double[] exportWeights() {
    return collectVariable(0, getSize());
  }

  /** Returns the value that each region holds, or 0 for an unused region. */
  public double[] exportLatestValues() {
    return latestValues.clone();
  }

  /** Returns each sum of squared gradients and then the history; nothing for {@link #NONE}. */
  double[] exportState() {
    double[] state = collectVariable(CHUNK_SIZE, getStateLength());
    System.arraycopy(history, 0, state, getSize(), state.length - getSize());
    return state;
  }

  /** Returns about the memory of a version that differs in up to {@code entryCount} entries. */
  long boundUpdateBytes(long entryCount) {
    return entryCount == 0
        ? 0
        : (long) chunks.length * Integer.BYTES
            + Math.min(entryCount, chunks.length) * CHUNK_HEAP_BYTES;
  }

  int getStateLength() {
    return getSize() == 0 ? 0 : getSize() + history.length;
  }

  /** Returns each row's exact sum of weights; {@code values} are as in {@link HashLayout}. */
  double[] sumWeights(HashLayout layout, double[][] values, int rowCount) {
    double[] sums = new double[rowCount];
    layout.visitTerms(values, rowCount, latestValues, (indexes, _) -> addWeights(indexes, sums));
    return sums;
  }

  private void addWeights(int[] indexes, double[] sums) {
    for (int row = 0; row < sums.length; row++) {
      sums[row] += chunks[indexes[row] >>> CHUNK_BITS][indexes[row] & (CHUNK_SIZE - 1)];
    }
  }

  private double[] collectVariable(int chunkOffset, int length) {
    double[] values = new double[length];
    for (int chunk = 0; chunk < chunks.length - 1; chunk++) {
      System.arraycopy(chunks[chunk], chunkOffset, values, chunk * CHUNK_SIZE, CHUNK_SIZE);
    }
    return values;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HashedWeights table
        && Arrays.deepEquals(chunks, table.chunks)
        && Arrays.equals(latestValues, table.latestValues)
        && Arrays.equals(history, table.history);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(history);
  }
}
