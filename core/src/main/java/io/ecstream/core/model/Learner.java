package io.ecstream.core.model;

import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;

/**
 * The arithmetic of one job, with the same bits on every JVM and processor. Thread-safe.
 *
 * <p>Buffers hold little-endian float64 values from position to limit, whatever their byte order,
 * and keep their position. Rows are row-major. Coefficients are the weights and then the intercept.
 */
public final class Learner {
  public static final double MAX_SAMPLE_WEIGHT = 1e6;

  /** Leaves room for the sums of later updates. */
  private static final double MAX_STATE_MAGNITUDE = 1e280;

  private static final double STATE_TOLERANCE = 1e-9;

  private final Job job;
  private final Optimizer optimizer;
  private final Standardizer standardizer;
  private final byte[] rowParameters;
  private final ThreadLocal<RowBlock> blocks;
  private final ThreadLocal<GradientCalculator> calculators;

  public Learner(Job job) {
    this.job = job;
    optimizer = Optimizer.create(job.optimizer());
    standardizer = new Standardizer(job.features());
    rowParameters = RowParameters.encodeJob(job);
    blocks = ThreadLocal.withInitial(() -> new RowBlock(job.getFeatureCount()));
    calculators = ThreadLocal.withInitial(() -> new GradientCalculator(job, blocks.get()));
  }

  public Job getJob() {
    return job;
  }

  /** Returns the job's {@link RowParameters}. The array is shared: do not modify it. */
  public byte[] getRowParameters() {
    return rowParameters;
  }

  public int getFeatureCount() {
    return job.getFeatureCount();
  }

  /** Returns version 0. */
  public Model createInitialModel() {
    int featureCount = job.getFeatureCount();
    double[] coefficients = new double[featureCount + 1];
    Arrays.setAll(
        coefficients,
        index -> index < featureCount ? job.initialWeights().get(index) : job.initialIntercept());
    return new Model(0, coefficients, optimizer.createState(coefficients));
  }

  /** Replaces each value with {@code (value - offset) / scale}, and NaN with 0. */
  public void standardizeRows(ByteBuffer writableRows) {
    LittleEndian.countRows(writableRows, job.getFeatureCount());
    standardizer.standardizeRows(LittleEndian.viewDoubles(writableRows));
  }

  /**
   * Returns the columns of {@code matrix}, with the values that {@link #standardizeRows} would
   * give.
   */
  public StandardizedColumns standardizeColumns(FloatMatrix matrix) {
    return standardizer.standardizeColumns(matrix);
  }

  /** Returns the exact margin of each standardized row, rounded once. */
  public double[] computeMargins(double[] coefficients, ByteBuffer rows) {
    requireCoefficientCount(coefficients);
    double[] margins = new double[LittleEndian.countRows(rows, job.getFeatureCount())];
    DoubleBuffer values = LittleEndian.viewDoubles(rows);
    RowBlock block = blocks.get();
    block.setCoefficients(coefficients);
    for (int start = 0; start < margins.length; start += block.getRowCapacity()) {
      block.clearRows();
      block.appendRows(values, start, Math.min(block.getRowCapacity(), margins.length - start));
      System.arraycopy(block.computeMargins(), 0, margins, start, block.getRowCount());
    }
    return margins;
  }

  /** Returns the sigmoid of each margin, or the margin itself under the squared loss. */
  public ByteBuffer computePredictions(double[] margins) {
    double[] predictions = Arrays.copyOf(margins, Kernels.alignLength(Math.max(margins.length, 1)));
    job.loss().convertToPredictions(predictions, predictions.length);
    ByteBuffer target = LittleEndian.allocateBytes(margins.length * Double.BYTES);
    target.asDoubleBuffer().put(predictions, 0, margins.length);
    return target;
  }

  /**
   * Returns the gradient of the labelled ones among the standardized {@code rows}.
   *
   * @param labels one for each row; NaN skips the row
   * @param sampleWeights one for each row, from 0 to {@link #MAX_SAMPLE_WEIGHT}; or empty for all 1
   */
  public Gradient computeGradient(
      double[] coefficients, ByteBuffer rows, ByteBuffer labels, ByteBuffer sampleWeights) {
    requireCoefficientCount(coefficients);
    double[] labelValues = LittleEndian.decodeDoubles(labels);
    double[] weightValues = LittleEndian.decodeDoubles(sampleWeights);
    validateLabels(LittleEndian.countRows(rows, job.getFeatureCount()), labelValues, weightValues);
    return calculators
        .get()
        .computeGradient(coefficients, LittleEndian.viewDoubles(rows), labelValues, weightValues);
  }

