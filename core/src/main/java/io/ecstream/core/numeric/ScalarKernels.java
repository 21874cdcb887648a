package io.ecstream.core.numeric;

import static io.ecstream.core.numeric.Float64.INTEGER_SHIFTER;
import static io.ecstream.core.numeric.KernelConstants.EXP_COEFFICIENTS;
import static io.ecstream.core.numeric.KernelConstants.EXP_SCALE_BIAS;
import static io.ecstream.core.numeric.KernelConstants.EXP_SCALE_CORRECTION;
import static io.ecstream.core.numeric.KernelConstants.HIGH_GRID_SHIFTER;
import static io.ecstream.core.numeric.KernelConstants.LN2_HIGH;
import static io.ecstream.core.numeric.KernelConstants.LN2_LOW;
import static io.ecstream.core.numeric.KernelConstants.LOG2_E;
import static io.ecstream.core.numeric.KernelConstants.LOW_GRID_SHIFTER;
import static io.ecstream.core.numeric.KernelConstants.MIN_EXP_ARGUMENT;

import java.util.Arrays;

/** The kernels in plain Java. They define the bits that {@link VectorKernels} reproduces. */
final class ScalarKernels implements Kernels {
  @Override
  public void standardizeValues(double[] values, double[] offsets, double[] scales, int length) {
    for (int index = 0; index < length; index++) {
      double value = (values[index] - offsets[index]) / scales[index];
      values[index] = Double.isNaN(value) ? 0 : value;
    }
  }

  @Override
  public double findMaxMagnitude(double[] values, int length) {
    return Float64.findMaxMagnitude(values, 0, length);
  }

  @Override
  public void measureValues(double[] values, int length, ValueRange.Builder range) {
    for (int index = 0; index < length; index++) {
      range.addValue(values[index]);
    }
  }

  @Override
  public long matchValue(double[] values, double value, int start, int length) {
    long mask = 0;
    for (int index = 0; index < length; index++) {
      mask |= (values[start + index] == value ? 1L : 0L) << index;
    }
    return mask;
  }

  @Override
  public void combineLimbs(
      double[] values,
      int[] offsets,
      double[] factors,
      double highShifter,
      double lowShifter,
      long[] highSums,
      long[] lowSums,
      int length) {
    for (int index = 0; index < length; index++) {
      double highSum = 0;
      double lowSum = 0;
      for (int term = 0; term < factors.length; term++) {
        double value = values[offsets[term] + index];
        double high = (value + highShifter) - highShifter;
        highSum += high * factors[term];
        lowSum += (value - high) * factors[term];
      }
      double carry = (lowSum + highShifter) - highShifter;
      highSums[index] = (long) ((highSum + carry) / Math.ulp(highShifter));
      lowSums[index] = (long) ((lowSum - carry) / Math.ulp(lowShifter));
    }
  }

  @Override
  public void sumMatchingFactors(
      double[] values, double value, int[] offsets, double[] factors, long[] sums, int length) {
    for (int index = 0; index < length; index++) {
      double sum = 0;
      for (int term = 0; term < factors.length; term++) {
        sum += values[offsets[term] + index] == value ? factors[term] : 0;
      }
      sums[index] = (long) sum;
    }
  }

  @Override
  public void estimateDotProducts(
      double[] rows,
      int rowCount,
      int stride,
      double[] weights,
      double shifter,
      double[] highs,
      double[] lows) {
    for (int row = 0; row < rowCount; row++) {
      double high = 0;
      double low = 0;
      for (int column = 0; column < stride; column++) {
        double value = rows[row * stride + column];
        double negatedPart = shifter - Math.fma(value, weights[column], shifter);
        high -= negatedPart;
        low += Math.fma(value, weights[column], negatedPart);
      }
      highs[row] = high;
      lows[row] = low;
    }
  }

