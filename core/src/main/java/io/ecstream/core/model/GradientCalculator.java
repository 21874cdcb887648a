package io.ecstream.core.model;

import static io.ecstream.core.model.GradientBlock.MAX_ROWS;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.StandardizedColumns;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the gradient terms of labelled rows, a {@link GradientBlock} at a time. One thread's scratch
 * space: not thread-safe.
 *
 * <p>Residuals and terms are in units of the {@link LabelScale}. A term is rounded to a multiple of
 * 2^-86. A row whose largest term reaches 2^12 has a level above 0, and each level makes its grid
 * 2^48 times coarser. The level depends on that row alone, so the sum does not depend on which rows
 * share a block or a piece.
 */
final class GradientCalculator {
  private static final Kernels KERNELS = Kernels.getPreferred();
  private static final double[][] INTERCEPT_COLUMN = {
    DoubleStream.generate(() -> 1).limit(MAX_ROWS).toArray()
  };

  /** A block adds less than 2^59 to a digit, so this many cannot overflow one. */
  private static final int BLOCKS_PER_CARRY = 8;

  /** Two digits receive the terms of a level, and one more their carries. */
  private static final int DIGITS_PER_LEVEL = 3;

  private final Loss loss;
  private final double gradientClip;
  private final double maxResidual;
  private final double inverseLabelScale;
  private final int featureCount;
  private final boolean measuresFeatures;
  private final RowBlock rowBlock;
  private final ColumnBlock columnBlock;
  private final int interceptIndex;
  private final long[][] digits;
  private final double[] blockLabels = new double[MAX_ROWS];
  private final double[] blockSampleWeights = new double[MAX_ROWS];
  private final double[] residuals = new double[MAX_ROWS];
  private final double[] levelResiduals = new double[MAX_ROWS];
  private final double[] magnitudes = new double[MAX_ROWS];
  private final int[] levels = new int[MAX_ROWS];
  private FeatureMagnitudes featureMagnitudes = FeatureMagnitudes.NONE;
  private int labelledCount;
  private int blockCount;

  GradientCalculator(Job job, RowBlock rowBlock) {
    this.rowBlock = rowBlock;
    featureCount = job.getFeatureCount();
    columnBlock = new ColumnBlock(featureCount);
    loss = job.loss();
    measuresFeatures = job.optimizer().type() == OptimizerSettings.Type.ADAPTIVE;
    gradientClip = job.optimizer().gradientClip();
    maxResidual = loss.getMaxResidual(gradientClip);
    inverseLabelScale = 1 / job.labelScale();
    interceptIndex = Kernels.alignLength(featureCount);
    // The factor 2 covers the rounding of the clip factor.
    double maxTerm = 2 * maxResidual * Learner.MAX_SAMPLE_WEIGHT * Math.max(gradientClip, 1);
    digits = Gradient.allocateDigits(computeLevel(maxTerm) + DIGITS_PER_LEVEL, interceptIndex + 1);
  }

  /**
   * Skips rows whose label is NaN. An empty {@code sampleWeights} gives every row the weight 1.
   *
   * @param hashedTerms if not null, it has the hashed sum of each labelled row, which this method
   *     replaces with the row's weighted and clipped residual
   */
  Gradient computeGradient(
      double[] coefficients,
      DoubleBuffer rows,
      double[] labels,
      double[] sampleWeights,
      double @Nullable [] hashedTerms) {
    rowBlock.setCoefficients(coefficients);
    clearSums();
    for (int nextRow = skipUnlabelledRows(labels, 0); nextRow < labels.length; ) {
      int firstLabel = labelledCount;
      rowBlock.clearRows(hashedTerms, firstLabel);
      nextRow = loadBlock(rows, labels, sampleWeights, nextRow);
      accumulateBlock(rowBlock);
      if (hashedTerms != null) {
        System.arraycopy(residuals, 0, hashedTerms, firstLabel, rowBlock.getRowCount());
      }
    }
    return createGradient();
  }

  /** Gives the same bits for rows that are stored by column. */
  Gradient computeGradient(
      double[] coefficients, StandardizedColumns columns, double[] labels, double[] sampleWeights) {
    columnBlock.readColumns(columns, coefficients);
    clearSums();
    for (int start = 0; start < labels.length; start += MAX_ROWS) {
      int rowCount = Math.min(MAX_ROWS, labels.length - start);
      columnBlock.selectRows(start, rowCount);
      loadLabels(labels, sampleWeights, start, 0, rowCount);
      accumulateBlock(columnBlock);
    }
    return createGradient();
  }

  private void clearSums() {
    for (long[] digit : digits) {
      Arrays.fill(digit, 0);
    }
    featureMagnitudes =
        measuresFeatures ? new FeatureMagnitudes(featureCount) : FeatureMagnitudes.NONE;
    labelledCount = 0;
    blockCount = 0;
  }

