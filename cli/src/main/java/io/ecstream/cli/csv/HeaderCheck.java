package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tells a header from a row of data that has a required column name among its values. */
final class HeaderCheck {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final int MIN_NUMBERED_COLUMN_COUNT = 3;

  private HeaderCheck() {}

  /**
   * Returns whether {@code fields} continue a table to which {@code earlierFields} belong: that
   * line is as wide, and has more names, or is as full while {@code fields} hold a number.
   */
  static boolean continuesTable(
      List<String> earlierFields, List<String> fields, List<String> requiredNames) {
    if (earlierFields.size() != fields.size()) {
      return false;
    }
    long nameCount = countFields(fields, field -> isName(field) || requiredNames.contains(field));
    Predicate<String> isPresent = field -> !field.isEmpty();
    return countFields(earlierFields, HeaderCheck::isName) > nameCount
        || (fields.stream().anyMatch(field -> isNumber(field) && !requiredNames.contains(field))
            && countFields(earlierFields, isPresent) >= countFields(fields, isPresent));
  }

  /**
   * Returns whether {@code names} include numbers that do not count up by 1, as years and the
   * default names of pandas do.
   */
  static boolean hasArbitraryNumbers(List<String> names) {
    List<String> numbers = names.stream().filter(HeaderCheck::isNumber).toList();
    List<Long> integers = numbers.stream().map(Longs::tryParse).filter(Objects::nonNull).toList();
    boolean areConsecutive =
        integers.size() >= Math.max(MIN_NUMBERED_COLUMN_COUNT, numbers.size())
            && IntStream.range(0, integers.size())
                .allMatch(index -> integers.get(index) == integers.getFirst() + index);
    return !numbers.isEmpty() && !areConsecutive;
  }

  /** The letters y, n, t and f are booleans, but are also common as names. */
  static boolean isName(String field) {
    return NumberParser.isText(field)
        || (field.length() == 1 && Character.isLetter(field.charAt(0)));
  }

  private static boolean isNumber(String field) {
    return DIGIT.matchesAnyOf(field) && !NumberParser.isText(field);
  }

  private static long countFields(List<String> fields, Predicate<String> condition) {
    return fields.stream().filter(condition).count();
  }
}
