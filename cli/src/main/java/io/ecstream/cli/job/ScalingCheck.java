package io.ecstream.cli.job;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Warns once about features whose standardized values are mostly far above 1 in the first events.
 * Gradient steps on such a feature overshoot, and the gradient clip then suppresses all others.
 * Outliers alone cause no warning.
 */
public final class ScalingCheck {
  private static final int SAMPLE_EVENT_COUNT = 2000;
  private static final double MAX_TYPICAL_MAGNITUDE = 10;

  private final JobDescription job;
  private final PrintWriter errors;
  private final int[] presentCounts;
  private final int[] largeCounts;
  private final double[] largeLogarithmSums;
  private int eventCount;
  private boolean isFinished;

  public ScalingCheck(JobDescription job, PrintWriter errors) {
    this.job = job;
    this.errors = errors;
    presentCounts = new int[job.getFeaturesCount()];
    largeCounts = new int[job.getFeaturesCount()];
    largeLogarithmSums = new double[job.getFeaturesCount()];
  }

  /** Adds {@code events} to the sample, and finishes the check when the sample is complete. */
  public void addEvents(EventColumns events) {
    if (isFinished) {
      return;
    }
    ByteBuffer values = Columns.viewColumn(events.getFeatures());
    for (int index = 0; values.hasRemaining(); index = (index + 1) % presentCounts.length) {
      JobDescription.Feature feature = job.getFeatures(index);
      double magnitude = Math.abs((values.getDouble() - feature.getOffset()) / feature.getScale());
      if (!Double.isNaN(magnitude)) {
        presentCounts[index]++;
      }
      if (magnitude > MAX_TYPICAL_MAGNITUDE && !feature.getIsHashed()) {
        largeCounts[index]++;
        largeLogarithmSums[index] += Math.log(magnitude);
      }
    }
    eventCount += Columns.countEvents(events);
    if (eventCount >= SAMPLE_EVENT_COUNT) {
      finishCheck();
    }
  }

  /** Prints the warning, if there is one and it has not been printed. */
  public void finishCheck() {
    if (isFinished) {
      return;
    }
    isFinished = true;
    List<String> descriptions = new ArrayList<>();
    for (int index = 0; index < presentCounts.length; index++) {
      if (4L * largeCounts[index] > presentCounts[index]) {
        double geometricMean = Math.exp(largeLogarithmSums[index] / largeCounts[index]);
        descriptions.add(
            String.format(
                Locale.ROOT, "%s (%.3g)", job.getFeatures(index).getName(), geometricMean));
      }
    }
    if (!descriptions.isEmpty()) {
      errors.printf(
          "warning: training is likely to fail, because these features are not scaled: %s.%n"
              + "The figures are typical values of |value - offset| / scale, which should be near 1."
              + " 'ecstream job init FILE' computes offsets and scales.%n",
          String.join(", ", descriptions));
    }
  }
}
