package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import io.ecstream.core.model.LabelValues;
import java.util.Arrays;
import java.util.List;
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

  EventLineMatcher(CsvHeader header, EventLayout layout) {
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
  }

  /**
   * Returns whether {@code line} has a field for each named column, a number, an event id with a
   * digit, a valid label, and a third value. The last condition excludes a title such as
   * "Year,2024,,".
   */
  boolean matchesLine(String line) {
    String unquotedLine =
        QUOTED_TEXT
            .matcher(line)
            .replaceAll(match -> Matcher.quoteReplacement(match.group().replace(delimiter, "")))
            .replace("\"", "");
    List<String> fields =
        Arrays.stream(delimiterPattern.split(unquotedLine, -1)).map(String::strip).toList();
    return fields.size() >= minFieldCount
        && (eventIdColumn < 0 || DIGIT.matchesAnyOf(fields.get(eventIdColumn)))
        && (labelColumn < 0 || isLabel(fields.get(labelColumn)))
        && fields.stream()
            .anyMatch(field -> DIGIT.matchesAnyOf(field) && !NumberParser.isText(field))
        && fields.stream().filter(field -> !field.isEmpty()).count() >= Math.min(3, minFieldCount);
  }

  private boolean isLabel(String field) {
    return !NumberParser.isText(field)
        || (labelValues != null && !Double.isNaN(labelValues.findLabel(field)));
  }
}