  @Override
  public void computeSigmoids(double[] margins, int length) {
    for (int index = 0; index < length; index++) {
      double margin = margins[index];
      double argument = Math.max(-Math.abs(margin), MIN_EXP_ARGUMENT);
      double shiftedPower = Math.fma(argument, LOG2_E, INTEGER_SHIFTER);
      double power = shiftedPower - INTEGER_SHIFTER;
      double reduced = Math.fma(power, -LN2_LOW, Math.fma(power, -LN2_HIGH, argument));
      double series = 0;
      for (double coefficient : EXP_COEFFICIENTS) {
        series = Math.fma(series, reduced, coefficient);
      }
      long scaleBits =
          (Double.doubleToRawLongBits(shiftedPower) + EXP_SCALE_BIAS) << Float64.FRACTION_BITS;
      double decay = series * Double.longBitsToDouble(scaleBits) * EXP_SCALE_CORRECTION;
      margins[index] = (margin >= 0 ? 1 : decay) / (decay + 1);
    }
  }

  @Override
  public void accumulateGradient(
      double[] rows,
      int rowCount,
      int stride,
      double[] residuals,
      double gridScale,
      long[] highDigits,
      long[] lowDigits,
      int length) {
    double highShifter = HIGH_GRID_SHIFTER * gridScale;
    double lowShifter = LOW_GRID_SHIFTER * gridScale;
    for (int column = 0; column < length; column++) {
      long highSum = -rowCount * Double.doubleToRawLongBits(highShifter);
      long lowSum = -rowCount * Double.doubleToRawLongBits(lowShifter);
      for (int row = 0; row < rowCount; row++) {
        double value = rows[row * stride + column];
        double high = Math.fma(value, residuals[row], highShifter);
        double low = Math.fma(value, residuals[row], highShifter - high) + lowShifter;
        highSum += Double.doubleToRawLongBits(high);
        lowSum += Double.doubleToRawLongBits(low);
      }
      highDigits[column] += highSum;
      lowDigits[column] += lowSum;
    }
  }

  @Override
  public void estimateColumnProducts(
      double[][] columns,
      int firstRow,
      int length,
      double[] weights,
      double shifter,
      double[] highs,
      double[] lows) {
    Arrays.fill(highs, 0, length, 0);
    Arrays.fill(lows, 0, length, 0);
    for (int column = 0; column < columns.length; column++) {
      double[] values = columns[column];
      double weight = weights[column];
      for (int row = 0; row < length; row++) {
        double value = values[firstRow + row];
        double negatedPart = shifter - Math.fma(value, weight, shifter);
        highs[row] -= negatedPart;
        lows[row] += Math.fma(value, weight, negatedPart);
      }
    }
  }

  @Override
  public void accumulateColumnGradient(
      double[][] columns,
      int firstRow,
      int length,
      double[] residuals,
      double gridScale,
      long[] highDigits,
      long[] lowDigits,
      int digitOffset) {
    double highShifter = HIGH_GRID_SHIFTER * gridScale;
    double lowShifter = LOW_GRID_SHIFTER * gridScale;
    for (int column = 0; column < columns.length; column++) {
      double[] values = columns[column];
      long highSum = -length * Double.doubleToRawLongBits(highShifter);
      long lowSum = -length * Double.doubleToRawLongBits(lowShifter);
      for (int row = 0; row < length; row++) {
        double value = values[firstRow + row];
        double high = Math.fma(value, residuals[row], highShifter);
        highSum += Double.doubleToRawLongBits(high);
        lowSum +=
            Double.doubleToRawLongBits(
                Math.fma(value, residuals[row], highShifter - high) + lowShifter);
      }
      highDigits[digitOffset + column] += highSum;
      lowDigits[digitOffset + column] += lowSum;
    }
  }

  @Override
  public void findRowMagnitudes(double[][] columns, int firstRow, int length, double[] magnitudes) {
    Arrays.fill(magnitudes, 0, length, 0);
    for (double[] values : columns) {
      for (int row = 0; row < length; row++) {
        magnitudes[row] = Math.max(magnitudes[row], Math.abs(values[firstRow + row]));
      }
    }
  }
}
