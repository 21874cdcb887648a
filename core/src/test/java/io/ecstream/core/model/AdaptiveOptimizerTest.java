package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createJob;
import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.RowDistribution;
import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveOptimizerTest {
  private static final OptimizerSettings SETTINGS =
      new OptimizerSettings(OptimizerSettings.Type.ADAPTIVE, 0.2, 0, 0, 100);
  private static final int BATCH_ROW_COUNT = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ReferenceRun run = new ReferenceRun(createJob(1, Loss.LOGISTIC, SETTINGS));

  /** The steps of AdaGrad would be 5 times smaller after the longer training. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 30_000})
  void recoversFromAReversedEffectWhateverItsAge(int earlierBatchCount) {
    trainBatches(earlierBatchCount, 1, x -> x);
    trainBatches(100, -1, x -> x);
    assertThat(getWeight()).isLessThan(-0.7);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-4, 1, 1e4})
  void learnsTheSameEffectAtAnyScale(double factor) {
    trainBatches(300, 1, x -> x * factor);
    assertThat(getWeight() * factor).isCloseTo(1, within(0.2));
  }

  @Test
  void followsAChangeOfUnitAndItsReversal() {
    trainBatches(300, 1, x -> x);
    trainBatches(300, 1, x -> x * 50);
    assertThat(getWeight() * 50).isCloseTo(1, within(0.2));
    trainBatches(3000, 1, x -> x);
    assertThat(getWeight()).isCloseTo(1, within(0.2));
  }

  @Test
  void keepsAWeightThroughACorruptValueAndALongTimeNearTheOffset() {
    trainBatches(300, 1, x -> x);
    run.processBatch(createView(1e12), createView(1), createView());
    trainBatches(300, 0, x -> x * 1e-3);
    trainBatches(1, 1, x -> x);
    assertThat(getWeight()).isCloseTo(1, within(0.2));
  }

  @Test
  void keepsAnImportedWeightOfAnUnscaledFeature() {
    run.importCoefficients(new double[] {5e-3, 0});
    trainBatches(3, 5, x -> x * 1000);
    assertThat(getWeight()).isCloseTo(5e-3, within(1.5e-3));
  }

  @Test
  void keepsTheWholeStateWhenTheLearningRateChanges() {
    trainBatches(300, 1, x -> x * 1e-3);
    double[] state = run.getModel().getOptimizerState();
    ReferenceRun earlierRun = run.copyRun();
    Job job = createJob(1, Loss.LOGISTIC, new OptimizerSettings(SETTINGS.type(), 0.21, 0, 0, 100));
    run.updateJob(job);
    earlierRun.updateJob(job, ConversionRule.SQUARED_SUMS);
    assertThat(run.getModel().getOptimizerState()).isEqualTo(state);
    assertThat(earlierRun.getModel().getOptimizerState())
        .containsExactly(state[0], state[1], 0, 0, 0, 0);
  }

  /** The values first have the deviation {@code factor}, and then 100 times as much. */
  @ParameterizedTest
  @CsvSource({
    "1e-3, 0, 2",
    "1e-3, 0, -0.5",
    "1e-3, 1e-3, 1",
    "1e-3, 0, 1e-3",
    "1e-3, 0, 1e-6",
    "1, 0, 1e3",
    "1, 0, 1e-3",
    "1e3, 0, 1e3",
    "1e3, 0, 1e6"
  })
  void keepsTheWeightAndFollowsGrowthAfterAnotherScaling(
      double factor, double offset, double scale) {
    trainBatches(300, 1, x -> x * factor);
    updateScaling(offset, scale);
    trainBatches(3, 1, x -> (x * factor - offset) / scale);
    assertThat(getWeight() * factor / scale).isCloseTo(1, within(0.2));
    trainBatches(300, 1, x -> (100 * x * factor - offset) / scale);
    assertThat(100 * getWeight() * factor / scale).isBetween(0.5, 3.0);
  }

  /** The intercept compensates the offset, so a smaller weight would change every prediction. */
  @Test
  void keepsTheWeightOfASmallFeatureAfterADistantOffset() {
    trainBatches(300, 1, x -> x * 1e-3);
    double weight = getWeight();
    updateScaling(0.5, 1);
    trainBatches(1, 1, x -> x * 1e-3 - 0.5);
    assertThat(getWeight()).isCloseTo(weight, within(1.0));
  }

  private void updateScaling(double offset, double scale) {
    run.updateJob(
        Job.withDefaults(List.of(new Feature("x0", offset, scale))).withOptimizer(SETTINGS));
  }

  @Test
  void givesTheSameGradientForAnyPartitionAndLayout() {
    Learner learner = new Learner(createJob(3, Loss.LOGISTIC, SETTINGS));
    Learner processor = RowParameters.createLearner(ByteBuffer.wrap(learner.getRowParameters()));
    double[] rows = RowDistribution.NORMAL.drawRows(random, 700, 3);
    double[] labels = new double[700];
    Arrays.setAll(labels, row -> row % 3 == 2 ? Double.NaN : row % 3);
    double[] coefficients = {1, 2, 3, 4};
    Gradient sum = null;
    for (int[] range : new int[][] {{0, 90}, {90, 700}}) {
      ByteBuffer part = createView(Arrays.copyOfRange(rows, 3 * range[0], 3 * range[1]));
      Gradient gradient =
          processor.computeGradient(
              coefficients,
              processor.standardizeColumns(new FloatMatrix(part, range[1] - range[0], 3)),
              createView(Arrays.copyOfRange(labels, range[0], range[1])),
              createView());
      gradient = Gradient.fromBytes(gradient.toBytes());
      sum = sum == null ? gradient : sum.add(gradient);
    }
    assertThat(sum)
        .isEqualTo(
            learner.computeGradient(
                coefficients, createView(rows), createView(labels), createView()));
  }

  @Test
  void refusesAnInvalidState() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> run.getLearner().createModel(0, new double[2], new double[] {0, 0, 0, 0, -1, 0}))
        .withMessageContaining("a scale in optimizer_state");
  }

  /** The true margin is {@code effect} times a normal x, and the model sees x converted. */
  private void trainBatches(int batchCount, double effect, DoubleUnaryOperator convertValue) {
    double[] values = new double[BATCH_ROW_COUNT];
    double[] labels = new double[BATCH_ROW_COUNT];
    for (int batch = 0; batch < batchCount; batch++) {
      for (int row = 0; row < BATCH_ROW_COUNT; row++) {
        double x = random.nextGaussian();
        labels[row] = random.nextDouble() < 1 / (1 + Math.exp(-effect * x)) ? 1 : 0;
        values[row] = convertValue.applyAsDouble(x);
      }
      run.processBatch(createView(values), createView(labels), createView());
    }
  }

  private double getWeight() {
    return run.getModel().getCoefficients()[0];
  }
}
