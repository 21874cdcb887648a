package io.ecstream.core.model;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import java.nio.DoubleBuffer;
import java.util.Arrays;

/**
 * Sums the gradient terms of labelled rows, a {@link RowBlock} at a time. One thread's scratch
 * space: not thread-safe.
 *
 * <p>A term is rounded to a multiple of 2^-86. A row whose largest term reaches 2^12 has a level
 * above 0, and each level makes its grid 2^48 times coarser. The level depends on that row alone,
 * so the sum does not depend on which rows share a block or a piece.
 */
final class GradientCalculator {
  private static final Kernels KERNELS = Kernels.getPreferred();
  private static final double[] INTERCEPT_ROW = Arrays.copyOf(new double[] {1}, Kernels.ALIGNMENT);

  /** A block adds less than 2^56 to a digit, so this many cannot overflow one. */
  private static final int BLOCKS_PER_CARRY = 64;

  /** Two digits receive the terms of a level, and one more their carries. */
  private static final int DIGITS_PER_LEVEL = 3;

  private final Loss loss;
  private final double gradientClip;
  private final double maxResidual;
  private final RowBlock block;
  private final int interceptIndex;
  private final long[][] digits;
  private final double[] blockLabels = new double[RowBlock.MAX_ROWS];
  private final double[] blockSampleWeights = new double[RowBlock.MAX_ROWS];
  private final double[] residuals = new double[RowBlock.MAX_ROWS];
  private final double[] levelResiduals = new double[RowBlock.MAX_ROWS];
  private final int[] levels = new int[RowBlock.MAX_ROWS];

  GradientCalculator(Job job, RowBlock block) {
    this.block = block;
    loss = job.loss();
    gradientClip = job.optimizer().gradientClip();
    maxResidual = loss.getMaxResidual(gradientClip);
    interceptIndex = Kernels.alignLength(block.featureCount);
    // The factor 2 covers the rounding of the clip factor.
    double maxTerm = 2 * maxResidual * Learner.MAX_SAMPLE_WEIGHT * Math.max(gradientClip, 1);
    digits =
        Gradient.allocateDigits(
            computeLevel(maxTerm) + DIGITS_PER_LEVEL, interceptIndex + Kernels.ALIGNMENT);
  }

  /** Skips rows whose label is NaN. An empty {@code sampleWeights} gives every row the weight 1. */
  Gradient computeGradient(
      double[] coefficients, DoubleBuffer rows, double[] labels, double[] sampleWeights) {
    block.setCoefficients(coefficients);
    for (long[] digit : digits) {
      Arrays.fill(digit, 0);
    }
    int labelledCount = 0;
    int nextRow = skipUnlabelledRows(labels, 0);
    for (int blockCount = 1; nextRow < labels.length; blockCount++) {
      nextRow = loadBlock(rows, labels, sampleWeights, nextRow);
      labelledCount += block.getRowCount();
      accumulateBlock();
      if (blockCount % BLOCKS_PER_CARRY == 0) {
        Gradient.propagateCarries(digits);
      }
    }
    long[][] sums = new long[digits.length][];
    for (int digit = 0; digit < digits.length; digit++) {
      sums[digit] = Arrays.copyOf(digits[digit], coefficients.length);
      sums[digit][block.featureCount] = digits[digit][interceptIndex];
    }
    return new Gradient(labelledCount, coefficients.length, sums);
  }

  /** Loads labelled rows from {@code firstRow} on, and returns the next labelled row. */
  private int loadBlock(DoubleBuffer rows, double[] labels, double[] sampleWeights, int firstRow) {
    block.clearRows();
    int start = firstRow;
    while (start < labels.length && block.getRowCount() < block.getRowCapacity()) {
      int offset = block.getRowCount();
      int limit = Math.min(labels.length, start + block.getRowCapacity() - offset);
      int end = start + 1;
      while (end < limit && !Double.isNaN(labels[end])) {
        end++;
      }
      block.appendRows(rows, start, end - start);
      System.arraycopy(labels, start, blockLabels, offset, end - start);
      if (sampleWeights.length == 0) {
        Arrays.fill(blockSampleWeights, offset, block.getRowCount(), 1);
      } else {
        System.arraycopy(sampleWeights, start, blockSampleWeights, offset, end - start);
      }
      start = skipUnlabelledRows(labels, end);
    }
    return start;
  }

  private static int skipUnlabelledRows(double[] labels, int firstRow) {
    int row = firstRow;
    while (row < labels.length && Double.isNaN(labels[row])) {
      row++;
    }
    return row;
  }

  private void accumulateBlock() {
    int rowCount = block.getRowCount();
    block.computeMargins();
    double[] predictions = block.margins;
    loss.convertToPredictions(predictions, Kernels.alignLength(rowCount));
    for (int row = 0; row < rowCount; row++) {
      double residual = predictions[row] - blockLabels[row];
      if (Math.abs(residual) > maxResidual) {
        residual = Math.copySign(maxResidual, residual);
      }
      residuals[row] = residual * blockSampleWeights[row];
    }
    double maxTerm =
        Float64.findMaxMagnitude(residuals, 0, rowCount) * Math.max(block.getMaxMagnitude(), 1);
    if (block.getMaxMagnitude() <= gradientClip && computeLevel(maxTerm) == 0) {
      accumulateLevel(0, residuals);
    } else {
      accumulateLargeRows();
    }
  }

  /** The general case, in which rows may be clipped or have a level above 0. */
  private void accumulateLargeRows() {
    int rowCount = block.getRowCount();
    int maxLevel = 0;
    for (int row = 0; row < rowCount; row++) {
      double magnitude = block.findRowMagnitude(row);
      if (magnitude > gradientClip) {
        residuals[row] *= gradientClip / magnitude;
      }
      levels[row] = computeLevel(Math.abs(residuals[row]) * Math.max(magnitude, 1));
      maxLevel = Math.max(maxLevel, levels[row]);
    }
    for (int level = 0; level <= maxLevel; level++) {
      for (int row = 0; row < rowCount; row++) {
        levelResiduals[row] = levels[row] == level ? residuals[row] : 0;
      }
      accumulateLevel(level, levelResiduals);
    }
  }

  private void accumulateLevel(int level, double[] factors) {
    int rowCount = block.getRowCount();
    double gridScale = Float64.computePowerOfTwo(level * Kernels.GRADIENT_DIGIT_BITS);
    long[] high = digits[level + 1];
    long[] low = digits[level];
    KERNELS.accumulateGradient(
        block.values,
        rowCount,
        block.featureCount,
        factors,
        gridScale,
        high,
        low,
        0,
        interceptIndex);
    KERNELS.accumulateGradient(
        INTERCEPT_ROW,
        rowCount,
        0,
        factors,
        gridScale,
        high,
        low,
        interceptIndex,
        Kernels.ALIGNMENT);
  }

  private static int computeLevel(double maxTerm) {
    int excessBits = Math.getExponent(maxTerm) + 1 - Kernels.GRADIENT_TERM_EXPONENT;
    return Math.ceilDiv(Math.max(excessBits, 0), Kernels.GRADIENT_DIGIT_BITS);
  }
}
