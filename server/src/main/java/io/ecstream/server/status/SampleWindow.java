package io.ecstream.server.status;

import io.ecstream.core.model.Loss;
import java.util.function.DoubleUnaryOperator;

/** The latest {@link #CAPACITY} values of a series, and decaying moments of the earlier ones. */
final class SampleWindow {
  static final int CAPACITY = 10_000;
  private static final int MIN_REFERENCE_COUNT = 1_000;
  private static final double REFERENCE_TIME_CONSTANT_NANOS = 6 * 3600e9;

  /** Keeps the shift of a constant series finite. */
  private static final double MIN_DEVIATION = 0.01;

  private final double[] values = new double[CAPACITY];
  private long addedCount;
  private double referenceWeight;
  private double referenceMean;
  private double referenceVariance;

  void addValue(double value) {
    int index = (int) (addedCount++ % CAPACITY);
    if (addedCount > CAPACITY) {
      addToReference(values[index]);
    }
    values[index] = value;
  }

  /** Returns NaN without values. */
  double computeMean() {
    return computeMean(value -> value);
  }

  double computeMean(DoubleUnaryOperator function) {
    int count = (int) Math.min(addedCount, CAPACITY);
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += function.applyAsDouble(values[index]);
    }
    return sum / count;
  }

  /**
   * Returns the mean of the window minus that of the earlier values, in their standard deviations,
   * or NaN while they are few. Under the logistic loss the deviation is that of labels with the
   * earlier mean, so that predictions and labels have the same unit.
   */
  double computeShift(Loss loss) {
    if (addedCount < CAPACITY + MIN_REFERENCE_COUNT) {
      return Double.NaN;
    }
    double variance =
        loss == Loss.LOGISTIC ? referenceMean * (1 - referenceMean) : referenceVariance;
    return (computeMean() - referenceMean) / Math.max(MIN_DEVIATION, Math.sqrt(variance));
  }

  void decayReference(long elapsedNanos) {
    referenceWeight *= Math.exp((double) -elapsedNanos / REFERENCE_TIME_CONSTANT_NANOS);
  }

  private void addToReference(double value) {
    double difference = value - referenceMean;
    // An infinite moment would never decay.
    if (Double.isFinite(difference * difference)) {
      double share = 1 / ++referenceWeight;
      referenceMean += share * difference;
      referenceVariance = (1 - share) * (referenceVariance + share * difference * difference);
    }
  }
}
