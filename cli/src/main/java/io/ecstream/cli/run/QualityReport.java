package io.ecstream.cli.run;

import com.google.errorprone.annotations.FormatMethod;
import io.ecstream.config.EnumNames;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares the predictions of labelled events with those of the best constant. Unweighted. */
final class QualityReport {
  private record Metric(String name, ToDoubleBiFunction<double[], double[]> function) {}

  /** Four decimal places would show at most one digit of a smaller figure. */
  private static final double MIN_FIXED_POINT_FIGURE = 1e-3;

  private final LabelCollector.Labels labels;
  private final List<JobOutcome> outcomes;
  private final List<String> challengerNames;

  private final List<Metric> metrics;
  private final String constantName;
  private final double[] constantFigures;

  /** The value of each metric for each outcome. The first metric is the error. */
  private final List<double[]> figures;

  /** The last outcomes are those of {@code challengerNames}. */
  QualityReport(
      LabelCollector.Labels labels, List<JobOutcome> outcomes, List<String> challengerNames) {
    this.challengerNames = challengerNames;
    this.labels = labels;
    this.outcomes = outcomes;
    Loss loss = outcomes.getFirst().job().loss();
    metrics =
        loss == Loss.LOGISTIC
            ? List.of(
                new Metric("log loss", QualityReport::computeLogLoss),
                new Metric("AUC", QualityReport::computeAuc))
            : List.of(new Metric("RMSE", QualityReport::computeRmse));
    constantName = loss == Loss.LOGISTIC ? "base rate" : "label mean";
    double[] constant = new double[labels.values().length];
    Arrays.fill(constant, Arrays.stream(labels.values()).average().orElse(0));
    constantFigures = computeFigures(constant);
    figures =
        outcomes.parallelStream()
            .map(outcome -> computeFigures(labels.selectPredictions(outcome.predictions())))
            .toList();
  }

  boolean hasLabels() {
    return labels.values().length > 0;
  }

  /** Returns whether the error of a job is below that of the best constant by {@code minShare}. */
  boolean isBetterThanConstant(double minShare) {
    return findLowestError() < (1 - minShare) * constantFigures[0];
  }

  String formatReport() {
    StringBuilder text =
        new StringBuilder(
            formatText(
                "%,d events, %,d labelled%n",
                outcomes.getFirst().predictions().length, labels.values().length));
    if (labels.countServedPredictions() > 0) {
      text.append(
          formatText(
              "%,d labels are evaluated by their served_prediction%n",
              labels.countServedPredictions()));
    }
    if (labels.repeatedCount() > 0) {
      text.append(
          formatText(
              "%,d labels are evaluated by the prediction for their earlier, unlabelled event%n",
              labels.repeatedCount()));
    }
    if (labels.values().length > 0) {
      text.append(outcomes.size() == 1 ? formatSingleJob() : formatComparison());
    }
    return text.toString();
  }

  private String formatSingleJob() {
    StringBuilder text = new StringBuilder(formatText("%22s%12s%n", "model", constantName));
    for (int index = 0; index < metrics.size(); index++) {
      text.append(
          formatText(
              "%-10s%s%n",
              metrics.get(index).name(),
              formatFigures(new double[] {figures.getFirst()[index], constantFigures[index]})));
    }
    return text.toString();
  }

  private String formatComparison() {
    StringBuilder text = new StringBuilder("optimizer  learning_rate");
    metrics.forEach(metric -> text.append(formatText("%12s", metric.name())));
    for (int index = 0; index < outcomes.size(); index++) {
      OptimizerSettings optimizer = outcomes.get(index).job().optimizer();
      String rate =
          BigDecimal.valueOf(optimizer.learningRate()).stripTrailingZeros().toPlainString();
      int challengerIndex = index - (outcomes.size() - challengerNames.size());
      text.append(formatText("%n%-9s %14s", EnumNames.format(optimizer.type()), rate))
          .append(formatFigures(figures.get(index)))
          .append(challengerIndex < 0 ? "" : "  challenger " + challengerNames.get(challengerIndex))
          .append(figures.get(index)[0] == findLowestError() ? "  best" : "");
    }
    return text + formatText("%n%-24s%s%n", constantName, formatFigures(constantFigures));
  }

  private static String formatFigures(double[] values) {
    return Arrays.stream(values)
        .mapToObj(
            value ->
                formatText(
                    value > 0 && value < MIN_FIXED_POINT_FIGURE ? " %11.3e" : " %11.4f", value))
        .collect(Collectors.joining());
  }

  private double findLowestError() {
    return figures.stream().mapToDouble(values -> values[0]).min().orElseThrow();
  }

  private double[] computeFigures(double[] predictions) {
    return metrics.stream()
        .mapToDouble(metric -> metric.function().applyAsDouble(labels.values(), predictions))
        .toArray();
  }

  static double computeLogLoss(double[] labels, double[] predictions) {
    return computeMeanError(Loss.LOGISTIC, labels, predictions);
  }

  static double computeRmse(double[] labels, double[] predictions) {
    return Math.sqrt(computeMeanError(Loss.SQUARED, labels, predictions));
  }

  private static double computeMeanError(Loss loss, double[] labels, double[] predictions) {
    return IntStream.range(0, labels.length)
        .mapToDouble(row -> loss.computeError(labels[row], predictions[row]))
        .average()
        .orElse(Double.NaN);
  }

  /**
   * Returns the share of correctly ordered pairs, in which a tie counts half; NaN for one class.
   */
  static double computeAuc(double[] labels, double[] predictions) {
    double[] positives = sortPredictions(labels, predictions, 1);
    double[] negatives = sortPredictions(labels, predictions, 0);
    double pairCount = 0;
    int lowerCount = 0;
    int lowerOrEqualCount = 0;
    for (double positive : positives) {
      while (lowerCount < negatives.length && negatives[lowerCount] < positive) {
        lowerCount++;
      }
      while (lowerOrEqualCount < negatives.length && negatives[lowerOrEqualCount] <= positive) {
        lowerOrEqualCount++;
      }
      pairCount += lowerCount / 2.0 + lowerOrEqualCount / 2.0;
    }
    return pairCount / positives.length / negatives.length;
  }

  private static double[] sortPredictions(double[] labels, double[] predictions, int label) {
    return IntStream.range(0, labels.length)
        .filter(row -> labels[row] == label)
        .mapToDouble(row -> predictions[row])
        .sorted()
        .toArray();
  }

  @FormatMethod
  private static String formatText(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
