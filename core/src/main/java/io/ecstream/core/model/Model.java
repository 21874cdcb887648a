package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the model, with the optimizer state that continues its training.
 * Serialized little-endian:
 *
 * <pre>
 * int32     format version: 1, or 2 with hashed weights
 * int64     model version
 * int32     coefficient count n
 * int32     optimizer state length s
 * float64[] n coefficients: the weights, then the intercept
 * float64[] s optimizer state values
 * ...       in format 2: the {@link HashedWeights}, with only a reference to their table
 * int64     in an update: the id of the table that the following changes apply to
 * ...       in an update: the {@link TableChanges}
 * </pre>
 */
public final class Model {
  private static final int FORMAT_VERSION = 1;
  private static final int HASHED_FORMAT_VERSION = 2;

  private static final int COEFFICIENT_COUNT_OFFSET = 12;
  private static final int STATE_LENGTH_OFFSET = 16;
  private static final int HEADER_BYTES = 20;

  private final long version;
  private final double[] coefficients;
  private final double[] optimizerState;
  private final HashedWeights hashedWeights;

  Model(long version, double[] coefficients, double[] optimizerState, HashedWeights hashedWeights) {
    this.hashedWeights = hashedWeights;
    this.version = version;
    this.coefficients = coefficients;
    this.optimizerState = optimizerState;
  }

