package io.ecstream.core.numeric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.ExactOracle;
import io.ecstream.core.RowDistribution;
import io.ecstream.packing.CodeBlock;
import io.ecstream.packing.PackedReader;
import io.ecstream.packing.PackedWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KernelsTest {
  private static final int ROW_COUNT = 8;
  private static final int STRIDE = 13;
  private static final int LENGTH = ROW_COUNT * STRIDE;
  private static final int ROW_LENGTH = Kernels.alignLength(STRIDE);
  private static final Kernels SCALAR = new ScalarKernels();
  private static final Kernels VECTOR = new VectorKernels();

  /** The iterations are enough for the JIT to compile the kernels during the test. */
  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void vectorKernelsGiveTheScalarBits(RowDistribution distribution) {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 1000; iteration++) {
      double[] rows = distribution.drawRows(random, ROW_COUNT + 1, STRIDE);
      double[] residuals = random.doubles(ROW_COUNT, -1, 1).toArray();
      assertSameBits(kernels -> standardizeValues(kernels, rows));
      assertSameBits(kernels -> kernels.findMaxMagnitude(rows, LENGTH));
      assertSameBits(kernels -> measureValues(kernels, rows));
      assertSameBits(kernels -> encodeColumn(kernels, rows));
      assertSameBits(kernels -> computeSigmoids(kernels, Arrays.copyOf(rows, LENGTH)));
      assertSameBits(kernels -> accumulateGradient(kernels, rows, residuals));
      assertSameBits(kernels -> applyColumnKernels(kernels, rows, residuals));
    }
  }

  @Test
  void writesTheSameSignedBlocksOfEveryWidthAndReadsThemBack() {
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 1; width <= 54; width++) {
      for (int count = 0; count < 20; count++) {
        int shift = random.nextInt(55 - width);
        long[] values = random.longs(count + 8, -1L << (width - 1), 1L << (width - 1)).toArray();
        double[] expected = Arrays.stream(values, 0, count).asDoubleStream().toArray();
        Arrays.setAll(values, index -> values[index] << shift);
        PackedWriter scalarWriter = new PackedWriter(0);
        PackedWriter vectorWriter = new PackedWriter(0);
        scalarWriter.writeSignedBlock(values.clone(), count, shift, width);
        VectorEncoder.writeSignedBlock(values, count, shift, width, vectorWriter);
        assertThat(vectorWriter.toBuffer()).isEqualTo(scalarWriter.toBuffer());
        double[] actual = new double[values.length];
        CodeBlock block = viewPaddedBlock(vectorWriter, count);
        block.readIntegers(actual, count, 1);
        assertThat(Arrays.copyOf(actual, count)).isEqualTo(expected);
        if (count > 0 && width <= 52) {
          assertThat(VectorDecoder.canDecodeIntegers(block, count)).isTrue();
          Arrays.fill(actual, Double.NaN);
          VectorDecoder.decodeIntegers(block, 1, actual, Kernels.alignLength(count));
          assertThat(Arrays.copyOf(actual, count)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void correctedProductsEqualTheQuotientsOfDecimals() {
    SplittableRandom random = new SplittableRandom(1);
    for (double divisor = 1; divisor <= 1e18; divisor *= 10) {
      double[] values = new double[8000];
      double[] expected = new double[values.length];
      long[] integers = new long[values.length];
      for (int index = 0; index < values.length; index++) {
        integers[index] = random.nextLong() >> random.nextInt(13, 64);
        expected[index] = (double) integers[index] / divisor;
      }
      PackedWriter writer = new PackedWriter(0);
      writer.writeSignedBlock(integers, integers.length, 0, 52);
      CodeBlock block = viewPaddedBlock(writer, integers.length);
      VectorDecoder.decodeDecimals(block, 0, 0, 0, divisor, 0, 1, values, values.length);
      assertThat(values).as("divisor %s", divisor).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "OUTLIERS", "WIDE_RANGE", "FULL_SIGNIFICANDS", "CANCELLATION"})
  void estimatesStayWithinTheirErrorBound(RowDistribution distribution) {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      Kernels kernels = iteration % 2 == 0 ? SCALAR : VECTOR;
      double[] rows = distribution.drawRows(random, 2, STRIDE);
      double[] weights =
          Arrays.copyOf(distribution.drawCoefficients(random, STRIDE - 1), ROW_LENGTH);
      BigDecimal exact = BigDecimal.ZERO;
      double magnitude = 0;
      for (int column = 0; column < STRIDE; column++) {
        exact = exact.add(new BigDecimal(rows[column]).multiply(new BigDecimal(weights[column])));
        magnitude += Math.abs(rows[column] * weights[column]);
      }
      double shifter = Math.scalb(1.5, Math.getExponent(magnitude) + 3);
      double[] high = new double[1];
      double[] low = new double[1];
      kernels.estimateDotProducts(rows, 1, STRIDE, weights, shifter, high, low);

      BigDecimal error = exact.subtract(new BigDecimal(high[0])).subtract(new BigDecimal(low[0]));
      assertThat(error.abs().doubleValue())
          .isLessThanOrEqualTo(ROW_LENGTH * ROW_LENGTH * 0x1p-54 * Math.ulp(shifter));
    }
  }

  @Test
  void combinesLimbsExactlyUpToTheLargestSum() {
    SplittableRandom random = new SplittableRandom(1);
    double[] values = new double[1000 + Kernels.ALIGNMENT];
    Arrays.setAll(values, _ -> Math.rint(Math.scalb(random.nextDouble(-1, 1), random.nextInt(91))));
    Arrays.fill(values, 0, 2, Math.nextDown(0x1p90));
    Arrays.fill(values, 2, 4, -Math.nextDown(0x1p90));
    for (Kernels kernels : List.of(SCALAR, VECTOR)) {
      long[] highs = new long[1000];
      long[] lows = new long[1000];
      kernels.combineLimbs(
          values, new int[] {0, 1}, new double[] {100, 27}, 0x1.8p97, 0x1.8p52, highs, lows, 1000);
      for (int index = 0; index < highs.length; index++) {
        BigDecimal expected =
            new BigDecimal(values[index])
                .multiply(BigDecimal.valueOf(100))
                .add(new BigDecimal(values[index + 1]).multiply(BigDecimal.valueOf(27)));
        assertThat(
                BigDecimal.valueOf(highs[index])
                    .multiply(BigDecimal.valueOf(1L << 45))
                    .add(BigDecimal.valueOf(lows[index])))
            .isEqualByComparingTo(expected);
        assertThat(lows[index]).isBetween(-1L << 44, 1L << 44);
      }
    }
  }

  @Test
  void sigmoidIsWithinFourUlps() {
    SplittableRandom random = new SplittableRandom(1);
    double[] margins = new double[8000];
    Arrays.setAll(margins, index -> Math.scalb(random.nextDouble(-760, 760), -random.nextInt(12)));
    double[] probabilities = computeSigmoids(SCALAR, margins.clone());
    for (int index = 0; index < margins.length; index++) {
      double expected = ExactOracle.computeSigmoid(margins[index]);
      assertThat(probabilities[index])
          .as("margin %s", margins[index])
          .isCloseTo(expected, within(4 * Math.ulp(expected)));
    }
  }

  @Test
  void sigmoidSaturatesWithoutClamping() {
    for (Kernels kernels : List.of(SCALAR, VECTOR)) {
      double[] margins = {
        Double.NEGATIVE_INFINITY, -1e6, -745, -0.0, 0, 710, 1e6, Double.POSITIVE_INFINITY
      };
      assertThat(computeSigmoids(kernels, margins))
          .containsExactly(0, 0, Double.MIN_VALUE, 0.5, 0.5, 1, 1, 1);
    }
  }

  private static CodeBlock viewPaddedBlock(PackedWriter writer, int count) {
    byte[] bytes = writer.toBuffer().array();
    return new PackedReader(ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + 128)))
        .viewSignedBlock(count);
  }

  private static ValueRange measureValues(Kernels kernels, double[] rows) {
    ValueRange.Builder range = new ValueRange.Builder();
    kernels.measureValues(rows, LENGTH, range);
    return range.build();
  }

  private static Object[] encodeColumn(Kernels kernels, double[] rows) {
    double[] values = Arrays.copyOf(rows, LENGTH);
    values[1] = 0;
    values[STRIDE + 1] = -0.0;
    long[] sums = new long[ROW_LENGTH];
    kernels.sumMatchingFactors(
        values, 0, new int[] {0, STRIDE}, new double[] {2, -3}, sums, ROW_LENGTH);
    assertThat(sums[1]).isEqualTo(-1);
    long zeroMask = kernels.matchValue(values, 0, 1, Long.SIZE);
    assertThat(zeroMask & (zeroMask >>> STRIDE) & 1).isOne();
    return new Object[] {values, sums, zeroMask};
  }

  private static void assertSameBits(Function<Kernels, Object> operation) {
    assertThat(operation.apply(VECTOR)).isEqualTo(operation.apply(SCALAR));
  }

  private static double[] standardizeValues(Kernels kernels, double[] rows) {
    double[] values = rows.clone();
    values[3] = Double.NaN;
    kernels.standardizeValues(
        values,
        Arrays.copyOfRange(rows, 1, LENGTH + 1),
        Arrays.copyOfRange(rows, 2, LENGTH + 2),
        LENGTH);
    return values;
  }

  private static double[] computeSigmoids(Kernels kernels, double[] margins) {
    kernels.computeSigmoids(margins, margins.length);
    return margins;
  }

  private static Object[] applyColumnKernels(Kernels kernels, double[] rows, double[] residuals) {
    double[][] columns = {rows, Arrays.copyOfRange(rows, STRIDE, LENGTH)};
    double[] magnitudes = new double[ROW_COUNT];
    kernels.findRowMagnitudes(columns, Kernels.ALIGNMENT, ROW_COUNT, magnitudes);
    double scale = 4000 / Math.max(kernels.findMaxMagnitude(magnitudes, ROW_COUNT), 1);
    double[] factors = Arrays.stream(residuals).map(residual -> residual * scale).toArray();
    double[][] sums = new double[2][ROW_COUNT];
    kernels.estimateColumnProducts(
        columns, Kernels.ALIGNMENT, ROW_COUNT, factors, 0x1.8p16, sums[0], sums[1]);
    long[][] digits = new long[2][columns.length + 1];
    kernels.accumulateColumnGradient(
        columns, Kernels.ALIGNMENT, ROW_COUNT, factors, 1, digits[1], digits[0], 1);
    return new Object[] {magnitudes, sums, digits};
  }

  private static long[][] accumulateGradient(Kernels kernels, double[] rows, double[] residuals) {
    double scale = 4000 / Math.max(kernels.findMaxMagnitude(rows, LENGTH + Kernels.ALIGNMENT), 1);
    double[] factors = Arrays.stream(residuals).map(residual -> residual * scale).toArray();
    long[][] digits = new long[2][ROW_LENGTH];
    kernels.accumulateGradient(
        rows, ROW_COUNT, STRIDE, factors, 1, digits[1], digits[0], ROW_LENGTH);
    return digits;
  }
}
