package io.ecstream.cli.job;

import io.ecstream.cli.job.CategoryCounts.Category;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Selects the most frequent values of all text columns together, since each one costs as much as a
 * numeric column. journal/categories.md has the measurements.
 */
final class CategorySelection {
  static final int DEFAULT_MAX_CATEGORY_COUNT = 256;

  /** A weight learns nothing from fewer rows. A short file needs a tenth of its rows, and 2. */
  private static final int MIN_ROW_COUNT = 10;

  private record Candidate(int column, Category category) {}

  private CategorySelection() {}

  static int computeMinRowCount(long rowCount) {
    return Math.clamp(rowCount / MIN_ROW_COUNT, 2, MIN_ROW_COUNT);
  }

  /** Returns the categories of each column that has any, in descending order of frequency. */
  static Map<Integer, List<Category>> selectCategories(
      Map<Integer, CategoryCounts> countsByColumn, long rowCount, int maxCategoryCount) {
    int minRowCount = computeMinRowCount(rowCount);
    return countsByColumn.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().getCategories().stream()
                    .filter(category -> category.count() >= minRowCount)
                    .map(category -> new Candidate(entry.getKey(), category)))
        .sorted(
            Comparator.<Candidate>comparingLong(candidate -> -candidate.category().count())
                .thenComparingInt(Candidate::column)
                .thenComparing(candidate -> candidate.category().text()))
        .limit(maxCategoryCount)
        .collect(
            Collectors.groupingBy(
                Candidate::column, Collectors.mapping(Candidate::category, Collectors.toList())));
  }
}
