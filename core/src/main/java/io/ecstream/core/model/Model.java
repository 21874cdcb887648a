package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One immutable version of the model, with the optimizer state that continues its training.
 * Serialized little-endian:
 *
 * <pre>
 * int32     format version, 1
 * int64     model version
 * int32     coefficient count n
 * int32     optimizer state length s
 * float64[] n coefficients: the weights, then the intercept
 * float64[] s optimizer state values
 * </pre>
 */
public final class Model {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 20;

  private final long version;
  private final double[] coefficients;
  private final double[] optimizerState;

  Model(long version, double[] coefficients, double[] optimizerState) {
    this.version = version;
    this.coefficients = coefficients;
    this.optimizerState = optimizerState;
  }

  /** Reads what {@link #toBytes} wrote; throws {@link IllegalArgumentException} otherwise. */
  public static Model fromBytes(ByteBuffer bytes) {
    ByteBuffer source = LittleEndian.viewBytes(bytes);
    if (source.remaining() < HEADER_BYTES) {
      throw createLengthError(bytes);
    }
    int formatVersion = source.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the model has format version %d, but this release reads %d; use the release that wrote it"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    long version = source.getLong();
    int coefficientCount = source.getInt();
    int stateLength = source.getInt();
    if ((coefficientCount | stateLength) < 0
        || ((long) coefficientCount + stateLength) * Double.BYTES != source.remaining()) {
      throw createLengthError(bytes);
    }
    Model model = new Model(version, new double[coefficientCount], new double[stateLength]);
    source.asDoubleBuffer().get(model.coefficients).get(model.optimizerState);
    return model;
  }

  public ByteBuffer toBytes() {
    ByteBuffer target =
        LittleEndian.allocateBytes(
            HEADER_BYTES + (coefficients.length + optimizerState.length) * Double.BYTES);
    target.putInt(FORMAT_VERSION).putLong(version);
    target.putInt(coefficients.length).putInt(optimizerState.length);
    target.asDoubleBuffer().put(coefficients).put(optimizerState);
    return target.rewind();
  }

  /** Returns the number of updates, imports, rollbacks and job updates that produced this model. */
  public long getVersion() {
    return version;
  }

  public Model withVersion(long newVersion) {
    return new Model(newVersion, coefficients, optimizerState);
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
        && Arrays.equals(optimizerState, model.optimizerState);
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
