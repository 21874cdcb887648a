package io.ecstream.cli.job;

import io.ecstream.cli.job.CategoryCounts.Category;
import io.ecstream.core.model.LabelValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Names the spellings that a column merges, and the similar ones that it keeps apart. */
final class SpellingNotes {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private SpellingNotes() {}

  /**
   * {@code categories} are those of the column's {@code values} that the job gets, and {@code
   * remedy} says how to merge two.
   */
  static List<String> listNotes(
      String column, List<Category> categories, Collection<Category> values, String remedy) {
    List<String> notes = new ArrayList<>();
    List<String> mergedPairs =
        categories.stream()
            .filter(category -> category.otherText() != null)
            .map(category -> "'%s' and '%s'".formatted(category.text(), category.otherText()))
            .toList();
    if (!mergedPairs.isEmpty()) {
      notes.add(
          "column '%s' merges the spellings %s".formatted(column, formatExamples(mergedPairs)));
    }
    Map<String, List<String>> textsByLooseValue =
        values.stream()
            .map(Category::text)
            .sorted()
            .collect(Collectors.groupingBy(LabelValues::composeValue));
    List<String> similarPairs =
        categories.stream()
            .map(category -> LabelValues.composeValue(category.text()))
            .distinct()
            .map(value -> textsByLooseValue.getOrDefault(value, List.of()))
            .filter(texts -> texts.size() > 1)
            .map(texts -> "'%s' and '%s' apart".formatted(texts.get(0), texts.get(1)))
            .toList();
    if (!similarPairs.isEmpty()) {
      notes.add(
          "column '%s' keeps %s; if they mean the same, %s"
              .formatted(column, formatExamples(similarPairs), remedy));
    }
    return notes;
  }

  private static String formatExamples(List<String> examples) {
    String text = examples.stream().limit(MAX_EXAMPLE_COUNT).collect(Collectors.joining(", "));
    return examples.size() > MAX_EXAMPLE_COUNT
        ? "%s, and %d more pairs".formatted(text, examples.size() - MAX_EXAMPLE_COUNT)
        : text;
  }
}
