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
  /** So few values lose little as text, and do not show that a column holds quantities. */
  private static final int MAX_TEXT_VALUE_COUNT = 20;

  private static final double MIN_NUMBER_SHARE = 0.9;

  /**
   * A number with an optional currency before it and an optional unit after it. A capital directly
   * after an integer, as in 101A, belongs to a code, and so does punctuation, as in 1-Jan.
   */
  private static final Pattern QUANTITY =
      Pattern.compile(
          "[-+(\u2212]?(?<currency>[A-Z]{0,3}\\p{Sc})?\\h?[-+(\u2212]?"
              + "(?:\\d{1,3}(?:[.,'\u2019\\h]\\d{3})+|\\d+)(?:[.,]\\d+)?"
              + "(?:\\h|(?!\\p{Lu})|(?<=[.,]\\d{1,3}))"
              + "(?<unit>[\\p{L}\\p{Sc}%\u2030\u00b0'\"][^\\d\\h)]{0,7})?\\)?");

  private FormattedNumbers() {}

  /**
   * Returns one of the distinct values, if nearly all are numbers with one currency and unit.
   *
   * @param plainNumberCount how many fields of the column the parser reads as numbers
   */
  static Optional<String> findExample(CategoryCounts counts, long plainNumberCount) {
    int valueCount = counts.getCategories().size();
    if (valueCount <= MAX_TEXT_VALUE_COUNT) {
      return Optional.empty();
    }
    // Digits and separators that the parser refuses, such as IP addresses, are codes.
    boolean hasPlainNumbers = 2 * plainNumberCount >= valueCount;
    Map<String, List<String>> valuesByAffixes =
        counts.getCategories().stream()
            .map(Category::text)
            .map(QUANTITY::matcher)
            .filter(Matcher::matches)
            .filter(match -> hasPlainNumbers || hasAffix(match))
            .collect(
                Collectors.groupingBy(
                    match -> match.group("currency") + " " + match.group("unit"),
                    Collectors.mapping(Matcher::group, Collectors.toList())));
    return valuesByAffixes.values().stream()
        .filter(values -> values.size() >= MIN_NUMBER_SHARE * valueCount)
        .flatMap(List::stream)
        .min(Comparator.naturalOrder());
  }

  private static boolean hasAffix(Matcher match) {
    return match.group("currency") != null
        || match.group("unit") != null
        || match.group().startsWith("(");
  }
}
