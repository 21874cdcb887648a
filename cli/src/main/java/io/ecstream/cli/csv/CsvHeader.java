package io.ecstream.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.ecstream.cli.csv.HeaderCandidates.Candidate;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.InputColumns;
import io.ecstream.protocol.InvalidEventException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The header row, which also determines the delimiter.
 *
 * @param line the last line of the header
 * @param isPadded whether spaces surround the delimiters; if so, they are not part of any field
 */
public record CsvHeader(
    String inputName, long line, char delimiter, boolean isPadded, List<String> names) {
  private static final int MAX_HEADER_LINE = 100;

  /**
   * numpy.savetxt writes this before the first name. Before other names, it can mean "number of".
   */
  private static final Pattern COMMENT_PREFIX =
      Pattern.compile(
          "(?i)^#\\h*+(?=(stream|event[ _-]id|label|sample[ _-]weight|served[ _-]prediction)$)");

  /**
   * Reads up to and including the first line that has all the names that {@code listRequiredNames}
   * returns for it and is no row of data, and adds the lines above it to {@code skippedLines}.
   */
  static CsvHeader readHeader(
      TextInput input,
      Function<CsvHeader, List<String>> listRequiredNames,
      List<String> skippedLines)
      throws IOException {
    CsvHeader closest = null;
    int mostMatches = 0;
    HeaderCandidates candidates = new HeaderCandidates();
    String text;
    for (int line = 1;
        line <= MAX_HEADER_LINE && (text = input.reader().readLine()) != null;
        line++) {
      for (Candidate candidate : candidates.addLine(text)) {
        CsvHeader header = parseHeader(input.name(), line, candidate.delimiter(), candidate.text());
        List<String> earlierLines = skippedLines.subList(0, candidate.firstLine() - 1);
        List<String> requiredNames = listRequiredNames.apply(header);
        int matchCount = requiredNames.size() - header.findMissingNames(requiredNames).size();
        if (matchCount > 0 && header.continuesTable(earlierLines, requiredNames)) {
          continue;
        }
        if (matchCount == requiredNames.size()) {
          skippedLines.subList(earlierLines.size(), skippedLines.size()).clear();
          return header;
        }
        if (matchCount > mostMatches
            || (mostMatches == 0
                && header.countTextNames() > (closest == null ? 1 : closest.countTextNames()))) {
          closest = header;
          mostMatches = matchCount;
        }
      }
      skippedLines.add(text);
    }
    if (closest != null) {
      throw closest.createMissingException(listRequiredNames.apply(closest));
    }
    throw new CsvException(
        "%s: found no header within the first %d lines; add a first line that names the columns"
            .formatted(input.name(), MAX_HEADER_LINE));
  }

  private boolean continuesTable(List<String> earlierLines, List<String> requiredNames) {
    return earlierLines.stream()
        .map(text -> parseHeader(inputName, 0, delimiter, text).names())
        .anyMatch(earlierNames -> HeaderCheck.continuesTable(earlierNames, names, requiredNames));
  }

  /** Fails if the label column's name is a number or a boolean, in a line that has numbers. */
  public void checkLabelName(int labelColumn) {
    checkLine(labelColumn, !HeaderCheck.isName(names.get(labelColumn)));
  }

  /** Fails if the label column's name is also its {@code value}, in a line that has numbers. */
  public void checkLabelValue(int labelColumn, String value) {
    checkLine(labelColumn, value.equalsIgnoreCase(names.get(labelColumn)));
  }

  private void checkLine(int labelColumn, boolean hasLabelValue) {
    if (hasLabelValue && HeaderCheck.hasArbitraryNumbers(names)) {
      throw new CsvException(
          inputName,
          line,
          "this is a row of data with the label '%s', not a header; add a first line that names the columns, and pass the label's name to --label-column"
              .formatted(names.get(labelColumn)));
    }
  }

  /** Includes single letters, since {@code y} and {@code t} are booleans as well as usual names. */
  private long countTextNames() {
    return names.stream()
        .filter(name -> NumberParser.isText(name) || name.matches("[A-Za-z]"))
        .count();
  }

  void checkSkippedLines(List<String> skippedLines, Predicate<String> isEvent) {
    List<Integer> eventLines =
        IntStream.rangeClosed(1, skippedLines.size())
            .filter(number -> isEvent.test(skippedLines.get(number - 1)))
            .boxed()
            .toList();
    if (!eventLines.isEmpty()) {
      String finding =
          eventLines.size() == 1
              ? "line %d looks like an event".formatted(eventLines.getFirst())
              : "lines %d to %d look like events"
                  .formatted(eventLines.getFirst(), eventLines.getLast());
      throw new CsvException(
          "%s: %s, but lines above the header on line %d would be skipped; remove a title or a summary, or move the header above the events"
              .formatted(inputName, finding, line));
    }
  }

  private static CsvHeader parseHeader(String inputName, int line, char delimiter, String text) {
    List<String> names = parseFields(delimiter, text);
    // A stray space beside one name does not make the spaces in the stream names padding.
    boolean hasPaddedNames =
        hasPadding(delimiter, text)
            && text.split("[%1$s] | [%1$s]".formatted(delimiter), -1).length >= names.size();
    return new CsvHeader(
        inputName,
        line,
        delimiter,
        hasPaddedNames,
        names.stream().map(CsvHeader::trimName).toList());
  }

  /** Returns the fields of the first record of {@code text}; none if it is malformed. */
  static List<String> parseFields(char delimiter, String text) {
    try {
      return configureParser(delimiter, hasPadding(delimiter, text))
          .ofSingleCsvRecord(createRecordHandler(text.length()), text)
          .getFields();
    } catch (CsvParseException _) {
      return List.of(); // A title, or quoted names with another delimiter.
    }
  }

  /** The default limit of 16,384 fields is below the column count of the widest job. */
  static CsvRecordHandler createRecordHandler(int charCount) {
    return CsvRecordHandler.of(limits -> limits.maxFields(charCount + 1));
  }

  private static boolean hasPadding(char delimiter, String text) {
    return delimiter != '\t' && (text.contains(delimiter + " ") || text.contains(" " + delimiter));
  }

  private static String trimName(String field) {
    String name = field.strip();
    return name.startsWith("#") ? COMMENT_PREFIX.matcher(name).replaceFirst("") : name;
  }

  /** Returns whether {@code field} of a later row is the name of {@code column}. */
  boolean repeatsName(int column, String field) {
    String text = field;
    if (field.startsWith("\ufeff")) {
      // After a byte-order mark, the parser takes quotes as part of the field.
      text = String.join("", parseFields(delimiter, field.substring(1) + delimiter));
    }
    return trimName(text.replace("\r\n", "\n")).equals(names.get(column));
  }

  static CsvReader.CsvReaderBuilder configureParser(char delimiter, boolean isPadded) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .trimWhitespacesAroundQuotes(isPadded)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  CsvException createFieldException(long rowLine, int column, String value, String reason) {
    return new CsvException(
        inputName, rowLine, "column '%s': '%s' %s".formatted(names.get(column), value, reason));
  }

  /**
   * Returns the index of the column {@code name}, or -1. Without an exact match, case is ignored,
   * and a space or a hyphen equals an underscore.
   */
  public int findColumn(String name) {
    List<Integer> columns = findMatches(name);
    if (columns.size() > 1) {
      throw new CsvException(
          inputName,
          line,
          "columns %d and %d are both named '%s'; rename or remove one"
              .formatted(columns.get(0) + 1, columns.get(1) + 1, name));
    }
    return columns.isEmpty() ? -1 : columns.getFirst();
  }

  /**
   * Returns the columns of the stream, the id and the label, by the names that a job gives them.
   */
  InputColumns selectColumns(FieldNames fields) {
    try {
      return fields.selectColumns(names);
    } catch (InvalidEventException e) {
      throw new CsvException(inputName, line, e.getReason());
    }
  }

  /** Returns the index of each of {@code requiredNames}. */
  public int[] getColumns(List<String> requiredNames) {
    if (!findMissingNames(requiredNames).isEmpty()) {
      throw createMissingException(requiredNames);
    }
    return requiredNames.stream().mapToInt(this::findColumn).toArray();
  }

  /** Fails if the name of {@code column} could not be decoded. */
  public void checkEncoding(int column) {
    if (TextInput.hasUndecodableBytes(names.get(column))) {
      throw new CsvException(
          inputName, line, "the name of column %d %s".formatted(column + 1, CsvRow.ENCODING_FAULT));
    }
  }

  private List<Integer> findMatches(String name) {
    List<Integer> exactMatches = filterColumns(name::equals);
    String normalized = FieldNames.normalizeName(name);
    return exactMatches.isEmpty()
        ? filterColumns(candidate -> FieldNames.normalizeName(candidate).equals(normalized))
        : exactMatches;
  }

  private List<Integer> filterColumns(Predicate<String> isMatch) {
    return IntStream.range(0, names.size())
        .filter(column -> isMatch.test(names.get(column)))
        .boxed()
        .toList();
  }

  private List<String> findMissingNames(List<String> requiredNames) {
    Set<String> presentNames =
        names.stream().map(FieldNames::normalizeName).collect(Collectors.toSet());
    return requiredNames.stream()
        .filter(name -> !presentNames.contains(FieldNames.normalizeName(name)))
        .toList();
  }

  private CsvException createMissingException(List<String> requiredNames) {
    IntStream.range(0, names.size()).forEach(this::checkEncoding);
    return new MissingColumnsException(this, findMissingNames(requiredNames));
  }
}