  /**
   * Returns the table that the model in {@code bytes} needs, without reading the rest. Returns null
   * if it has none or one of zeros, and if {@code bytes} are no model.
   */
  public static @Nullable TableReference findTableReference(ByteBuffer bytes) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    if (source.remaining() < HEADER_BYTES || source.getInt(0) != HASHED_FORMAT_VERSION) {
      return null;
    }
    long valueCount =
        Integer.toUnsignedLong(source.getInt(COEFFICIENT_COUNT_OFFSET))
            + Integer.toUnsignedLong(source.getInt(STATE_LENGTH_OFFSET));
    long offset = HEADER_BYTES + valueCount * Double.BYTES;
    if (offset + TableReference.BYTES > source.limit()) {
      return null;
    }
    TableReference reference = TableReference.readFrom(source.position((int) offset));
    return reference.usedCount() == 0 ? null : reference;
  }

  /**
   * Reads what {@link #toBytes} wrote; throws {@link IllegalArgumentException} otherwise. A model
   * with hashed weights then needs {@link #withTable}.
   */
  public static Model fromBytes(ByteBuffer bytes) {
    return readModel(bytes, null);
  }

  /**
   * Returns the model for which {@link #encodeUpdate} has returned {@code bytes}, given this one.
   */
  public Model applyUpdate(ByteBuffer bytes) {
    return readModel(bytes, this);
  }

  private static Model readModel(ByteBuffer bytes, @Nullable Model previous) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    if (source.remaining() < HEADER_BYTES) {
      throw createLengthError(bytes);
    }
    int formatVersion = source.getInt();
    if (formatVersion != FORMAT_VERSION && formatVersion != HASHED_FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the model has format version %d, but this release reads up to %d; use the release that wrote it"
              .formatted(formatVersion, HASHED_FORMAT_VERSION));
    }
    long version = source.getLong();
    int coefficientCount = source.getInt();
    int stateLength = source.getInt();
    long tableBytes = source.remaining() - ((long) coefficientCount + stateLength) * Double.BYTES;
    if ((coefficientCount | stateLength) < 0
        || tableBytes < 0
        || (tableBytes == 0) != (formatVersion == FORMAT_VERSION)) {
      throw createLengthError(bytes);
    }
    double[] coefficients = new double[coefficientCount];
    double[] state = new double[stateLength];
    source.asDoubleBuffer().get(coefficients).get(state);
    source.position(source.limit() - (int) tableBytes);
    try {
      return new Model(
          version,
          coefficients,
          state,
          tableBytes == 0 ? HashedWeights.NONE : readHashedWeights(source, previous));
    } catch (BufferUnderflowException _) {
      throw createLengthError(bytes);
    }
  }

  private static HashedWeights readHashedWeights(ByteBuffer source, @Nullable Model previous) {
    HashedWeights weights = HashedWeights.readFrom(source);
    if (!source.hasRemaining()) {
      return weights;
    }
    if (previous == null || previous.hashedWeights.reference.id() != source.getLong()) {
      throw new IllegalArgumentException(
          "the bytes are an update of other hashed weights than those of " + previous);
    }
    TableChanges changes = TableChanges.readFrom(source, weights.getSize());
    return weights.withTable(
        previous.hashedWeights.getTable().applyChanges(changes, weights.reference));
  }

  public ByteBuffer toBytes() {
    return writeModel(0).rewind();
  }

  /** Like {@link #toBytes}, with the entries that the update of {@code previous} has changed. */
  public ByteBuffer encodeUpdate(Model previous) {
    TableChanges changes =
        hashedWeights.getSize() > 0 && hashedWeights.hasTable()
            ? hashedWeights.getTable().findChangesFrom(previous.hashedWeights.reference)
            : null;
    if (changes == null) {
      return toBytes();
    }
    ByteBuffer target = writeModel(Long.BYTES + changes.getByteCount());
    changes.writeTo(target.putLong(previous.hashedWeights.reference.id()));
    return target.rewind();
  }

  /** Returns a buffer that has {@code extraBytes} remaining. */
  private ByteBuffer writeModel(int extraBytes) {
    boolean isHashed = hashedWeights.getSize() > 0;
    int denseBytes = HEADER_BYTES + (coefficients.length + optimizerState.length) * Double.BYTES;
    ByteBuffer target =
        LittleEndian.allocateBytes(
            denseBytes + (isHashed ? hashedWeights.getByteCount() : 0) + extraBytes);
    target.putInt(isHashed ? HASHED_FORMAT_VERSION : FORMAT_VERSION).putLong(version);
    target.putInt(coefficients.length).putInt(optimizerState.length);
    target.asDoubleBuffer().put(coefficients).put(optimizerState);
    target.position(denseBytes);
    if (isHashed) {
      hashedWeights.writeTo(target);
    }
    return target;
  }

  /** Returns the number of updates, imports, rollbacks and job updates that produced this model. */
  public long getVersion() {
    return version;
  }

  public Model withVersion(long newVersion) {
    return new Model(newVersion, coefficients, optimizerState, hashedWeights);
  }

  Model withHashedWeights(HashedWeights table) {
    return new Model(version, coefficients, optimizerState, table);
  }

  /** Returns this model with {@code table}, which must have the reference of its hashed weights. */
  public Model withTable(WeightTable table) {
    return withHashedWeights(hashedWeights.withTable(table));
  }

  /** Returns this model in a form that may be kept for long; see {@link WeightTable#detach}. */
  public Model detachTable() {
    return withTable(hashedWeights.getTable().detach());
  }

  /** Returns this model with hashed weights of zero, which have no training state. */
  public Model resetHashedWeights() {
    return withHashedWeights(
        HashedWeights.createEmpty(hashedWeights.getSize(), hashedWeights.latestValues.length));
  }

  public HashedWeights getHashedWeights() {
    return hashedWeights;
  }

  /** Returns the optimizer state of the coefficients, followed by that of the hashed weights. */
  public double[] exportState(double labelScale) {
    double[] hashedState = hashedWeights.exportState(labelScale);
    double[] state = Arrays.copyOf(optimizerState, optimizerState.length + hashedState.length);
    System.arraycopy(hashedState, 0, state, optimizerState.length, hashedState.length);
    return state;
  }

  /** Returns the weights followed by the intercept. The array is shared: do not modify it. */
  public double[] getCoefficients() {
    return coefficients;
  }

  /** The array is shared: do not modify it. */
  public double[] getOptimizerState() {
    return optimizerState;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Model model
        && version == model.version
        && Arrays.equals(coefficients, model.coefficients)
        && Arrays.equals(optimizerState, model.optimizerState)
        && hashedWeights.equals(model.hashedWeights);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(version) + Arrays.hashCode(coefficients);
  }

  @Override
  public String toString() {
    return "Model[version=" + version + ", coefficients=" + Arrays.toString(coefficients) + "]";
  }

  private static IllegalArgumentException createLengthError(ByteBuffer bytes) {
    return new IllegalArgumentException(
        "the model of " + bytes.remaining() + " bytes is truncated or has trailing bytes");
  }
}
