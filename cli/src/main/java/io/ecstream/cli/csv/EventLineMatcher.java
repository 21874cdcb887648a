package io.ecstream.cli.csv;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes an event in a line that is not parsed as a row: above the header, or in quotes. */
final class EventLineMatcher {
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern EVENT_ID = Pattern.compile("[+-]?\\d+([.,]00?)?");

  private final String delimiter;
  private final Pattern delimiterPattern;
  private final int eventIdColumn;
  private final int labelColumn;
  private final int minFieldCount;

  EventLineMatcher(CsvHeader header) {
    delimiter = String.valueOf(header.delimiter());
    delimiterPattern = Pattern.compile(delimiter, Pattern.LITERAL);
    eventIdColumn = header.findColumn(EventCsvReader.EVENT_ID);
    labelColumn = header.findColumn(EventCsvReader.LABEL);
    minFieldCount =
        IntStream.rangeClosed(1, header.names().size())
            .filter(count -> !header.names().get(count - 1).isEmpty())
            .max()
            .orElseThrow();
  }

  /**
   * Returns whether {@code line} has a field for each named column, an integer event id, a label
   * that is no text, and a third value. The last condition excludes a title such as "Year,2024,,".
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
        && EVENT_ID.matcher(fields.get(eventIdColumn)).matches()
        && !NumberParser.isText(fields.get(labelColumn))
        && fields.stream().filter(field -> !field.isEmpty()).count() > 2;
  }
}
