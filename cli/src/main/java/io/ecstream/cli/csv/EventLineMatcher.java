package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import io.ecstream.core.model.LabelValues;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes an event in a line that is not parsed as a row: above the header, or in quotes. */
final class EventLineMatcher {
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final String delimiter;
  private final Pattern delimiterPattern;
  private final int eventIdColumn;
  private final int labelColumn;
  private final @Nullable LabelValues labelValues;
  private final int minFieldCount;
  private final int[] numberColumns;
  private final Predicate<List<String>> hasCategory;

  EventLineMatcher(
      CsvHeader header,
      EventLayout layout,
      int[] numberColumns,
      Predicate<List<String>> hasCategory) {
    this.hasCategory = hasCategory;
    delimiter = String.valueOf(header.delimiter());
    delimiterPattern = Pattern.compile(delimiter, Pattern.LITERAL);
    eventIdColumn = layout.eventId();
    labelColumn = layout.label();
    labelValues = layout.labelValues();
    minFieldCount =
        IntStream.rangeClosed(1, header.names().size())
            .filter(count -> !header.names().get(count - 1).isEmpty())
            .max()
            .orElseThrow();
    this.numberColumns =
        Arrays.stream(numberColumns).filter(column -> column < minFieldCount).toArray();
  }

  /**
   * Returns whether a line above the header is an event. It needs a third value, which excludes a
   * title such as "Year,2024,,".
   */
  boolean matchesSkippedLine(String line) {
    List<String> fields = splitFields(line);
    return hasColumns(fields)
        && (resemblesEvent(fields) || isValidEvent(fields))
        && hasThirdValue(fields);
  }

  /** Returns whether a line of a record with a quoted line break is an event. */
  boolean matchesQuotedLine(String line) {
    List<String> fields = splitFields(line);
    return hasColumns(fields)
        && (isValidEvent(fields) || (resemblesEvent(fields) && hasThirdValue(fields)));
  }

  /** Returns whether there is a field for each named column, and none that its column refuses. */
  boolean hasValidFields(List<String> fields) {
    return hasColumns(fields)
        && (eventIdColumn < 0 || !fields.get(eventIdColumn).isEmpty())
        && Arrays.stream(numberColumns)
            .noneMatch(column -> column != labelColumn && NumberParser.isText(fields.get(column)));
  }

  List<String> splitFields(String line) {
    String unquotedLine =
        QUOTED_TEXT
            .matcher(line)
            .replaceAll(match -> Matcher.quoteReplacement(match.group().replace(delimiter, "")))
            .replace("\"", "");
    return Arrays.stream(delimiterPattern.split(unquotedLine, -1)).map(String::strip).toList();
  }

  /** Returns whether there is a field for each named column, and a valid label. */
  private boolean hasColumns(List<String> fields) {
    return fields.size() >= minFieldCount && (labelColumn < 0 || isLabel(fields.get(labelColumn)));
  }

  /** Returns whether there is an id, a number or a category, and no text in a numeric column. */
  private boolean isValidEvent(List<String> fields) {
    return hasValidFields(fields)
        && (hasCategory.test(fields)
            || Arrays.stream(numberColumns).anyMatch(column -> !fields.get(column).isEmpty()));
  }

  /**
   * Returns whether there is a number and an id with a digit. This also holds while a job is
   * derived, when {@code numberColumns} still includes the text columns.
   */
  private boolean resemblesEvent(List<String> fields) {
    return (eventIdColumn < 0 || DIGIT.matchesAnyOf(fields.get(eventIdColumn)))
        && fields.stream()
            .anyMatch(field -> DIGIT.matchesAnyOf(field) && !NumberParser.isText(field));
  }

  boolean hasThirdValue(List<String> fields) {
    return fields.stream().filter(field -> !field.isEmpty()).count() >= Math.min(3, minFieldCount);
  }

  private boolean isLabel(String field) {
    return !NumberParser.isText(field)
        || (labelValues != null && !Double.isNaN(labelValues.findLabel(field)));
  }
}
