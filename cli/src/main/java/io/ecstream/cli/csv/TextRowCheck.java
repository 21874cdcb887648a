package io.ecstream.cli.csv;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows above the header or within quotes that have no number or category, by which {@link
 * EventLineMatcher} would recognize them. A text column accepts a title or a line of prose too, so
 * such a line is compared with the lines around it.
 */
final class TextRowCheck {
  /** The most lines with three values above the header that can be titles. */
  private static final int MAX_TITLE_LINE_COUNT = 3;

  private final CsvHeader header;
  private final EventLineMatcher matcher;
  private final int[] textColumns;
  private final List<String> skippedLines;
  private final Pattern unspacedDelimiter;

  TextRowCheck(
      CsvHeader header, EventLineMatcher matcher, int[] textColumns, List<String> skippedLines) {
    this.header = header;
    this.matcher = matcher;
    this.textColumns = textColumns;
    this.skippedLines = skippedLines;
    unspacedDelimiter = Pattern.compile("[%s][^ \r\n]".formatted(header.delimiter()));
  }

  /**
   * Fails if a line above the header has a value wherever {@code firstRow} does, or if too many
   * lines are valid rows to be titles.
   *
   * @param firstRow the first nonempty record below the header, or null if there is none
   * @param hasSpacedRows whether a space follows a delimiter in that record or in the header
   */
  void checkSkippedLines(@Nullable String firstRow, boolean hasSpacedRows) {
    Predicate<String> isRow =
        line -> hasText(line) && isValidRow(line, /* allowsSurplusFields= */ false);
    Predicate<String> isWideRow =
        isRow.and(line -> firstRow == null || matcher.hasThirdValue(matcher.splitFields(line)));
    if (skippedLines.stream().filter(isWideRow).count() > MAX_TITLE_LINE_COUNT) {
      header.checkSkippedLines(skippedLines, isWideRow);
    }
    List<String> rowFields = firstRow == null ? header.names() : matcher.splitFields(firstRow);
    header.checkSkippedLines(
        skippedLines,
        isRow
            .and(line -> hasSpacedRows || !isProse(line))
            .and(line -> hasValuesOf(matcher.splitFields(line), rowFields)));
  }

  /**
   * Returns whether most lines of {@code record}, which has a quoted line break, are valid rows. If
   * those are only two, both need a value in a text column.
   *
   * @param hasSpacedRows whether a space follows a delimiter in an earlier row or in the header
   */
  boolean enclosesRows(String record, boolean hasSpacedRows) {
    if (textColumns.length == 0) {
      return false;
    }
    List<String> lines = record.lines().filter(line -> !line.isBlank()).toList();
    // The first line can have a quoted delimiter, since it may only lack its closing quote.
    List<String> rows =
        IntStream.range(0, lines.size())
            .filter(index -> isValidRow(lines.get(index), /* allowsSurplusFields= */ index == 0))
            .mapToObj(lines::get)
            .toList();
    return rows.size() > Math.max(1, lines.size() / 2)
        && (rows.size() > 2 || rows.stream().allMatch(this::hasText))
        && (hasSpacedRows || !isProse(joinMultilineFields(record)));
  }

  private boolean isValidRow(String line, boolean allowsSurplusFields) {
    List<String> fields = matcher.splitFields(line);
    return (allowsSurplusFields || fields.size() <= header.names().size())
        && matcher.hasValidFields(fields);
  }

  private boolean hasText(String line) {
    List<String> fields = matcher.splitFields(line);
    return Arrays.stream(textColumns).anyMatch(column -> hasValue(fields, column));
  }

  /** Returns whether {@code text} has delimiters, and a space or a line break follows each. */
  private boolean isProse(String text) {
    return text.indexOf(header.delimiter()) >= 0 && !unspacedDelimiter.matcher(text).find();
  }

  private String joinMultilineFields(String record) {
    return CsvHeader.parseFields(header.delimiter(), record).stream()
        .filter(field -> field.contains("\n") || field.contains("\r"))
        .collect(Collectors.joining());
  }

  private static boolean hasValuesOf(List<String> fields, List<String> rowFields) {
    return IntStream.range(0, rowFields.size())
        .allMatch(column -> hasValue(fields, column) || !hasValue(rowFields, column));
  }

  private static boolean hasValue(List<String> fields, int column) {
    return column < fields.size() && !fields.get(column).isEmpty();
  }
}
