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

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernels on the Vector API. No method branches on a value, so no input can deoptimize one into
 * the interpreter, where this code is far slower than {@link ScalarKernels}.
 */
final class VectorKernels implements Kernels {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
  private static final int LANE_COUNT = DOUBLES.length();
  private static final int MIN_LANE_COUNT = 4;

  /** Returns whether vectors have 256 or 512 bits. */
  static boolean isHardwareSupported() {
    return LANE_COUNT >= MIN_LANE_COUNT && ALIGNMENT % LANE_COUNT == 0;
  }

  @Override
  public void standardizeValues(double[] values, double[] offsets, double[] scales, int length) {
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector value =
          DoubleVector.fromArray(DOUBLES, values, index)
              .sub(DoubleVector.fromArray(DOUBLES, offsets, index))
              .div(DoubleVector.fromArray(DOUBLES, scales, index));
      DoubleVector.zero(DOUBLES).blend(value, value.eq(value)).intoArray(values, index);
    }
  }

  @Override
  public double findMaxMagnitude(double[] values, int length) {
    // Magnitudes order like their bits. The reduction is on doubles: that on longs needs AVX-512.
    LongVector maxBits = LongVector.zero(LONGS);
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, index);
      maxBits = maxBits.max(value.reinterpretAsLongs().and(Long.MAX_VALUE));
    }
    return maxBits.reinterpretAsDoubles().reduceLanes(VectorOperators.MAX);
  }

  @Override
  public void measureValues(double[] values, int length, ValueRange.Builder range) {
    LongVector minBitsMinusOne = LongVector.broadcast(LONGS, Float64.INFINITY_BITS - 1);
    for (int index = 0; index < length; index += LANE_COUNT) {
      LongVector bits = DoubleVector.fromArray(DOUBLES, values, index).reinterpretAsLongs();
      minBitsMinusOne = minBitsMinusOne.min(bits.sub(1).and(Long.MAX_VALUE));
    }
    double minMinusOne = minBitsMinusOne.reinterpretAsDoubles().reduceLanes(VectorOperators.MIN);
    range.addBits(
        Double.doubleToRawLongBits(findMaxMagnitude(values, length)) & Long.MAX_VALUE,
        Double.doubleToRawLongBits(minMinusOne));
  }

  @Override
  public long matchValue(double[] values, double value, int start, int length) {
    long mask = 0;
    for (int index = 0; index < length; index += LANE_COUNT) {
      mask |= DoubleVector.fromArray(DOUBLES, values, start + index).eq(value).toLong() << index;
    }
    return mask;
  }

  /** Multiplies float64 values, because AVX2 has no multiplication of longs. */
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
    double evenShifter = 2 * highShifter;
    long highBias =
        2 * Double.doubleToRawLongBits(evenShifter) + Double.doubleToRawLongBits(highShifter);
    long lowBias = Double.doubleToRawLongBits(lowShifter);
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector highSum = DoubleVector.zero(DOUBLES);
      DoubleVector lowSum = DoubleVector.zero(DOUBLES);
      for (int term = 0; term < factors.length; term++) {
        DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[term]);
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, offsets[term] + index);
        DoubleVector high = value.add(highShifter).sub(highShifter);
        highSum = high.fma(factor, highSum);
        lowSum = value.sub(high).fma(factor, lowSum);
      }
      DoubleVector carry = lowSum.add(highShifter).sub(highShifter);
      highSum = highSum.add(carry);
      // The high sum can be twice as large as highShifter allows, so its even part is read apart.
      DoubleVector even = highSum.add(evenShifter);
      DoubleVector odd = highSum.sub(even.sub(evenShifter)).add(highShifter);
      LongVector evenBits = even.reinterpretAsLongs();
      evenBits.add(evenBits).add(odd.reinterpretAsLongs()).sub(highBias).intoArray(highSums, index);
      lowSum.sub(carry).add(lowShifter).reinterpretAsLongs().sub(lowBias).intoArray(lowSums, index);
    }
  }

  @Override
  public void sumMatchingFactors(
      double[] values, double value, int[] offsets, double[] factors, long[] sums, int length) {
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector sum = DoubleVector.broadcast(DOUBLES, INTEGER_SHIFTER);
      for (int term = 0; term < factors.length; term++) {
        DoubleVector row = DoubleVector.fromArray(DOUBLES, values, offsets[term] + index);
        sum = sum.add(DoubleVector.zero(DOUBLES).blend(factors[term], row.eq(value)));
      }
      sum.reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(INTEGER_SHIFTER))
          .intoArray(sums, index);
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
    DoubleVector shifters = DoubleVector.broadcast(DOUBLES, shifter);
    for (int row = 0; row < rowCount; row++) {
      DoubleVector high = DoubleVector.zero(DOUBLES);
      DoubleVector low = DoubleVector.zero(DOUBLES);
      for (int column = 0; column < stride; column += LANE_COUNT) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, rows, row * stride + column);
        DoubleVector weight = DoubleVector.fromArray(DOUBLES, weights, column);
        DoubleVector negatedPart = shifters.sub(value.fma(weight, shifters));
        high = high.sub(negatedPart);
        low = low.add(value.fma(weight, negatedPart));
      }
      // The order of a reduction is unspecified: the first is exact, the second within the bound.
      highs[row] = high.reduceLanes(VectorOperators.ADD);
      lows[row] = low.reduceLanes(VectorOperators.ADD);
    }
  }

  @Override
  public void computeSigmoids(double[] margins, int length) {
    for (int index = 0; index < length; index += LANE_COUNT) {
      DoubleVector margin = DoubleVector.fromArray(DOUBLES, margins, index);
      DoubleVector argument = margin.abs().neg().max(MIN_EXP_ARGUMENT);
      DoubleVector shiftedPower = argument.fma(LOG2_E, INTEGER_SHIFTER);
      DoubleVector power = shiftedPower.sub(INTEGER_SHIFTER);
      DoubleVector reduced = power.fma(DoubleVector.broadcast(DOUBLES, -LN2_HIGH), argument);
      reduced = power.fma(DoubleVector.broadcast(DOUBLES, -LN2_LOW), reduced);
      DoubleVector series = DoubleVector.zero(DOUBLES);
      for (double coefficient : EXP_COEFFICIENTS) {
        series = series.fma(reduced, DoubleVector.broadcast(DOUBLES, coefficient));
      }
      DoubleVector scale =
          shiftedPower
              .reinterpretAsLongs()
              .add(EXP_SCALE_BIAS)
              .lanewise(VectorOperators.LSHL, Float64.FRACTION_BITS)
              .reinterpretAsDoubles();
      DoubleVector decay = series.mul(scale).mul(EXP_SCALE_CORRECTION);
      decay
          .blend(1.0, margin.compare(VectorOperators.GE, 0.0))
          .div(decay.add(1.0))
          .intoArray(margins, index);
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
    DoubleVector highShifters = DoubleVector.broadcast(DOUBLES, highShifter);
    for (int column = 0; column < length; column += LANE_COUNT) {
      LongVector highSum = LongVector.fromArray(LONGS, highDigits, column);
      LongVector lowSum = LongVector.fromArray(LONGS, lowDigits, column);
      for (int row = 0; row < rowCount; row++) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, rows, row * stride + column);
        DoubleVector residual = DoubleVector.broadcast(DOUBLES, residuals[row]);
        DoubleVector high = value.fma(residual, highShifters);
        DoubleVector low = value.fma(residual, highShifters.sub(high)).add(lowShifter);
        highSum = highSum.add(high.reinterpretAsLongs());
        lowSum = lowSum.add(low.reinterpretAsLongs());
      }
      highSum.sub(rowCount * Double.doubleToRawLongBits(highShifter)).intoArray(highDigits, column);
      lowSum.sub(rowCount * Double.doubleToRawLongBits(lowShifter)).intoArray(lowDigits, column);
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
    DoubleVector shifters = DoubleVector.broadcast(DOUBLES, shifter);
    for (int row = 0; row < length; row += LANE_COUNT) {
      DoubleVector high = DoubleVector.zero(DOUBLES);
      DoubleVector low = DoubleVector.zero(DOUBLES);
      for (int column = 0; column < columns.length; column++) {
        DoubleVector weight = DoubleVector.broadcast(DOUBLES, weights[column]);
        DoubleVector value = DoubleVector.fromArray(DOUBLES, columns[column], firstRow + row);
        DoubleVector negatedPart = shifters.sub(value.fma(weight, shifters));
        high = negatedPart.add(high);
        low = value.fma(weight, negatedPart).add(low);
      }
      DoubleVector.zero(DOUBLES).sub(high).intoArray(highs, row);
      DoubleVector.zero(DOUBLES).add(low).intoArray(lows, row);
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
    DoubleVector highShifters = DoubleVector.broadcast(DOUBLES, highShifter);
    for (int column = 0; column < columns.length; column++) {
      double[] values = columns[column];
      LongVector highSum = LongVector.zero(LONGS);
      LongVector lowSum = LongVector.zero(LONGS);
      for (int row = 0; row < length; row += LANE_COUNT) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, firstRow + row);
        DoubleVector residual = DoubleVector.fromArray(DOUBLES, residuals, row);
        DoubleVector high = value.fma(residual, highShifters);
        highSum = highSum.add(high.reinterpretAsLongs());
        lowSum =
            lowSum.add(
                value.fma(residual, highShifters.sub(high)).add(lowShifter).reinterpretAsLongs());
      }
      highDigits[digitOffset + column] +=
          highSum.reduceLanes(VectorOperators.ADD)
              - length * Double.doubleToRawLongBits(highShifter);
      lowDigits[digitOffset + column] +=
          lowSum.reduceLanes(VectorOperators.ADD) - length * Double.doubleToRawLongBits(lowShifter);
    }
  }

  @Override
  public void findRowMagnitudes(double[][] columns, int firstRow, int length, double[] magnitudes) {
    for (int row = 0; row < length; row += LANE_COUNT) {
      LongVector maxBits = LongVector.zero(LONGS);
      for (double[] values : columns) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, firstRow + row);
        maxBits = maxBits.max(value.reinterpretAsLongs().and(Long.MAX_VALUE));
      }
      maxBits.reinterpretAsDoubles().intoArray(magnitudes, row);
    }
  }
}
