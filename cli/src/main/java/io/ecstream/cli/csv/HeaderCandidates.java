package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists the records that end at each line, under every delimiter. A quote that an earlier line left
 * open may enclose a line break in a name or be part of a title, so both readings are listed.
 */
final class HeaderCandidates {
  record Candidate(char delimiter, int firstLine, String text) {}

  private static final char[] DELIMITERS = {',', ';', '\t', '|'};

  /** Follows a record; a field that ends with it has an open quote. */
  private static final String SENTINEL_LINE = "\n\0";

  private final Map<Character, Candidate> openRecords = new HashMap<>();
  private int lineCount;

  List<Candidate> addLine(String line) {
    lineCount++;
    // The decoder removes one byte-order mark, and a second tool may have added another.
    String text = CharMatcher.is('\ufeff').trimLeadingFrom(line);
    List<Candidate> completeRecords = new ArrayList<>();
    for (char delimiter : DELIMITERS) {
      Candidate openRecord = openRecords.remove(delimiter);
      if (openRecord != null && openRecord.text().length() < BoundedLineReader.MAX_LINE_CHARS) {
        addRecord(
            new Candidate(delimiter, openRecord.firstLine(), openRecord.text() + "\n" + text),
            completeRecords);
      }
      if (!text.isBlank()) {
        addRecord(new Candidate(delimiter, lineCount, text), completeRecords);
      }
    }
    return completeRecords;
  }

  private void addRecord(Candidate candidate, List<Candidate> completeRecords) {
    List<String> fields =
        CsvHeader.parseFields(candidate.delimiter(), candidate.text() + SENTINEL_LINE);
    if (!fields.isEmpty() && fields.getLast().endsWith(SENTINEL_LINE)) {
      openRecords.putIfAbsent(candidate.delimiter(), candidate);
    } else {
      completeRecords.add(candidate);
    }
  }
}
