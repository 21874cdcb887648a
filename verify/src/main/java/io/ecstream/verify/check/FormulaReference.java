package io.ecstream.verify.check;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.Columns;
import io.ecstream.verify.workload.EventRange;
import io.ecstream.verify.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Logistic regression with SGD as docs/reference/model.md states it, in plain float64. It shares no
 * arithmetic with the product, so it also detects a defect of the learner or its kernels. Rounding
 * differences stay within {@link #RELATIVE_TOLERANCE} only while the learning rate is stable.
 */
final class FormulaReference implements Reference {
  private static final double RELATIVE_TOLERANCE = 1e-9;
  private static final double MIN_ACCURATE_PROBABILITY = 1e-300;

  private final Workload workload;
  private final OptimizerSettings optimizer;

  /** An array per row, because the JIT vectorizes only loops whose arrays share the index. */
  private final double[][] standardizedRows;

  private final double[] clipFactors;
  private final double[] weights;
  private final double[] gradient;
  private double intercept;

  /** {@code coefficients} are the weights and then the intercept. */
  FormulaReference(Workload workload, double[] coefficients) {
    Job job = workload.getJob();
    if (job.loss() != Loss.LOGISTIC
        || job.optimizer().type() != OptimizerSettings.Type.SGD
        || job.hasHashedColumns()) {
      throw new IllegalArgumentException(
          "--reference formula needs a job with the logistic loss and sgd, and no hashed column; use --reference exact");
    }
    this.workload = workload;
    optimizer = job.optimizer();
    weights = Arrays.copyOf(coefficients, job.getFeatureCount());
    intercept = coefficients[weights.length];
    gradient = new double[weights.length];
    standardizedRows = new double[workload.getRowCount()][weights.length];
    clipFactors = new double[workload.getRowCount()];
    standardizePool();
  }

  @Override
  public double[] processBatch(long[] eventIds) {
    double[] predictions = new double[eventIds.length];
    int labelledCount = 0;
    double errorSum = 0;
    for (EventRange range : EventRange.splitEvents(workload, eventIds)) {
      predictRange(range, predictions);
      for (int index = 0; index < range.eventCount(); index++) {
        int row = range.poolIndex() + index;
        double label = workload.getLabel(row);
        if (!Double.isNaN(label)) {
          double error = (predictions[range.batchIndex() + index] - label) * clipFactors[row];
          accumulateGradient(standardizedRows[row], error);
          errorSum += error;
          labelledCount++;
        }
      }
    }
    for (int feature = 0; feature < weights.length; feature++) {
      double penalty = labelledCount * optimizer.l2() * weights[feature];
      weights[feature] -= optimizer.learningRate() * (gradient[feature] + penalty);
    }
    intercept -= optimizer.learningRate() * errorSum;
    Arrays.fill(gradient, 0);
    return predictions;
  }

  @Override
  public boolean acceptsPrediction(double actual, double expected) {
    return expected < MIN_ACCURATE_PROBABILITY
        ? actual >= 0 && actual <= MIN_ACCURATE_PROBABILITY * (1 + RELATIVE_TOLERANCE)
        : Math.abs(actual - expected) <= RELATIVE_TOLERANCE * expected;
  }

  private void standardizePool() {
    ByteBuffer values = Columns.viewColumn(workload.viewRows(0, clipFactors.length).getFeatures());
    for (int row = 0; row < clipFactors.length; row++) {
      int index = 0;
      double maxMagnitude = 0;
      for (Feature feature : workload.getJob().features()) {
        double value = values.getDouble();
        double standardized =
            Double.isNaN(value) ? 0 : (value - feature.offset()) / feature.scale();
        standardizedRows[row][index++] = standardized;
        maxMagnitude = Math.max(maxMagnitude, Math.abs(standardized));
      }
      clipFactors[row] = Math.min(1, optimizer.gradientClip() / maxMagnitude);
    }
  }

  private void predictRange(EventRange range, double[] predictions) {
    int start = range.batchIndex();
    for (int index = 0; index < range.eventCount(); index++) {
      predictions[start + index] = computeMargin(standardizedRows[range.poolIndex() + index]);
    }
    for (int index = start; index < start + range.eventCount(); index++) {
      predictions[index] = 1 / (1 + Math.exp(-predictions[index]));
    }
  }

  private double computeMargin(double[] row) {
    double margin = intercept;
    for (int feature = 0; feature < weights.length; feature++) {
      margin += weights[feature] * row[feature];
    }
    return margin;
  }

  private void accumulateGradient(double[] row, double error) {
    for (int feature = 0; feature < gradient.length; feature++) {
      gradient[feature] += error * row[feature];
    }
  }
}
