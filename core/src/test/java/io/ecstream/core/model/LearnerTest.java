package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createJob;
import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.ExactOracle;
import io.ecstream.core.RowDistribution;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LearnerTest {
  private static final int FEATURE_COUNT = 13;
  private static final int ROW_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void standardizesOnlyFromPositionToLimit() {
    List<Feature> features =
        List.of(new Feature("a", 815.4, 879), new Feature("b", 0, -3), new Feature("c", 1, 0.1));
    double[] values = random.doubles(3002, -1e3, 1e3).toArray();
    values[5] = Double.NaN;
    double[] expected = values.clone();
    for (int index = 1; index <= 3000; index++) {
      Feature feature = features.get((index - 1) % 3);
      expected[index] = index == 5 ? 0 : (values[index] - feature.offset()) / feature.scale();
    }
    ByteBuffer buffer = LittleEndian.encodeDoubles(values);
    ByteBuffer rows = buffer.duplicate().position(8).limit(8 * 3001);

    new Learner(Job.withDefaults(features)).standardizeRows(rows);

    assertThat(rows.position()).isEqualTo(8);
    assertThat(LittleEndian.decodeDoubles(buffer)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void roundsExactMarginsOnce(RowDistribution distribution) {
    for (int featureCount : new int[] {1, 2, 7, 40, 65, 4096}) {
      Learner learner = new Learner(createJob(featureCount));
      for (int rowCount : new int[] {9 + 2000 / featureCount, 1, 0}) {
        double[] rows = distribution.drawRows(random, rowCount, featureCount);
        double[] coefficients = distribution.drawCoefficients(random, featureCount);
        assertThat(learner.computeMargins(coefficients, createView(rows)))
            .as("%d x %d", rowCount, featureCount)
            .isEqualTo(ExactOracle.computeMargins(rows, coefficients));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void gradientIsIndependentOfThePartitionOfRows(RowDistribution distribution) {
    for (Loss loss : Loss.values()) {
      for (double clip : new double[] {1e-6, 100, 1e50}) {
        Learner learner = createLearner(loss, clip);
        double[] rows = distribution.drawRows(random, ROW_COUNT, FEATURE_COUNT);
        double[] coefficients = distribution.drawCoefficients(random, FEATURE_COUNT);
        double[] labels = drawLabels();
        double[] weights = drawSampleWeights();
        Gradient sum =
            learner.computeGradient(coefficients, createView(), createView(), createView());
        int start = 0;
        while (start < ROW_COUNT) {
          int end = Math.min(ROW_COUNT, start + random.nextInt(1 << random.nextInt(7)));
          Gradient part =
              learner.computeGradient(
                  coefficients,
                  createView(Arrays.copyOfRange(rows, start * FEATURE_COUNT, end * FEATURE_COUNT)),
                  createView(Arrays.copyOfRange(labels, start, end)),
                  createView(Arrays.copyOfRange(weights, start, end)));
          sum = Gradient.fromBytes(createView(part.toBytes())).add(sum);
          start = end;
        }
        assertThat(sum)
            .isEqualTo(
                learner.computeGradient(
                    coefficients, createView(rows), createView(labels), createView(weights)));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void gradientOfPackedColumnsEqualsThatOfRows(RowDistribution distribution) {
    for (Loss loss : Loss.values()) {
      for (double clip : new double[] {1e-6, 100, 1e50}) {
        Learner learner = createLearner(loss, clip);
        int rowCount = random.nextInt(1, 1100);
        ByteBuffer rows = createView(distribution.drawRows(random, rowCount, FEATURE_COUNT));
        double[] coefficients = distribution.drawCoefficients(random, FEATURE_COUNT);
        ByteBuffer labels = createView(repeatValues(drawLabels(), rowCount));
        ByteBuffer weights = createView(repeatValues(drawSampleWeights(), rowCount));
        FloatMatrix matrix = new FloatMatrix(rows, rowCount, FEATURE_COUNT).packColumns();
        assertThat(
                learner.computeGradient(
                    coefficients, learner.standardizeColumns(matrix), labels, weights))
            .isEqualTo(learner.computeGradient(coefficients, rows, labels, weights));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"NORMAL, 100", "NORMAL, 0.5", "OUTLIERS, 100", "OUTLIERS, 1e50", "RANDOM_BITS, 1e50"})
  void gradientMatchesExactSum(RowDistribution distribution, double clip) {
    Learner learner = createLearner(Loss.LOGISTIC, clip);
    double[] rows = distribution.drawRows(random, ROW_COUNT, FEATURE_COUNT);
    double[] coefficients = distribution.drawCoefficients(random, FEATURE_COUNT);
    double[] labels = drawLabels();
    double[] weights = drawSampleWeights();
    double[] predictions =
        LittleEndian.decodeDoubles(
            learner.computePredictions(ExactOracle.computeMargins(rows, coefficients)));
    BigDecimal[] sums = new BigDecimal[FEATURE_COUNT + 1];
    Arrays.fill(sums, BigDecimal.ZERO);
    double tolerance = 0;
    int[] labelledRows =
        IntStream.range(0, ROW_COUNT).filter(row -> !Double.isNaN(labels[row])).toArray();
    for (int row : labelledRows) {
      double[] values = Arrays.copyOfRange(rows, row * FEATURE_COUNT, (row + 1) * FEATURE_COUNT);
      double magnitude = Arrays.stream(values).map(Math::abs).max().orElseThrow();
      double residual =
          (predictions[row] - labels[row]) * weights[row] * Math.min(1, clip / magnitude);
      for (int column = 0; column <= FEATURE_COUNT; column++) {
        double value = column < FEATURE_COUNT ? values[column] : 1;
        sums[column] = sums[column].add(new BigDecimal(residual).multiply(new BigDecimal(value)));
      }
      double maxTerm = Math.abs(residual) * Math.max(magnitude, 1);
      tolerance += maxTerm < 0x1p12 ? 0x1p-86 : maxTerm * 0x1p-50;
    }

    Gradient gradient =
        learner.computeGradient(
            coefficients, createView(rows), createView(labels), createView(weights));

    assertThat(gradient.getLabelledCount()).isEqualTo(labelledRows.length);
    for (int column = 0; column <= FEATURE_COUNT; column++) {
      double expected = sums[column].doubleValue();
      assertThat(gradient.toDoubles()[column])
          .isCloseTo(expected, within(tolerance + Math.ulp(expected)));
    }
  }

  @Test
  void gradientKeepsASmallTermBesideLargeOnesThatCancel() {
    Gradient gradient =
        new Learner(createJob(1))
            .computeGradient(
                new double[2], createView(99, 0x1p-80, 99), createView(0, 0, 1), createView());
    assertThat(gradient.toDoubles()).containsExactly(0x1p-81, 0.5);
  }

  @Test
  void gradientOfTheLargestMicroBatchDoesNotOverflowADigit() {
    double[] ones = new double[Job.MAX_BATCH_EVENTS];
    Arrays.fill(ones, 1);
    double[] weights = new double[ones.length];
    Arrays.fill(weights, 8191);
    Gradient gradient =
        new Learner(createJob(1))
            .computeGradient(
                new double[2], createView(ones), createView(ones), createView(weights));
    assertThat(gradient.toDoubles()).containsOnly(-0.5 * 8191 * ones.length);
    StandardizedColumns columns = LittleEndian.readColumns(createView(ones), 1);
    assertThat(
            new Learner(createJob(1))
                .computeGradient(new double[2], columns, createView(ones), createView(weights)))
        .isEqualTo(gradient);
  }

  @Test
  void squaredLossPredictsTheMarginAndClipsTheResidual() {
    Learner learner = new Learner(createJob(1, Loss.SQUARED, OptimizerSettings.DEFAULTS));
    double[] margins = {-3.5, Double.POSITIVE_INFINITY};
    assertThat(LittleEndian.decodeDoubles(learner.computePredictions(margins))).isEqualTo(margins);
    Gradient gradient =
        learner.computeGradient(
            new double[2], createView(2, 1), createView(1e300, -7), createView());
    assertThat(gradient.toDoubles()).containsExactly(-20_000 + 7, -10_000 + 7);
  }

  @Test
  void givesTheSameGradientOnConcurrentThreads() {
    Learner learner = new Learner(createJob(FEATURE_COUNT));
    ByteBuffer rows = createView(RowDistribution.NORMAL.drawRows(random, ROW_COUNT, FEATURE_COUNT));
    double[] coefficients = RowDistribution.NORMAL.drawCoefficients(random, FEATURE_COUNT);
    ByteBuffer labels = createView(drawLabels());
    assertThat(
            IntStream.range(0, 500)
                .parallel()
                .mapToObj(
                    index -> learner.computeGradient(coefficients, rows, labels, createView()))
                .distinct()
                .count())
        .isEqualTo(1);
  }

  @Test
  void refusesInvalidArguments() {
    Learner learner = new Learner(createJob(1));
    double[] zeros = new double[2];
    assertThatIllegalArgumentException()
        .isThrownBy(() -> learner.validateCoefficients(new double[3]))
        .withMessageContaining("3 coefficients");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> learner.validateCoefficients(new double[] {1e308, 0}))
        .withMessageContaining("'x0'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> learner.validateCoefficients(new double[] {0, Double.NaN}))
        .withMessageContaining("intercept");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> learner.computeGradient(zeros, createView(1), createView(), createView()))
        .withMessageContaining("0 labels");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> learner.computeGradient(zeros, createView(1), createView(1), createView(-1)))
        .withMessageContaining("sample_weight is -1.0");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> learner.computeMargins(zeros, createView(Double.NaN)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Gradient.fromBytes(ByteBuffer.allocate(12)));
  }

  private static Learner createLearner(Loss loss, double clip) {
    return new Learner(
        createJob(
            FEATURE_COUNT, loss, new OptimizerSettings(OptimizerSettings.Type.SGD, 1, 0, 0, clip)));
  }

  private static double[] repeatValues(double[] values, int count) {
    return IntStream.range(0, count).mapToDouble(index -> values[index % values.length]).toArray();
  }

  private double[] drawLabels() {
    return random
        .ints(ROW_COUNT, 0, 5)
        .mapToDouble(draw -> draw == 4 ? Double.NaN : draw % 2)
        .toArray();
  }

  private double[] drawSampleWeights() {
    return random
        .doubles(ROW_COUNT)
        .map(draw -> draw < 0.01 ? Learner.MAX_SAMPLE_WEIGHT : draw)
        .toArray();
  }
}
