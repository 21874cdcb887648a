package io.ecstream.core.model;

import static io.ecstream.core.Fixtures.createJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class JobTest {
  private static final Feature FEATURE = new Feature("distance", 0, 1);

  @Test
  void refusesInvalidFeatures() {
    assertRefusal("features has 0", () -> createJob(0));
    assertRefusal("features has 16385", () -> createJob(Job.MAX_FEATURES + 1));
    assertRefusal("blank", () -> new Feature(" ", 0, 1));
    assertRefusal("'Label' is reserved", () -> new Feature("Label", 0, 1));
    assertRefusal("offset of 'a'", () -> new Feature("a", Double.NaN, 1));
    assertRefusal("scale of 'a'", () -> new Feature("a", 0, 0));
    assertRefusal("scale of 'a'", () -> new Feature("a", 0, Double.POSITIVE_INFINITY));
    assertRefusal(
        "'Distance' is a duplicate",
        () -> Job.withDefaults(List.of(FEATURE, new Feature("Distance", 0, 1))));
  }

  @Test
  void refusesSettingsUnderWhichWeightsCanOverflow() {
    assertRefusal(
        "optimizer.learning_rate",
        () ->
            createJob(
                1,
                Loss.LOGISTIC,
                new OptimizerSettings(OptimizerSettings.Type.SGD, 1e300, 0, 0, 1)));
    assertRefusal(
        "optimizer.learning_rate",
        () ->
            createJob(
                1, Loss.LOGISTIC, new OptimizerSettings(OptimizerSettings.Type.FTRL, 0, 0, 0, 1)));
    assertRefusal(
        "optimizer.l2", () -> new OptimizerSettings(OptimizerSettings.Type.SGD, 1, 0, -1, 1));
    assertRefusal(
        "optimizer.gradient_clip",
        () ->
            createJob(
                1,
                Loss.LOGISTIC,
                new OptimizerSettings(
                    OptimizerSettings.Type.SGD, 1, 0, 0, Double.POSITIVE_INFINITY)));
    assertRefusal(
        "optimizer.l2 * batch.max_events",
        () ->
            createJob(
                1,
                Loss.LOGISTIC,
                new OptimizerSettings(OptimizerSettings.Type.SGD, 0.1, 0, 0.1, 1)));
    assertRefusal("initial_model.weights[0]", () -> createSingleFeatureJob(List.of(1e308), 0, 1));
    assertRefusal(
        "initial_model.intercept", () -> createSingleFeatureJob(List.of(0.0), Double.NaN, 1));
  }

  @Test
  void refusesInconsistentSettings() {
    assertRefusal(
        "only ftrl", () -> new OptimizerSettings(OptimizerSettings.Type.ADAGRAD, 1, 0.1, 0, 1));
    assertRefusal(
        "initial_model.weights has 2", () -> createSingleFeatureJob(List.of(0.0, 0.0), 0, 1));
    assertRefusal("batch.max_events is 0", () -> createSingleFeatureJob(List.of(0.0), 0, 0));
  }

  @Test
  void limitsMicroBatchesOfWideJobs() {
    assertThat(createJob(40).getBatchEventLimit()).isEqualTo(500);
    assertThat(createJob(Job.MAX_FEATURES).getBatchEventLimit()).isEqualTo(32);
  }

  private static Job createSingleFeatureJob(List<Double> weights, double intercept, int maxEvents) {
    return new Job(
        List.of(FEATURE), weights, intercept, Loss.LOGISTIC, OptimizerSettings.DEFAULTS, maxEvents);
  }

  private static void assertRefusal(String expectedText, ThrowingCallable construction) {
    assertThatIllegalArgumentException()
        .isThrownBy(construction)
        .withMessageContaining(expectedText);
  }
}
