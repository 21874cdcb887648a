package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createJob;
import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.RowDistribution;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TrainingTest {
  private static final int FEATURE_COUNT = 11;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "SGD, LOGISTIC, 0.01, 0, 0.01",
    "SGD, SQUARED, 0.001, 0, 0.01",
    "ADAGRAD, LOGISTIC, 0.3, 0, 0.01",
    "ADAGRAD, SQUARED, 0.3, 0, 0.01",
    "ADAPTIVE, LOGISTIC, 0.3, 0, 0.01",
    "FTRL, LOGISTIC, 0.3, 5, 2",
    "FTRL, SQUARED, 0.3, 5, 2"
  })
  void followsTheTextbookFormulas(
      OptimizerSettings.Type type, Loss loss, double learningRate, double l1, double l2) {
    Job job = createJob(FEATURE_COUNT, loss, new OptimizerSettings(type, learningRate, l1, l2, 2));
    ReferenceRun run = new ReferenceRun(job);
    TextbookLearner expected = new TextbookLearner(job);
    int updateCount = 0;
    for (int batch = 0; batch < 300; batch++) {
      int rowCount = random.nextInt(1, batch % 2 == 0 ? 3 : 150);
      double[] rows = RowDistribution.NORMAL.drawRows(random, rowCount, FEATURE_COUNT);
      double[] weights = random.doubles(rowCount, 0, 2).toArray();
      double[] labels = new double[rowCount];
      Arrays.setAll(
          labels, row -> random.nextBoolean() ? Double.NaN : drawLabel(rows[row * FEATURE_COUNT]));
      updateCount += Arrays.stream(labels).allMatch(Double::isNaN) ? 0 : 1;

      assertThat(run.processBatch(createView(rows), createView(labels), createView(weights)))
          .containsExactly(expected.processBatch(rows, labels, weights), within(1e-12));
    }
    assertThat(run.getModel().getVersion()).isEqualTo(updateCount);
    assertThat(run.getModel().getCoefficients())
        .containsExactly(expected.coefficients, within(1e-12));
    assertThat(run.getModel().getCoefficients()[0]).isGreaterThan(0.2);
  }

  @ParameterizedTest
  @EnumSource(OptimizerSettings.Type.class)
  void staysFiniteAtTheLimitsOfEverySetting(OptimizerSettings.Type type) {
    double limit = type == OptimizerSettings.Type.SGD ? 1e300 : 1e100;
    for (Loss loss : Loss.values()) {
      for (double learningRate : new double[] {1e-20, 1e20}) {
        double l2 =
            type == OptimizerSettings.Type.SGD ? Math.min(1e20, 1.99 / 500 / learningRate) : 1e20;
        ReferenceRun run =
            new ReferenceRun(
                createJob(3, loss, new OptimizerSettings(type, learningRate, 0, l2, 1e50)));
        run.importCoefficients(new double[] {limit, -limit, 0, limit});
        for (RowDistribution distribution : RowDistribution.values()) {
          double[] weights = new double[500];
          Arrays.fill(weights, Learner.MAX_SAMPLE_WEIGHT);
          double[] labels =
              loss == Loss.SQUARED ? distribution.drawRows(random, 500, 1) : new double[500];
          double[] predictions =
              run.processBatch(
                  createView(distribution.drawRows(random, 500, 3)),
                  createView(labels),
                  createView(weights));

          assertThat(Arrays.stream(predictions)).noneMatch(value -> value.isNaN());
          assertThat(Arrays.stream(run.getModel().getCoefficients())).allMatch(Double::isFinite);
          assertThat(Arrays.stream(run.getModel().getOptimizerState())).allMatch(Double::isFinite);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(OptimizerSettings.Type.class)
  void continuesWithTheSameBitsAfterSerialization(OptimizerSettings.Type type) {
    Learner learner =
        new Learner(createJob(1, Loss.LOGISTIC, new OptimizerSettings(type, 0.1, 0, 0.01, 100)));
    Gradient gradient =
        learner.computeGradient(new double[2], createView(3), createView(1), createView());
    Model model = learner.applyGradient(learner.createInitialModel(), gradient);
    Model restored = Model.fromBytes(createView(model.toBytes()));

    assertThat(learner.applyGradient(restored, gradient))
        .isEqualTo(learner.applyGradient(model, gradient));
    assertThat(restored).as("an update leaves its input unchanged").isEqualTo(model);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Model.fromBytes(model.toBytes().limit(25)))
        .withMessageContaining("truncated");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Model.fromBytes(model.toBytes().put(0, (byte) 3)))
        .withMessageContaining("format version 3");
  }

  @ParameterizedTest
  @CsvSource({"SGD, 0, 0", "ADAGRAD, 0, 0", "FTRL, 3, 2", "ADAPTIVE, 0, 0"})
  void continuesFromImportedCoefficients(OptimizerSettings.Type type, double l1, double l2) {
    ReferenceRun run =
        new ReferenceRun(
            createJob(2, Loss.LOGISTIC, new OptimizerSettings(type, 0.1, l1, l2, 100)));
    ByteBuffer rows = createView(5, -4);
    run.processBatch(rows, createView(1), createView());
    double[] coefficients = {0.7, 0, -1.2};
    run.importCoefficients(coefficients);
    assertThat(run.getModel().getVersion()).isEqualTo(2);
    assertThat(run.getModel().getCoefficients()).isEqualTo(coefficients);

    run.processBatch(rows, createView(1), createView(0));

    assertThat(run.getModel().getVersion()).isEqualTo(3);
    assertThat(run.getModel().getCoefficients()).containsExactly(coefficients, within(1e-15));
  }

  /** Stored results are recomputed after a restart, so no release or machine may change a bit. */
  @Test
  void reproducesRecordedBits() {
    Random stableRandom = new Random(1);
    ReferenceRun run = new ReferenceRun(createJob(FEATURE_COUNT));
    int hash = 0;
    for (int batch = 0; batch < 100; batch++) {
      double[] rows = new double[100 * FEATURE_COUNT];
      Arrays.setAll(
          rows, index -> Math.scalb(stableRandom.nextDouble() - 0.5, stableRandom.nextInt(9)));
      double[] labels = new double[100];
      Arrays.setAll(labels, index -> stableRandom.nextInt(2));
      hash =
          31 * hash
              + Arrays.hashCode(
                  run.processBatch(createView(rows), createView(labels), createView()));
    }
    assertThat(hash).isEqualTo(3489557);
  }

  private double drawLabel(double signal) {
    return signal + random.nextGaussian() > 0 ? 1 : 0;
  }
}
