package io.ecstream.cli.job;

import io.ecstream.cli.job.LabelInference.ClassWeights;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelScale;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;

/**
 * Derives the initial model and the optimizer. The adaptive one follows a feature that outgrows its
 * scale in later data, where SGD diverges. Its steps shrink too fast to reach a distant intercept,
 * so the model starts as the best constant. journal/default-quality.md and journal/categories.md
 * have the measurements.
 *
 * @param squareSum the sum of the features' mean squares after scaling
 */
record TrainingDefaults(List<Feature> features, double squareSum) {
  // About how far the first update moves a margin, in log odds or in label deviations.
  private static final double FIRST_LOGISTIC_STEP = 0.4;
  private static final double FIRST_SQUARED_STEP = 0.3;

  private static final int RARER_LABEL_COUNT_PER_FACTOR = 5000;
  private static final int MAX_CATEGORY_RATE_FACTOR = 3;

  /**
   * A category is in few rows, so its weight gains from larger steps, if the file has enough labels
   * to outlast their noise. Categories have no scale, so the rate and the other scales are
   * multiplied by one factor, which leaves the effect of a step on those features unchanged.
   */
  Job createLogisticJob(ClassWeights weights) {
    boolean hasCategories = features.stream().anyMatch(feature -> feature.category() != null);
    double rarerWeight = Math.min(weights.negative(), weights.positive());
    double factor =
        hasCategories
            ? Math.min(
                1 + Math.floor(rarerWeight / RARER_LABEL_COUNT_PER_FACTOR),
                MAX_CATEGORY_RATE_FACTOR)
            : 1;
    return createJob(
        features.stream().map(feature -> multiplyScale(feature, factor)).toList(),
        Loss.LOGISTIC,
        StrictMath.log(weights.positive() / weights.negative()),
        FIRST_LOGISTIC_STEP * factor,
        LabelScale.DEFAULT);
  }

  Job createSquaredJob(ColumnStatistics labels) {
    return createJob(
        features,
        Loss.SQUARED,
        labels.mean(),
        FIRST_SQUARED_STEP * (labels.deviation() > 0 ? labels.deviation() : 1),
        LabelScale.selectScale(labels.deviation()));
  }

  private static Feature multiplyScale(Feature feature, double factor) {
    return feature.offset() == 0 && feature.scale() == 1
        ? feature
        : new Feature(
            feature.name(), feature.offset(), Math.min(feature.scale() * factor, Double.MAX_VALUE));
  }

  private Job createJob(
      List<Feature> scaledFeatures,
      Loss loss,
      double intercept,
      double firstStep,
      double labelScale) {
    Job defaults = Job.withDefaults(scaledFeatures);
    // The intercept is the weight of a constant 1.
    double learningRate = firstStep / Math.sqrt(1 + squareSum);
    return new Job(
        scaledFeatures,
        defaults.initialWeights(),
        intercept,
        loss,
        new OptimizerSettings(
            OptimizerSettings.Type.ADAPTIVE,
            BigDecimal.valueOf(learningRate).round(new MathContext(2)).doubleValue(),
            0,
            0,
            defaults.optimizer().gradientClip()),
        defaults.maxBatchEvents(),
        defaults.columns(),
        defaults.hashing(),
        defaults.challengers(),
        labelScale);
  }
}
