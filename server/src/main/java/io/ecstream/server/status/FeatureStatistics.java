package io.ecstream.server.status;

import com.google.common.collect.Comparators;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.UnknownCategoryCounts;
import io.ecstream.config.fields.UnknownCategoryCounts.Share;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.wire.FeatureFigures;
import java.nio.DoubleBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moving averages of the standardized features of one job, over about {@link #WINDOW_ROW_COUNT}
 * sampled rows. Not thread-safe.
 */
final class FeatureStatistics {
  static final int MAX_RANKED_FEATURE_COUNT = 64;
  private static final double WINDOW_ROW_COUNT = 10_000;
  private static final double MIN_ROW_COUNT = 100;

  /** Bounds the effect of one outlier on the drift. */
  static final double MAX_MAGNITUDE = 100;

  /**
   * The figures of the highest-ranked features.
   *
   * @param clippedEventRatio the share of rows with a feature beyond the gradient clip
   * @param unknownShares of the text columns, the shares of values that are no categories
   */
  record Summary(
      List<FeatureFigures> features, double clippedEventRatio, List<Share> unknownShares) {
    static final Summary EMPTY = new Summary(List.of(), Double.NaN, List.of());
  }

  private final Job job;
  private final double[] sums;
  private final double[] presentCounts;
  private final double[] clippedCounts;
  private final @Nullable UnscaledReference[] references;
  private final UnknownCategoryCounts unknownCounts;
  private double rowCount;
  private double clippedRowCount;

  FeatureStatistics(Job job) {
    this.job = job;
    sums = new double[job.getFeatureCount()];
    presentCounts = new double[sums.length];
    clippedCounts = new double[sums.length];
    unknownCounts = new UnknownCategoryCounts(JobDescriptions.describeJob(job));
    references = new UnscaledReference[sums.length];
    for (int column = 0; column < sums.length; column++) {
      Feature feature = job.features().get(column);
      if (feature.offset() == 0 && feature.scale() == 1) {
        references[column] = new UnscaledReference();
      }
    }
  }

  /** Returns the features that are among the {@code count} highest by one of their figures. */
  static List<FeatureFigures> selectHighest(List<FeatureFigures> features, int count) {
    return Stream.<ToDoubleFunction<FeatureFigures>>of(
            feature -> Math.abs(feature.getDrift()),
            FeatureFigures::getClippedRatio,
            FeatureFigures::getMissingRatio)
        .map(Comparator::comparingDouble)
        .flatMap(order -> features.stream().collect(Comparators.greatest(count, order)).stream())
        .distinct()
        .toList();
  }

  /** Adds row-major raw values with the job's columns. NaN is a missing value. */
  void addRows(DoubleBuffer rows) {
    int addedRowCount = rows.remaining() / sums.length;
    decayCounts(Math.exp(-addedRowCount / WINDOW_ROW_COUNT));
    unknownCounts.addRows(rows);
    double gradientClip = job.optimizer().gradientClip();
    for (int row = 0; row < addedRowCount; row++) {
      boolean isRowClipped = false;
      for (int column = 0; column < sums.length; column++) {
        Feature feature = job.features().get(column);
        double value = (rows.get() - feature.offset()) / feature.scale();
        if (feature.isHashed()) {
          // A hash has no magnitude, so it neither drifts nor is clipped.
          presentCounts[column] += Double.isNaN(value) ? 0 : 1;
          continue;
        }
        if (!Double.isNaN(value)) {
          presentCounts[column]++;
          UnscaledReference reference = references[column];
          double distance = reference == null ? value : reference.addValue(value);
          sums[column] += Math.clamp(distance, -MAX_MAGNITUDE, MAX_MAGNITUDE);
        }
        if (Math.abs(value) > gradientClip) {
          clippedCounts[column]++;
          isRowClipped = true;
        }
      }
      rowCount++;
      clippedRowCount += isRowClipped ? 1 : 0;
    }
  }

  Summary createSummary() {
    if (rowCount < MIN_ROW_COUNT) {
      return Summary.EMPTY;
    }
    List<FeatureFigures> features =
        IntStream.range(0, sums.length).mapToObj(this::describeFeature).toList();
    return new Summary(
        selectHighest(features, MAX_RANKED_FEATURE_COUNT),
        clippedRowCount / rowCount,
        unknownCounts.listShares().stream()
            .collect(
                Comparators.greatest(
                    MAX_RANKED_FEATURE_COUNT, Comparator.comparingDouble(Share::ratio))));
  }

  /** A missing value counts as 0 in the drift, as it does in the model. */
  private FeatureFigures describeFeature(int column) {
    return FeatureFigures.newBuilder()
        .setName(job.features().get(column).name())
        .setDrift(sums[column] / rowCount)
        .setClippedRatio(clippedCounts[column] / rowCount)
        .setMissingRatio(1 - presentCounts[column] / rowCount)
        .build();
  }

  private void decayCounts(double factor) {
    rowCount *= factor;
    clippedRowCount *= factor;
    unknownCounts.decayCounts(factor);
    for (int column = 0; column < sums.length; column++) {
      sums[column] *= factor;
      presentCounts[column] *= factor;
      clippedCounts[column] *= factor;
    }
  }
}
