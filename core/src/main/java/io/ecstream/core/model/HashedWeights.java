package io.ecstream.core.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the hashed weights, with their training state. Its {@link WeightTable}
 * is too large for a checkpoint, so the serialized form has only the reference, and a version that
 * was read from it lacks the table until {@link Model#withTable}. Little-endian:
 *
 * <pre>
 * int64     id of the table
 * int32     number of weights
 * int32     number of entries that are not zero
 * int32     region count r
 * float64[] r latest values, then r + 2 values of the history
 * </pre>
 *
 * <p>Stored values are in units of the {@link LabelScale}, and exported ones in those of the
 * labels. Every stored weight is a multiple of 2^-24 and at most 2^20 in magnitude, so the float64
 * sum of {@link HashSettings#MAX_TERMS} weights is exact.
 */
public final class HashedWeights {
  /** The weights of a job without hashed columns. */
  public static final HashedWeights NONE = createEmpty(0, 0);

  private static final double MAX_WEIGHT = 0x1p20;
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

  final TableReference reference;

  /** The value that each region of the {@link HashLayout} holds, or 0. */
  final double[] latestValues;

  final double[] history;

  private final @Nullable WeightTable table;

  HashedWeights(WeightTable table, double[] latestValues, double[] history) {
    this(table.getReference(), table, latestValues, history);
  }

  private HashedWeights(
      TableReference reference,
      @Nullable WeightTable table,
      double[] latestValues,
      double[] history) {
    this.reference = reference;
    this.table = table;
    this.latestValues = latestValues;
    this.history = history;
  }

  static HashedWeights createEmpty(int tableSize, int regionCount) {
    return new HashedWeights(
        WeightTable.createEmpty(tableSize),
        new double[regionCount],
        new double[FIRST_LABEL_NUMBER + regionCount]);
  }

  /**
   * Returns the version with exported values, which it rounds.
   *
   * @param state as {@link #exportState} returns it, or empty to reset it
   * @throws IllegalArgumentException if they do not fit {@code layout}
   */
  static HashedWeights importValues(
      HashLayout layout, double[] weights, double[] latestValues, double[] state) {
    int regionCount = layout.regionStarts.length;
    if (weights.length != layout.tableSize || latestValues.length != regionCount) {
      throw new IllegalArgumentException(
          "the model has %d hashed_weights and %d latest_values, but the job has %d and %d; export a model of this job for their form, where zeros reset them"
              .formatted(weights.length, latestValues.length, layout.tableSize, regionCount));
    }
    double[] history = new double[FIRST_LABEL_NUMBER + regionCount];
    for (int region = 0; region < regionCount; region++) {
      Ranges.requireRange("a value of latest_values", latestValues[region], 0, MAX_LABEL_NUMBER);
      // A new value takes an unused region first.
      history[FIRST_LABEL_NUMBER + region] = Math.signum(latestValues[region]);
    }
    for (int index = 0; state.length > 0 && index < history.length; index++) {
      history[index] =
          state[weights.length + index]
              / (index == RESIDUAL_SQUARE_SUM ? layout.labelScale * layout.labelScale : 1);
      Ranges.requireRange(
          "a value of optimizer_state",
          history[index],
          0,
          index < FIRST_LABEL_NUMBER ? MAX_STATE_MAGNITUDE : MAX_LABEL_NUMBER);
    }
    return new HashedWeights(
        importTable(weights, state, layout.labelScale), latestValues.clone(), history);
  }

  private static WeightTable importTable(double[] weights, double[] state, double labelScale) {
    long[] entries = new long[weights.length + 1];
    long id = TableReference.createEmpty(weights.length).id();
    int usedCount = 0;
    for (int index = 0; index < weights.length; index++) {
      double squaredSum = state.length == 0 ? 0 : state[index];
      Ranges.requireRange(
          "a value of hashed_weights",
          weights[index],
          -MAX_WEIGHT * labelScale,
          MAX_WEIGHT * labelScale);
      Ranges.requireRange(
          "a sum of squares in optimizer_state", squaredSum, 0, MAX_STATE_MAGNITUDE);
      entries[index] =
          createEntry(weights[index] / labelScale, squaredSum / (labelScale * labelScale));
      id += TableReference.hashEntry(index, entries[index]);
      usedCount += entries[index] == 0 ? 0 : 1;
    }
    return WeightTable.wrapEntries(
        entries, new TableReference(id, weights.length, usedCount), /* isDetached= */ true);
  }

  /** Rounds the weight to the grid. Rounding that to float32 keeps it on the grid. */
  static long createEntry(double weight, double squaredSum) {
    return WeightTable.packEntry(
        (float) (Math.rint(Math.clamp(weight, -MAX_WEIGHT, MAX_WEIGHT) / GRID) * GRID + 0.0),
        (float) (Math.min(squaredSum, Float.MAX_VALUE) + 0.0));
  }

  /** Throws {@link IllegalArgumentException} if a count is invalid. */
  static HashedWeights readFrom(ByteBuffer source) {
    TableReference reference = TableReference.readFrom(source);
    int regionCount = source.getInt();
    Ranges.requireRange(
        "the number of hashed weights", reference.size(), 1, 1 << HashSettings.MAX_BITS);
    Ranges.requireRange("the number of latest values", regionCount, 0, reference.size());
    double[] latestValues = new double[regionCount];
    double[] history = new double[FIRST_LABEL_NUMBER + regionCount];
    source.asDoubleBuffer().get(latestValues).get(history);
    source.position(source.position() + (latestValues.length + history.length) * Double.BYTES);
    return new HashedWeights(
        reference,
        reference.usedCount() == 0 ? WeightTable.createEmpty(reference.size()) : null,
        latestValues,
        history);
  }

  void writeTo(ByteBuffer target) {
    reference.writeTo(target);
    target.putInt(latestValues.length);
    Arrays.stream(latestValues).forEach(target::putDouble);
    Arrays.stream(history).forEach(target::putDouble);
  }

  int getByteCount() {
    return TableReference.BYTES
        + Integer.BYTES
        + (latestValues.length + history.length) * Double.BYTES;
  }

  HashedWeights withTable(WeightTable loaded) {
    if (!loaded.getReference().equals(reference)) {
      throw new IllegalArgumentException(
          "the table is %s, expected %s".formatted(loaded.getReference(), reference));
    }
    return new HashedWeights(loaded, latestValues, history);
  }

  public TableReference getReference() {
    return reference;
  }

  /** Returns false for a version that has only the reference of its table. */
  public boolean hasTable() {
    return table != null;
  }

  /** Requires {@link #hasTable}, as every use of the weights does. */
  public WeightTable getTable() {
    if (table == null) {
      throw new IllegalStateException("the table " + reference + " is not loaded");
    }
    return table;
  }

  /** Returns the number of weights, which is 0 for a job without hashed columns. */
  public int getSize() {
    return reference.size();
  }

  public double[] exportWeights(double labelScale) {
    return collectValues(entry -> WeightTable.getWeight(entry) * labelScale, getSize());
  }

  /** Returns the value that each region holds, or 0 for an unused region. */
  public double[] exportLatestValues() {
    return latestValues.clone();
  }

  /** Returns each sum of squared gradients and then the history; nothing for {@link #NONE}. */
  double[] exportState(double labelScale) {
    double squaredScale = labelScale * labelScale;
    double[] state =
        collectValues(entry -> WeightTable.getSquaredSum(entry) * squaredScale, getStateLength());
    for (int index = 0; getSize() + index < state.length; index++) {
      state[getSize() + index] = history[index] * (index == RESIDUAL_SQUARE_SUM ? squaredScale : 1);
    }
    return state;
  }

  int getStateLength() {
    return getSize() == 0 ? 0 : getSize() + history.length;
  }

  private double[] collectValues(LongToDoubleFunction readValue, int length) {
    long[] entries = getTable().copyEntries();
    double[] values = new double[length];
    for (int index = 0; index < getSize(); index++) {
      values[index] = readValue.applyAsDouble(entries[index]);
    }
    return values;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HashedWeights weights
        && reference.equals(weights.reference)
        && Arrays.equals(latestValues, weights.latestValues)
        && Arrays.equals(history, weights.history);
  }

  @Override
  public int hashCode() {
    return reference.hashCode();
  }
}
