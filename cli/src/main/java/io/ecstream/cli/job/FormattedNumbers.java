package io.ecstream.cli.job;

import io.ecstream.cli.job.CategoryCounts.Category;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Recognizes a column of quantities that a unit, or a marker for missing values, makes text. */
final class FormattedNumbers {
  /** So few recurring values lose little as text, since each gets a weight of its own. */
  private static final int MAX_TEXT_VALUE_COUNT = 20;

  private static final double MIN_NUMBER_SHARE = 0.9;

  /** A number with an optional currency before it and an optional unit after it. */
  private static final Pattern QUANTITY =
      Pattern.compile(
          "[-+(\u2212]?(?<currency>[A-Z]{0,3}\\p{Sc})?\\h?[-+(\u2212]?"
              + "(?:\\d{1,3}(?:[.,'\u2019\\h]\\d{3})+|\\d+)(?:[.,]\\d+)?"
              + "\\h?(?<unit>[^\\d\\h)]{0,8})\\)?");

  private FormattedNumbers() {}

  /** Returns one of the distinct values, if nearly all are numbers with one currency and unit. */
  static Optional<String> findExample(CategoryCounts counts) {
    int valueCount = counts.getCategories().size();
    if (valueCount <= MAX_TEXT_VALUE_COUNT && 2L * valueCount <= counts.getPresentCount()) {
      return Optional.empty();
    }
    Map<String, List<String>> valuesByAffixes =
        counts.getCategories().stream()
            .map(Category::text)
            .map(QUANTITY::matcher)
            .filter(Matcher::matches)
            .collect(
                Collectors.groupingBy(
                    match -> match.group("currency") + " " + match.group("unit"),
                    Collectors.mapping(Matcher::group, Collectors.toList())));
    return valuesByAffixes.values().stream()
        .filter(values -> values.size() >= MIN_NUMBER_SHARE * valueCount)
        .flatMap(List::stream)
        .min(Comparator.naturalOrder());
  }
}
