package io.ecstream.config.fields;

import io.ecstream.protocol.v1.JobDescription;
import java.nio.DoubleBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the values of each text column that are present but none of its categories. Not
 * thread-safe.
 */
public final class UnknownCategoryCounts {
  /** {@code ratio} of the {@code valueCount} present values of {@code column} were unknown. */
  public record Share(String column, double valueCount, double ratio) {}

  private final int featureCount;
  private final List<FeatureColumn> columns;
  private final double[] presentCounts;
  private final double[] unknownCounts;

  public UnknownCategoryCounts(JobDescription job) {
    featureCount = job.getFeaturesCount();
    columns =
        FeatureColumn.listColumns(job).stream()
            .filter(column -> column.isCategorical() && !column.isHashed())
            .toList();
    presentCounts = new double[columns.size()];
    unknownCounts = new double[columns.size()];
  }

  /** Adds the remaining row-major rows of the job's features, without consuming them. */
  public void addRows(DoubleBuffer rows) {
    for (int index = 0; index < columns.size(); index++) {
      for (int start = rows.position(); start < rows.limit(); start += featureCount) {
        double value = columns.get(index).findHighestIndicator(rows, start);
        presentCounts[index] += Double.isNaN(value) ? 0 : 1;
        unknownCounts[index] += value == 0 ? 1 : 0;
      }
    }
  }

  /** Multiplies the counts by {@code factor}, which is from 0 to 1. */
  public void decayCounts(double factor) {
    for (int index = 0; index < columns.size(); index++) {
      presentCounts[index] *= factor;
      unknownCounts[index] *= factor;
    }
  }

  /** Returns the share of each text column. Its ratio is 0 if the column has had no value. */
  public List<Share> listShares() {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                new Share(
                    columns.get(index).getName(),
                    presentCounts[index],
                    unknownCounts[index] / Math.max(1, presentCounts[index])))
        .toList();
  }
}