  /** Returns the same gradient from {@code columns}, which is faster if their matrix is packed. */
  public Gradient computeGradient(
      double[] coefficients,
      StandardizedColumns columns,
      ByteBuffer labels,
      ByteBuffer sampleWeights) {
    requireCoefficientCount(coefficients);
    double[] labelValues = LittleEndian.decodeDoubles(labels);
    double[] weightValues = LittleEndian.decodeDoubles(sampleWeights);
    validateLabels(columns.getRowCount(), labelValues, weightValues);
    return calculators.get().computeGradient(coefficients, columns, labelValues, weightValues);
  }

  private static void validateLabels(int rowCount, double[] labelValues, double[] weightValues) {
    if (labelValues.length != rowCount
        || (weightValues.length != 0 && weightValues.length != rowCount)) {
      throw new IllegalArgumentException(
          "%d rows have %d labels and %d sampleWeights; expected one for each row"
              .formatted(rowCount, labelValues.length, weightValues.length));
    }
    for (int row = 0; row < weightValues.length; row++) {
      if (!Double.isNaN(labelValues[row])) {
        Ranges.requireRange("sample_weight", weightValues[row], 0, MAX_SAMPLE_WEIGHT);
      }
    }
  }

  /**
   * Returns the next version after the gradient of one micro-batch, or {@code model} itself if no
   * row of the micro-batch is labelled.
   */
  public Model applyGradient(Model model, Gradient gradient) {
    gradient.requireCoefficientCount(model.getCoefficients().length);
    if (gradient.getLabelledCount() == 0) {
      return model;
    }
    double[] coefficients = model.getCoefficients().clone();
    double[] state = model.getOptimizerState().clone();
    optimizer.applyUpdate(
        coefficients,
        state,
        gradient.toDoubles(),
        gradient.getMagnitudes(),
        gradient.getLabelledCount());
    return new Model(model.getVersion() + 1, coefficients, state);
  }

  /** Converts {@code model}, which belongs to {@code sourceJob}, to this job. */
  public Model convertModel(Model model, Job sourceJob, long version) {
    return new ModelConverter(model, sourceJob, job).convertModel(version);
  }

  /**
   * Returns a model from exported values.
   *
   * @throws IllegalArgumentException if they are not values from which this job can train
   */
  public Model createModel(long version, double[] coefficients, double[] optimizerState) {
    validateCoefficients(coefficients);
    int stateLength = optimizer.getVariableCount() * coefficients.length;
    if (optimizerState.length != stateLength) {
      throw new IllegalArgumentException(
          "optimizer_state has %d values, but the job's optimizer has %d"
              .formatted(optimizerState.length, stateLength));
    }
    for (int index = 0; index < coefficients.length; index++) {
      Ranges.requireRange(
          "a sum of squares in optimizer_state",
          optimizer.getSquaredSum(optimizerState, index),
          0,
          MAX_STATE_MAGNITUDE);
    }
    optimizer.validateState(optimizerState);
    // FTRL derives the coefficients from its state, so an update by 0 reveals an invalid one.
    double[] derived = coefficients.clone();
    optimizer.applyUpdate(
        derived,
        optimizerState.clone(),
        new double[coefficients.length],
        FeatureMagnitudes.NONE,
        0);
    for (int index = 0; index < coefficients.length; index++) {
      if (!(Math.abs(derived[index] - coefficients[index])
          <= STATE_TOLERANCE * (1 + Math.abs(coefficients[index])))) {
        throw new IllegalArgumentException(
            "optimizer_state implies %s for coefficient %d, which is %s; remove the state from an edited model"
                .formatted(derived[index], index, coefficients[index]));
      }
    }
    return new Model(version, coefficients.clone(), optimizerState.clone());
  }

  /** Returns the next version, from which training restarts at {@code coefficients}. */
  public Model importCoefficients(Model current, double[] coefficients) {
    validateCoefficients(coefficients);
    return new Model(
        current.getVersion() + 1, coefficients.clone(), optimizer.createState(coefficients));
  }

  /**
   * Throws {@link IllegalArgumentException} if the count is wrong, or a coefficient is not finite
   * or so large that an update could overflow.
   */
  public void validateCoefficients(double[] coefficients) {
    requireCoefficientCount(coefficients);
    for (int index = 0; index < job.getFeatureCount(); index++) {
      String name = "the weight of feature '" + job.features().get(index).name() + "'";
      job.optimizer().validateCoefficient(name, coefficients[index]);
    }
    job.optimizer().validateCoefficient("the intercept", coefficients[job.getFeatureCount()]);
  }

  private void requireCoefficientCount(double[] coefficients) {
    if (coefficients.length != job.getFeatureCount() + 1) {
      throw new IllegalArgumentException(
          "the model has %d coefficients; expected %d weights and the intercept"
              .formatted(coefficients.length, job.getFeatureCount()));
    }
  }
}
