package io.ecstream.cli.run;

import com.google.errorprone.annotations.FormatMethod;
import io.ecstream.client.ResultColumns;
import io.ecstream.core.model.Loss;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Compares the predictions of labelled events with those of the best constant. Unweighted. */
final class QualityReport {
  /** The table of figures, and whether the model's error exceeds that of the best constant. */
  record Summary(String text, boolean isWorseThanConstant) {}

  private static final String ROW_FORMAT = "%-10s%12.4f%12.4f%n";

  private final DoubleStream.Builder labelBuilder = DoubleStream.builder();
  private final DoubleStream.Builder predictionBuilder = DoubleStream.builder();
  private long eventCount;

  void addResults(ResultColumns batch) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (!Double.isNaN(batch.getLabel(row))) {
        labelBuilder.add(batch.getLabel(row));
        predictionBuilder.add(batch.getPrediction(row));
      }
    }
    eventCount += batch.getRowCount();
  }

  long getEventCount() {
    return eventCount;
  }

  /** Call this once, after the last result. */
  Summary createSummary(Loss loss) {
    double[] labels = labelBuilder.build().toArray();
    double[] predictions = predictionBuilder.build().toArray();
    String counts = formatText("%,d events, %,d labelled%n", eventCount, labels.length);
    if (labels.length == 0) {
      return new Summary(counts, false);
    }
    double[] constant = new double[labels.length];
    Arrays.fill(constant, Arrays.stream(labels).average().orElseThrow());
    String text =
        counts
            + switch (loss) {
              case LOGISTIC ->
                  formatText("%22s%12s%n", "model", "base rate")
                      + formatText(
                          ROW_FORMAT,
                          "log loss",
                          computeLogLoss(labels, predictions),
                          computeLogLoss(labels, constant))
                      + formatText(ROW_FORMAT, "AUC", computeAuc(labels, predictions), 0.5);
              case SQUARED ->
                  formatText("%22s%12s%n", "model", "label mean")
                      + formatText(
                          ROW_FORMAT,
                          "RMSE",
                          computeRmse(labels, predictions),
                          computeRmse(labels, constant));
            };
    return new Summary(
        text,
        computeMeanError(loss, labels, predictions) > computeMeanError(loss, labels, constant));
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
        .orElseThrow();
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
