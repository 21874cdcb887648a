package io.ecstream.cli.run;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the options of {@code run} that apply only in one process. */
final class EvaluationOptions {
  @Option(
      names = "--optimizer",
      split = ",",
      paramLabel = "sgd|adagrad|ftrl|adaptive",
      description = "One or more optimizers to compare. Default: the job's.")
  private List<OptimizerSettings.Type> optimizerTypes = new ArrayList<>();

  @Option(
      names = "--learning-rate",
      split = ",",
      paramLabel = "RATE",
      description = "One or more learning rates to compare, with each optimizer.")
  private List<Double> learningRates = new ArrayList<>();

  @Option(
      names = "--label-delay",
      paramLabel = "N|DURATION",
      converter = LabelDelay.Converter.class,
      description = "Train on a label only N events later, or a duration such as 3h later.")
  LabelDelay labelDelay = LabelDelay.NONE;

  @Option(
      names = "--time-column",
      paramLabel = "COLUMN",
      description = "Each event's Unix or ISO 8601 time, for a --label-delay that is a duration.")
  @Nullable String timeColumn;

  boolean isDefault() {
    return optimizerTypes.isEmpty()
        && learningRates.isEmpty()
        && labelDelay.equals(LabelDelay.NONE);
  }

  int countJobs() {
    return Math.max(1, optimizerTypes.size()) * Math.max(1, learningRates.size());
  }

  /** Returns {@code job} with each combination of optimizer and learning rate. */
  List<Job> listJobs(Job job) {
    OptimizerSettings base = job.optimizer();
    List<Job> jobs = new ArrayList<>();
    for (OptimizerSettings.Type type :
        optimizerTypes.isEmpty() ? List.of(base.type()) : optimizerTypes) {
      // The rate of SGD has another unit than those of the other optimizers.
      boolean hasSameRateUnit =
          (type == OptimizerSettings.Type.SGD) == (base.type() == OptimizerSettings.Type.SGD);
      double defaultRate = hasSameRateUnit ? base.learningRate() : type.getDefaultLearningRate();
      double l1 = type == OptimizerSettings.Type.FTRL ? base.l1() : 0;
      for (double rate : learningRates.isEmpty() ? List.of(defaultRate) : learningRates) {
        jobs.add(
            job.withOptimizer(
                new OptimizerSettings(type, rate, l1, base.l2(), base.gradientClip())));
      }
    }
    return jobs;
  }
}
