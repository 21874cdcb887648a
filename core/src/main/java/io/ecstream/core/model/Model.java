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
 * int64     in format 2: the version that the following is the difference from, or -1 for zeros
 * ...       in format 2: the {@link HashedWeightsCodec hashed weights}
 * </pre>
 */
public final class Model {
  private static final int FORMAT_VERSION = 1;
  private static final int HASHED_FORMAT_VERSION = 2;
  private static final long NO_BASE_VERSION = -1;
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

  /** Reads what {@link #toBytes} wrote; throws {@link IllegalArgumentException} otherwise. */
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
          tableBytes == 0 ? HashedWeights.NONE : readTable(source, previous));
    } catch (BufferUnderflowException _) {
      throw createLengthError(bytes);
    }
  }

  private static HashedWeights readTable(ByteBuffer source, @Nullable Model previous) {
    long baseVersion = source.getLong();
    if (baseVersion == NO_BASE_VERSION) {
      return HashedWeightsCodec.readTable(source, HashedWeights.NONE);
    }
    if (previous == null || previous.version != baseVersion) {
      throw new IllegalArgumentException(
          "the bytes are an update of model version %d, but were applied to %s"
              .formatted(baseVersion, previous));
    }
    return HashedWeightsCodec.readTable(source, previous.hashedWeights);
  }

  public ByteBuffer toBytes() {
    return writeModel(NO_BASE_VERSION, HashedWeights.NONE);
  }

  /** Like {@link #toBytes}, but omits the hashed weights that equal those of {@code previous}. */
  public ByteBuffer encodeUpdate(Model previous) {
    return previous.hashedWeights.getSize() == hashedWeights.getSize()
        ? writeModel(previous.version, previous.hashedWeights)
        : toBytes();
  }

  private ByteBuffer writeModel(long baseVersion, HashedWeights base) {
    HashedWeightsCodec table =
        hashedWeights.getSize() == 0 ? null : new HashedWeightsCodec(hashedWeights, base);
    int denseBytes = HEADER_BYTES + (coefficients.length + optimizerState.length) * Double.BYTES;
    ByteBuffer target =
        LittleEndian.allocateBytes(
            denseBytes + (table == null ? 0 : Long.BYTES + table.getByteCount()));
    target.putInt(table == null ? FORMAT_VERSION : HASHED_FORMAT_VERSION).putLong(version);
    target.putInt(coefficients.length).putInt(optimizerState.length);
    target.asDoubleBuffer().put(coefficients).put(optimizerState);
    if (table != null) {
      table.writeTable(target.position(denseBytes).putLong(baseVersion));
    }
    return target.rewind();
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

  public HashedWeights getHashedWeights() {
    return hashedWeights;
  }

  /** Returns the optimizer state of the coefficients, followed by that of the hashed weights. */
  public double[] exportState() {
    double[] hashedState = hashedWeights.exportState();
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
