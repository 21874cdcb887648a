package io.ecstream.cli.job;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.HashSettings.Cross;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides from their values, never from their names, which hashed columns expire and which are
 * crossed. journal/hashed-columns.md has the measurements.
 */
final class HashInference {
  private static final int MAX_CROSSED_VALUE_COUNT = 1000;
  private static final int MIN_CROSS_COUNT = 3;
  private static final int MAX_CROSS_COUNT = 16;

  /** In a short file, the noise of further crosses costs more than they find. */
  private static final int ROWS_PER_CROSS = 4000;

  /** The possible pairs of all crosses, of which most are usually rare or absent. */
  private static final int MAX_PAIR_COUNT = 1 << 16;

  /** A column is transient if at most one in this many of its values is in use at any time. */
  private static final int VALUES_PER_CONCURRENT_VALUE = 6;

  private static final int MIN_ROWS_PER_TRANSIENT_VALUE = 20;
  private static final int MIN_KEEP_LATEST = 4;
  private static final int MAX_KEEP_LATEST = 32;

  /** More columns that expire would leave each value too few weights. */
  private static final int MAX_EXPIRING_COLUMN_COUNT = 4;

  /** {@code valueCount} is the number of values that have weights at any one time. */
  private record Column(Feature feature, long valueCount) {}

  private record Pair(Column first, Column second) {
    long countPairs() {
      return first.valueCount * second.valueCount;
    }
  }

  private final List<Column> columns = new ArrayList<>();

  /** Returns whether each value of the column occurs in a short range of rows, as a date does. */
  static boolean isTransient(CategoryCounts counts) {
    long distinctCount = counts.getSample().estimateDistinctCount();
    long concurrentCount = counts.getSample().estimateConcurrentCount();
    return distinctCount > 0
        && 2 * concurrentCount <= MAX_KEEP_LATEST
        && VALUES_PER_CONCURRENT_VALUE * concurrentCount <= distinctCount
        && MIN_ROWS_PER_TRANSIENT_VALUE * distinctCount <= counts.getPresentCount();
  }

  /** Returns whether enough values recur for their weights to be of use. */
  static boolean hasRecurringValues(CategoryCounts counts, long rowCount) {
    int minRowCount = CategorySelection.computeMinRowCount(rowCount);
    return 2 * counts.getSample().estimateDistinctCount() < counts.getPresentCount()
        || counts.getCategories().stream().anyMatch(value -> value.count() >= minRowCount);
  }

  boolean hasCapacity() {
    return columns.size() < HashSettings.MAX_TERMS - MAX_CROSS_COUNT;
  }

  /**
   * Returns the feature of a hashed column.
   *
   * @param isInTimeOrder without this, the file may be sorted by values that do recur
   */
  Feature addColumn(String name, CategoryCounts counts, boolean isInTimeOrder) {
    int keepLatest = 0;
    if (isInTimeOrder
        && isTransient(counts)
        && columns.stream().filter(column -> column.feature.keepLatest() > 0).count()
            < MAX_EXPIRING_COLUMN_COUNT) {
      keepLatest =
          (int) Math.max(MIN_KEEP_LATEST, 2 * counts.getSample().estimateConcurrentCount());
    }
    Feature feature = Feature.createHashed(name, keepLatest);
    columns.add(
        new Column(
            feature, keepLatest > 0 ? keepLatest : counts.getSample().estimateDistinctCount()));
    return feature;
  }

  /** Returns the crosses of the added columns that have the fewest pairs of values. */
  List<Cross> selectCrosses(long rowCount) {
    List<Column> candidates =
        columns.stream()
            .filter(column -> column.valueCount > 1 && column.valueCount <= MAX_CROSSED_VALUE_COUNT)
            .toList();
    List<Pair> pairs = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      for (Column second : candidates.subList(index + 1, candidates.size())) {
        pairs.add(new Pair(candidates.get(index), second));
      }
    }
    pairs.sort(Comparator.comparingLong(Pair::countPairs));
    List<Cross> crosses = new ArrayList<>();
    int maxCrossCount = Math.clamp(rowCount / ROWS_PER_CROSS, MIN_CROSS_COUNT, MAX_CROSS_COUNT);
    long pairCount = 0;
    for (Pair pair : pairs) {
      pairCount += pair.countPairs();
      if (crosses.size() == maxCrossCount
          || pairCount > MAX_PAIR_COUNT
          || pair.countPairs() > rowCount) {
        break;
      }
      crosses.add(new Cross(pair.first.feature.name(), pair.second.feature.name()));
    }
    return crosses;
  }
}