  private Gradient createGradient() {
    long[][] sums = new long[digits.length][];
    for (int digit = 0; digit < digits.length; digit++) {
      sums[digit] = Arrays.copyOf(digits[digit], featureCount + 1);
      sums[digit][featureCount] = digits[digit][interceptIndex];
    }
    return new Gradient(labelledCount, featureCount + 1, sums, featureMagnitudes);
  }

  /** Loads labelled rows from {@code firstRow} on, and returns the next labelled row. */
  private int loadBlock(DoubleBuffer rows, double[] labels, double[] sampleWeights, int firstRow) {
    int start = firstRow;
    while (start < labels.length && rowBlock.getRowCount() < rowBlock.getRowCapacity()) {
      int offset = rowBlock.getRowCount();
      int limit = Math.min(labels.length, start + rowBlock.getRowCapacity() - offset);
      int end = start + 1;
      while (end < limit && !Double.isNaN(labels[end])) {
        end++;
      }
      rowBlock.appendRows(rows, start, end - start);
      loadLabels(labels, sampleWeights, start, offset, end - start);
      start = skipUnlabelledRows(labels, end);
    }
    return start;
  }

  private void loadLabels(
      double[] labels, double[] sampleWeights, int firstRow, int blockOffset, int count) {
    System.arraycopy(labels, firstRow, blockLabels, blockOffset, count);
    if (sampleWeights.length == 0) {
      Arrays.fill(blockSampleWeights, blockOffset, blockOffset + count, 1);
    } else {
      System.arraycopy(sampleWeights, firstRow, blockSampleWeights, blockOffset, count);
    }
  }

  private static int skipUnlabelledRows(double[] labels, int firstRow) {
    int row = firstRow;
    while (row < labels.length && Double.isNaN(labels[row])) {
      row++;
    }
    return row;
  }

  private void accumulateBlock(GradientBlock block) {
    int length = Kernels.alignLength(block.getRowCount());
    double[] predictions = block.computeMargins();
    loss.convertToPredictions(predictions, length);
    computeResiduals(predictions, block.getRowCount());
    if (measuresFeatures) {
      block.measureFeatures(blockLabels, featureMagnitudes);
    }
    double maxTerm =
        KERNELS.findMaxMagnitude(residuals, length) * Math.max(block.getMaxMagnitude(), 1);
    if (block.getMaxMagnitude() <= gradientClip && computeLevel(maxTerm) == 0) {
      accumulateLevel(block, 0, residuals);
    } else {
      accumulateLargeRows(block);
    }
    if (++blockCount % BLOCKS_PER_CARRY == 0) {
      Gradient.propagateCarries(digits);
    }
  }

  /** A row without a label, and the padding, get the residual 0. */
  private void computeResiduals(double[] predictions, int rowCount) {
    Arrays.fill(residuals, 0, Kernels.alignLength(rowCount), 0);
    for (int row = 0; row < rowCount; row++) {
      if (Double.isNaN(blockLabels[row])) {
        continue;
      }
      double residual = (predictions[row] - blockLabels[row]) * inverseLabelScale;
      if (Math.abs(residual) > maxResidual) {
        residual = Math.copySign(maxResidual, residual);
      }
      residuals[row] = residual * blockSampleWeights[row];
      labelledCount++;
    }
  }

  /** The general case, in which rows may be clipped or have a level above 0. */
  private void accumulateLargeRows(GradientBlock block) {
    int rowCount = block.getRowCount();
    block.findRowMagnitudes(magnitudes);
    int maxLevel = 0;
    for (int row = 0; row < rowCount; row++) {
      double magnitude = magnitudes[row];
      if (magnitude > gradientClip) {
        residuals[row] *= gradientClip / magnitude;
      }
      levels[row] = computeLevel(Math.abs(residuals[row]) * Math.max(magnitude, 1));
      maxLevel = Math.max(maxLevel, levels[row]);
    }
    for (int level = 0; level <= maxLevel; level++) {
      for (int row = 0; row < Kernels.alignLength(rowCount); row++) {
        levelResiduals[row] = levels[row] == level ? residuals[row] : 0;
      }
      accumulateLevel(block, level, levelResiduals);
    }
  }

  private void accumulateLevel(GradientBlock block, int level, double[] factors) {
    double gridScale = Float64.computePowerOfTwo(level * Kernels.GRADIENT_DIGIT_BITS);
    long[] high = digits[level + 1];
    long[] low = digits[level];
    block.accumulateTerms(factors, gridScale, high, low);
    int length = Kernels.alignLength(block.getRowCount());
    KERNELS.accumulateColumnGradient(
        INTERCEPT_COLUMN, 0, length, factors, gridScale, high, low, interceptIndex);
  }

  private static int computeLevel(double maxTerm) {
    int excessBits = Math.getExponent(maxTerm) + 1 - Kernels.GRADIENT_TERM_EXPONENT;
    return Math.ceilDiv(Math.max(excessBits, 0), Kernels.GRADIENT_DIGIT_BITS);
  }
}
