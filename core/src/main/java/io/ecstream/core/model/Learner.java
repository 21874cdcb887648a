package io.ecstream.core.model;

import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  private final int[] hashedIndexes;
  private final HashLayout hashLayout;
  private final HashedWeights emptyTable;
  private final ThreadLocal<HashedOptimizer> hashedOptimizers;
  private final ThreadLocal<RowBlock> blocks;
  private final ThreadLocal<GradientCalculator> calculators;

  public Learner(Job job) {
    this.job = job;
    optimizer = Optimizer.create(job);
    standardizer = new Standardizer(job.features());
    rowParameters = RowParameters.encodeJob(job);
    hashedIndexes = HashLayout.listFeatureIndexes(job.features());
    hashLayout = new HashLayout(job);
    emptyTable = HashedWeights.createEmpty(hashLayout.tableSize, hashLayout.regionStarts.length);
    hashedOptimizers =
        ThreadLocal.withInitial(() -> new HashedOptimizer(hashLayout, job.optimizer()));
    blocks = ThreadLocal.withInitial(() -> new RowBlock(job.getFeatureCount(), hashedIndexes));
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

  public boolean hasHashedColumns() {
    return hashedIndexes.length > 0;
  }

  /** Returns whether the sinks need the labelled rows, for hashed weights or for challengers. */
  public boolean trainsOnSinks() {
    return hasHashedColumns() || !job.challengers().isEmpty();
  }

  /** Returns the feature indexes of the hashed columns. The array is shared: do not modify it. */
  public int[] getHashedIndexes() {
    return hashedIndexes;
  }

  /** Returns about the most memory that the hashed weights of one more version take. */
  public long boundHashedUpdateBytes(int labelledCount) {
    return (long) hashLayout.boundIndexCount(labelledCount) * TableChanges.ENTRY_BYTES;
  }

  /** Returns the most scratch space that a thread keeps after it has trained the hashed weights. */
  public long boundHashedGradientBytes() {
    return hasHashedColumns()
        ? SparseGradient.boundBytes(hashLayout.boundIndexCount(job.getBatchEventLimit()) + 1)
        : 0;
  }

  /** Returns version 0. */
  public Model createInitialModel() {
    int featureCount = job.getFeatureCount();
    double[] coefficients = new double[featureCount + 1];
    Arrays.setAll(
        coefficients,
        index -> index < featureCount ? job.initialWeights().get(index) : job.initialIntercept());
    return new Model(0, coefficients, optimizer.createState(coefficients), emptyTable);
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

  /** Unpacks a matrix of only the hashed columns, for {@link HashedLookup#sumWeights}. */
  public HashedLookup prepareLookup(Model model, FloatMatrix hashedColumns) {
    int rowCount = hashedColumns.getRowCount();
    double[][] values = new double[hashedIndexes.length][];
    ColumnReader reader = hashedColumns.readColumns();
    for (int index = 0; index < values.length; index++) {
      values[index] = new double[rowCount + ColumnReader.PADDING];
      reader.readColumn(values[index]);
    }
    return new HashedLookup(hashLayout, model.getHashedWeights(), values, rowCount);
  }

  /** Returns the exact margin of each standardized row, rounded once. */
  public double[] computeMargins(Model model, ByteBuffer rows) {
    if (!hasHashedColumns()) {
      return computeMargins(model.getCoefficients(), rows);
    }
    int[] rowIndexes =
        IntStream.range(0, LittleEndian.countRows(rows, job.getFeatureCount())).toArray();
    double[] hashedSums =
        new HashedLookup(
                hashLayout,
                model.getHashedWeights(),
                readHashedValues(rows, rowIndexes),
                rowIndexes.length)
            .sumForScoring();
    return computeMargins(model.getCoefficients(), rows, hashedSums);
  }

  /** Like {@link #computeMargins(Model, ByteBuffer)}, without any hashed weights. */
  public double[] computeMargins(double[] coefficients, ByteBuffer rows) {
    return computeMargins(coefficients, rows, null);
  }

  private double[] computeMargins(
      double[] coefficients, ByteBuffer rows, double @Nullable [] hashedSums) {
    requireCoefficientCount(coefficients);
    double[] margins = new double[LittleEndian.countRows(rows, job.getFeatureCount())];
    DoubleBuffer values = LittleEndian.viewDoubles(rows);
    RowBlock block = blocks.get();
    block.setCoefficients(coefficients);
    for (int start = 0; start < margins.length; start += block.getRowCapacity()) {
      block.clearRows(hashedSums, start);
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
   * Returns the model after one micro-batch. The other arguments are those of {@link
   * #computeGradient(double[], ByteBuffer, ByteBuffer, ByteBuffer)}.
   */
  public Model updateModel(
      Model model, ByteBuffer rows, ByteBuffer labels, ByteBuffer sampleWeights) {
    if (!hasHashedColumns()) {
      return applyGradient(
          model, computeGradient(model.getCoefficients(), rows, labels, sampleWeights));
    }
    double[] labelValues = LittleEndian.decodeDoubles(labels);
    double[] weightValues = LittleEndian.decodeDoubles(sampleWeights);
    validateLabels(LittleEndian.countRows(rows, job.getFeatureCount()), labelValues, weightValues);
    int[] labelledRows =
        IntStream.range(0, labelValues.length)
            .filter(row -> !Double.isNaN(labelValues[row]))
            .toArray();
    if (labelledRows.length == 0) {
      return model;
    }
    HashedWeights table = model.getHashedWeights();
    double[][] values = readHashedValues(rows, labelledRows);
    double[] hashedTerms =
        new HashedLookup(hashLayout, table, values, labelledRows.length).sumForTraining();
    Gradient gradient =
        calculators
            .get()
            .computeGradient(
                model.getCoefficients(),
                LittleEndian.viewDoubles(rows),
                labelValues,
                weightValues,
                hashedTerms);
    return updateCoefficients(
        model, gradient, hashedOptimizers.get().computeUpdate(table, values, hashedTerms));
  }

  private double[][] readHashedValues(ByteBuffer rows, int[] rowIndexes) {
    DoubleBuffer source = LittleEndian.viewDoubles(rows);
    int featureCount = job.getFeatureCount();
    double[][] values = new double[hashedIndexes.length][];
    for (int index = 0; index < values.length; index++) {
      values[index] = new double[rowIndexes.length];
      for (int position = 0; position < rowIndexes.length; position++) {
        values[index][position] =
            source.get(rowIndexes[position] * featureCount + hashedIndexes[index]);
      }
    }
    return values;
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
        .computeGradient(
            coefficients, LittleEndian.viewDoubles(rows), labelValues, weightValues, null);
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
    if (hasHashedColumns()) {
      throw new IllegalStateException("a gradient does not cover hashed columns; call updateModel");
    }
    return gradient.getLabelledCount() == 0
        ? model
        : updateCoefficients(model, gradient, HashedWeights.NONE);
  }

  private Model updateCoefficients(Model model, Gradient gradient, HashedWeights nextTable) {
    double[] coefficients = model.getCoefficients().clone();
    double[] state = model.getOptimizerState().clone();
    optimizer.applyUpdate(
        coefficients,
        state,
        gradient.toDoubles(job.labelScale()),
        gradient.getMagnitudes(),
        gradient.getLabelledCount());
    return new Model(model.getVersion() + 1, coefficients, state, nextTable);
  }

  /** Converts {@code model}, which belongs to {@code sourceJob}, to this job. */
  public Model convertModel(Model model, Job sourceJob, long version) {
    return convertModel(model, sourceJob, version, ConversionRule.WHOLE_STATE);
  }

  public Model convertModel(Model model, Job sourceJob, long version, ConversionRule rule) {
    return new ModelConverter(model, sourceJob, job, rule).convertModel(version, emptyTable);
  }

  /**
   * Returns a model from exported values, which for a job without hashed columns has no {@code
   * hashedWeights} and no {@code latestValues}.
   *
   * @param state as {@link Model#exportState} returns it, or empty to reset the optimizer
   * @throws IllegalArgumentException if they are not values from which this job can train
   */
  public Model importModel(
      long version,
      double[] coefficients,
      double[] hashedWeights,
      double[] latestValues,
      double[] state) {
    validateCoefficients(coefficients);
    int denseLength = optimizer.getVariableCount() * coefficients.length;
    if (state.length > 0) {
      requireStateLength(state, denseLength + emptyTable.getStateLength());
    }
    Model model =
        state.length == 0
            ? new Model(
                version, coefficients.clone(), optimizer.createState(coefficients), emptyTable)
            : createModel(version, coefficients, Arrays.copyOf(state, denseLength));
    double[] hashedState =
        Arrays.copyOfRange(state, Math.min(denseLength, state.length), state.length);
    return model.withHashedWeights(
        HashedWeights.importValues(hashLayout, hashedWeights, latestValues, hashedState));
  }

  private static void requireStateLength(double[] state, int expectedLength) {
    if (state.length != expectedLength) {
      throw new IllegalArgumentException(
          "optimizer_state has %d values, but the job's optimizer has %d"
              .formatted(state.length, expectedLength));
    }
  }

  /**
   * Returns a model from exported coefficients and their state, whose hashed weights are zeros.
   *
   * @throws IllegalArgumentException if they are not values from which this job can train
   */
  public Model createModel(long version, double[] coefficients, double[] optimizerState) {
    validateCoefficients(coefficients);
    requireStateLength(optimizerState, optimizer.getVariableCount() * coefficients.length);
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
          <= STATE_TOLERANCE * (job.labelScale() + Math.abs(coefficients[index])))) {
        throw new IllegalArgumentException(
            "optimizer_state implies %s for coefficient %d, which is %s; remove the state from an edited model"
                .formatted(derived[index], index, coefficients[index]));
      }
    }
    return new Model(version, coefficients.clone(), optimizerState.clone(), emptyTable);
  }

  /** Returns the next version, from which training restarts at {@code coefficients}. */
  public Model importCoefficients(Model current, double[] coefficients) {
    validateCoefficients(coefficients);
    return new Model(
        current.getVersion() + 1,
        coefficients.clone(),
        optimizer.createState(coefficients),
        emptyTable);
  }

  /**
   * Throws {@link IllegalArgumentException} if the count is wrong, or a coefficient is not finite
   * or so large that an update could overflow.
   */
  public void validateCoefficients(double[] coefficients) {
    requireCoefficientCount(coefficients);
    for (int index = 0; index < job.getFeatureCount(); index++) {
      String name = "the weight of feature '" + job.features().get(index).name() + "'";
      Job.validateWeight(job.features().get(index), job.optimizer(), name, coefficients[index]);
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
