package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LabelScaleTest {
  private static final Feature X = new Feature("x", 0, 1);
  private static final Feature LANE = Feature.createHashed("lane", 0);
  private static final double[] SCALES = {0x1p-256, 0x1p-32, 0x1p24, 0x1p256};

  @ParameterizedTest
  @EnumSource
  void multipliesEveryPredictionExactly(OptimizerSettings.Type type) {
    double[] expected = trainRun(new ReferenceRun(createJob(type, 1, LANE)), 1);
    for (double scale : SCALES) {
      assertThat(trainRun(new ReferenceRun(createJob(type, scale, LANE)), scale))
          .containsExactly(Arrays.stream(expected).map(value -> value * scale).toArray());
    }
  }

  @Test
  void exportsAndImportsInTheUnitOfTheLabels() {
    for (double scale : SCALES) {
      ReferenceRun run = new ReferenceRun(createJob(OptimizerSettings.Type.ADAPTIVE, scale, LANE));
      trainRun(run, scale);
      Model model = run.getModel();
      double[] weights = model.getHashedWeights().exportWeights(scale);
      assertThat(Arrays.stream(weights).max().orElseThrow() / scale).isBetween(1.0, 4.0);
      assertThat(
              run.getLearner()
                  .importModel(
                      model.getVersion(),
                      model.getCoefficients(),
                      weights,
                      new double[0],
                      model.exportState(scale)))
          .isEqualTo(model);
    }
  }

  @Test
  void aJobUpdateOfTheScaleKeepsOnlyTheDenseWeights() {
    ReferenceRun run = new ReferenceRun(createJob(OptimizerSettings.Type.ADAPTIVE, 1, LANE));
    trainRun(run, 1);
    Model model = run.getModel();
    run.updateJob(createJob(OptimizerSettings.Type.ADAPTIVE, 256, LANE));
    assertThat(run.getModel().withVersion(model.getVersion()))
        .isEqualTo(model.resetHashedWeights());
  }

  @Test
  void aProcessorComputesTheSameGradient() {
    Learner learner =
        new Learner(createJob(OptimizerSettings.Type.ADAPTIVE, 0x1p24, new Feature("y", 0, 1)));
    Learner processor = RowParameters.createLearner(ByteBuffer.wrap(learner.getRowParameters()));
    double[] coefficients = {1, 2, 3};
    assertThat(
            processor.computeGradient(
                coefficients, createView(1, 2), createView(2e7), createView()))
        .isEqualTo(
            learner.computeGradient(coefficients, createView(1, 2), createView(2e7), createView()));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0.008, 1", "255, 1", "256, 256", "7e6, 65536", "0.007, 0x1p-8"})
  void selectsTheDefaultForOrdinaryLabels(double deviation, double expected) {
    assertThat(LabelScale.selectScale(deviation)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000, use a power of two", "0, label_scale is 0.0", "0x1p257, use a number from"})
  void refusesAnotherScale(double scale, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createJob(OptimizerSettings.Type.SGD, scale, LANE))
        .withMessageContaining(message);
  }

  private static Job createJob(OptimizerSettings.Type type, double scale, Feature secondFeature) {
    return new Job(
        List.of(X, secondFeature),
        List.of(0.0, 0.0),
        0,
        Loss.SQUARED,
        new OptimizerSettings(
            type, type == OptimizerSettings.Type.SGD ? 0.05 : 0.3 * scale, 0, 1e-3, 100),
        10,
        InputColumns.DEFAULTS,
        secondFeature.isHashed() ? new HashSettings(List.of(), 8) : HashSettings.DEFAULTS,
        List.of(),
        scale);
  }

  /** Returns the predictions. One label is an outlier that the residual's limit applies to. */
  private static double[] trainRun(ReferenceRun run, double scale) {
    SplittableRandom random = new SplittableRandom(1);
    double[] predictions = new double[500];
    for (int row = 0; row < predictions.length; row++) {
      double x = random.nextGaussian();
      int lane = random.nextInt(4);
      double label = row == predictions.length - 2 ? 1e6 : x + 2 * lane - 3;
      predictions[row] =
          run.processBatch(createView(x, 0x1p40 + lane), createView(label * scale), createView())[
              0];
    }
    return predictions;
  }
}
