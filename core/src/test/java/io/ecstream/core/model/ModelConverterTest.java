package io.ecstream.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ModelConverterTest {
  private static final Feature X = new Feature("x", 1, 2);
  private static final Feature Y = new Feature("y", -3, 0.5);

  @ParameterizedTest
  @EnumSource
  void anUnchangedJobChangesOnlyTheVersion(OptimizerSettings.Type type) {
    ReferenceRun run = trainRun(createJob(type, 0.1, X, Y));
    Model before = run.getModel();
    run.updateJob(createJob(type, 0.1, X, Y));
    assertThat(run.getModel()).isEqualTo(before.withVersion(before.getVersion() + 1));
  }

  @ParameterizedTest
  @EnumSource
  void rescalingReorderingAndAppendingKeepThePredictions(OptimizerSettings.Type type) {
    ReferenceRun run = trainRun(createJob(type, 0.1, X, Y));
    double expected = processRow(run, Double.NaN, 1, 2.5, -2);
    run.updateJob(
        createJob(
            type, 0.1, new Feature("Y", 4, -8), new Feature("z", 0, 1), new Feature("x", -7, 0.3)));
    assertThat(processRow(run, Double.NaN, 1, -2, 99, 2.5)).isCloseTo(expected, within(1e-13));
  }

  @Test
  void aRemovedFeatureCountsAsMissing() {
    ReferenceRun run = trainRun(createJob(OptimizerSettings.Type.SGD, 0.1, X, Y));
    double expected = processRow(run, Double.NaN, 1, Double.NaN, -2);
    run.updateJob(createJob(OptimizerSettings.Type.SGD, 0.1, Y));
    assertThat(processRow(run, Double.NaN, 1, -2)).isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void ftrlContinuesFromTheConvertedWeights(OptimizerSettings.Type sourceType) {
    ReferenceRun run = trainRun(createJob(sourceType, 0.1, X, Y));
    run.updateJob(createJob(OptimizerSettings.Type.FTRL, 0.7, new Feature("x", 5, 9), Y));
    double[] expected = run.getModel().getCoefficients();
    processRow(run, 1, 0, 1, 1);
    assertThat(run.getModel().getCoefficients()).containsExactly(expected, within(1e-13));
  }

  @Test
  void sumsOfSquaresFollowTheScaleAndTheOptimizer() {
    ReferenceRun run = trainRun(createJob(OptimizerSettings.Type.FTRL, 0.1, X, Y));
    double[] state = run.getModel().getOptimizerState();
    run.updateJob(
        createJob(
            OptimizerSettings.Type.ADAGRAD, 0.2, new Feature("x", 1, 4), new Feature("z", 0, 1)));
    assertThat(run.getModel().getOptimizerState()).containsExactly(state[3] / 4, 0, state[5]);
  }

  @Test
  void ftrlKeepsTheLinearTermOfAWeightOfZero() {
    Job job = createJob(OptimizerSettings.Type.FTRL, 0.1, X, Y);
    ReferenceRun run =
        new ReferenceRun(
            job.withOptimizer(new OptimizerSettings(OptimizerSettings.Type.FTRL, 0.1, 5, 0, 100)));
    processRow(run, 1, 1, 9, 1);
    assertThat(run.getModel().getOptimizerState()).startsWith(-2, -4);
    run.updateJob(
        job.withOptimizer(new OptimizerSettings(OptimizerSettings.Type.FTRL, 0.2, 3, 0, 100)));
    assertThat(run.getModel().getOptimizerState()).startsWith(-2, -3);
    processRow(run, 1, 0, 1, 1);
    assertThat(run.getModel().getCoefficients()).startsWith(0, 0);
  }

  @Test
  void extremeScalingsLeaveEveryValueFinite() {
    double[] extremes = {Double.MIN_VALUE, 1e-200, 1, -1e200, Double.MAX_VALUE, -Double.MAX_VALUE};
    SplittableRandom random = new SplittableRandom(1);
    ReferenceRun run = trainRun(createJob(OptimizerSettings.Type.SGD, 0.1, X, Y));
    for (int round = 0; round < 2000; round++) {
      Feature x = new Feature("x", extremes[random.nextInt(6)], extremes[random.nextInt(6)]);
      run.updateJob(
          createJob(
              List.of(OptimizerSettings.Type.values()).get(random.nextInt(4)),
              random.nextBoolean() ? 1e-20 : 1e20,
              x,
              Y));
      assertThat(processRow(run, round % 2, 1, x.offset() == 1 ? 1 + x.scale() : x.offset(), 1))
          .isBetween(0.0, 1.0);
      assertThat(Arrays.stream(run.getModel().getCoefficients())).allMatch(Double::isFinite);
      assertThat(Arrays.stream(run.getModel().getOptimizerState())).allMatch(Double::isFinite);
    }
  }

  @Test
  void refusesAnFtrlStateThatWouldUndoAnEditedWeight() {
    ReferenceRun run = trainRun(createJob(OptimizerSettings.Type.FTRL, 0.1, X, Y));
    Model model = run.getModel();
    assertThat(
            run.getLearner()
                .createModel(
                    model.getVersion(), model.getCoefficients(), model.getOptimizerState()))
        .isEqualTo(model);
    assertThatThrownBy(
            () ->
                run.getLearner().createModel(0, new double[] {1, 2, 3}, model.getOptimizerState()))
        .hasMessageContaining("remove the state");
  }

  private static Job createJob(
      OptimizerSettings.Type type, double learningRate, Feature... features) {
    double penalty = type == OptimizerSettings.Type.FTRL ? 0.01 : 0;
    return new Job(
        List.of(features),
        Collections.nCopies(features.length, 0.0),
        0,
        Loss.LOGISTIC,
        new OptimizerSettings(type, learningRate, penalty, penalty, 100),
        10);
  }

  private static ReferenceRun trainRun(Job job) {
    ReferenceRun run = new ReferenceRun(job);
    for (int row = 0; row < 20; row++) {
      processRow(run, row % 2, 1, row % 4, -2 - row % 3);
    }
    assertThat(run.getModel().getCoefficients()).doesNotContain(0);
    return run;
  }

  private static double processRow(
      ReferenceRun run, double label, double sampleWeight, double... values) {
    ByteBuffer row = LittleEndian.encodeDoubles(values);
    run.getLearner().standardizeRows(row);
    return run.processBatch(
            row, LittleEndian.encodeDoubles(label), LittleEndian.encodeDoubles(sampleWeight))[0];
  }
}
