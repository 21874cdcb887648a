package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts CSV text into blocks of whole records, so that several threads can parse it. It tracks
 * quotes only to distinguish the end of a record from a line break within a field.
 */
final class RecordSplitter {
  /**
   * Whole records, which start at {@code firstLine} and hold at most {@code rowCount} rows.
   *
   * @param unterminatedLine the line of the last row if the input ends in it without a line break,
   *     or 0
   * @param emptyRowLines for each row of empty values that counts in {@code rowCount}, the line
   *     before the next nonempty row. That row may be in a later block
   * @param enclosingLines the first line of each row that {@link TextRowCheck#enclosesRows}
   */
  record TextBlock(
      String text,
      long firstLine,
      int rowCount,
      long unterminatedLine,
      List<Long> emptyRowLines,
      Set<Long> enclosingLines) {}

  static final String NUL_FAULT =
      "has a NUL character, as a damaged or partly copied file does; copy the file again or, if the original has NUL characters too, remove them";

  static final String QUOTE_FAULT =
      "a quoted field contains whole rows; remove the stray quote, or enclose the field in quotes and double each quote in it; if it is quoted correctly, remove its line breaks";

  private static final int READ_CHARS = 1 << 16;
  private static final int MAX_RECORD_CHARS = BoundedLineReader.MAX_LINE_CHARS;
  private static final int MAX_BLOCK_CHARS = 16 << 20;

  private final TextInput input;
  private final CsvHeader header;
  private final String headerLetters;
  private final EventLineMatcher eventLineMatcher;
  private final TextRowCheck textRowCheck;
  private final int maxRowCount;
  private final boolean allowsNul;

  /**
   * Matches a row whose values are all empty, or is null if such rows are skipped. Without an id
   * column they are events, except where spreadsheets add them: at the end of the input, or of a
   * part before a repeated header.
   */
  private final @Nullable Pattern emptyRowPattern;

  private final List<Long> emptyRowLines = new ArrayList<>();
  private final Set<Long> enclosingLines = new HashSet<>();

  /** The empty rows since the last nonempty one that are not yet in a block. */
  private long pendingEmptyRowCount;

  /** Whether the record before {@code position} is a nonempty row that is not yet in a block. */
  private boolean hasPendingRow;

  // blockStart <= recordStart <= position <= limit
  private char[] buffer = new char[2 * READ_CHARS];
  private int blockStart;
  private int recordStart;
  private int position;
  private int limit;

  /** Covers the characters of the last read, which end at {@code limit}. */
  private SyntaxSearch search = new SyntaxSearch(buffer, 0, 0);

  private long blockLine;
  private long recordLine;
  private long line;
  private long unterminatedLine;
  private int rowCount;
  private boolean isInQuotes;
  private boolean isQuotedField;
  private boolean hasQuotedLineBreak;
  private boolean enclosesTextRows;
  private boolean hasSpacedRows;
  private boolean areSkippedLinesChecked;
  private boolean hasNul;
  private int carriageReturnEnd = -1;
  private boolean isExhausted;
  private @Nullable CsvException failure;

  RecordSplitter(
      TextInput input,
      CsvHeader header,
      EventLayout layout,
      EventLineMatcher eventLineMatcher,
      TextRowCheck textRowCheck,
      int maxRowCount,
      boolean allowsNul) {
    this.allowsNul = allowsNul;
    this.emptyRowPattern = layout.eventId() < 0 ? compileEmptyRowPattern(header) : null;
    this.input = input;
    this.header = header;
    this.headerLetters =
        CharMatcher.forPredicate(Character::isLetterOrDigit)
            .retainFrom(String.join("", header.names()));
    this.eventLineMatcher = eventLineMatcher;
    this.textRowCheck = textRowCheck;
    this.hasSpacedRows = header.isPadded();
    this.maxRowCount = maxRowCount;
    this.line = header.line() + 1;
    this.blockLine = line;
    this.recordLine = line;
  }

  private static Pattern compileEmptyRowPattern(CsvHeader header) {
    int delimiterCount = header.names().size() - 1;
    // With one column, only quotes distinguish the row from an empty line.
    String field = delimiterCount == 0 ? " *+\"\" *+" : " *+(?:\"\")?+ *+";
    return Pattern.compile(
        "%1$s(?:[%2$s]%1$s){%3$d}+[\\r\\n]?".formatted(field, header.delimiter(), delimiterCount));
  }

  /**
   * Returns the next {@code maxRowCount} rows, or fewer rather than wait for a pipe; null at the
   * end. A failure is thrown after the rows before it have been returned.
   */
  @Nullable TextBlock readBlock() {
    while (!scanRecords() && !isExhausted) {
      try {
        if (rowCount > 0 && !input.isRegularFile() && !input.reader().ready()) {
          break;
        }
        fillBuffer();
      } catch (IOException e) {
        stopReading("the input is truncated or damaged (%s)".formatted(e));
      }
    }
    if (rowCount == 0 && failure != null) {
      throw failure;
    }
    if (rowCount == 0) {
      return null;
    }
    TextBlock block =
        new TextBlock(
            new String(buffer, blockStart, recordStart - blockStart),
            blockLine,
            rowCount,
            hasPendingRow ? 0 : unterminatedLine,
            List.copyOf(emptyRowLines),
            Set.copyOf(enclosingLines));
    startBlock();
    return block;
  }

  /** Scans the buffered text, and returns whether the block is complete. */
  private boolean scanRecords() {
    while (failure == null
        && rowCount < maxRowCount
        && recordStart - blockStart < MAX_BLOCK_CHARS) {
      if (hasPendingRow) {
        addPendingRow();
        continue;
      }
      position = position == limit ? limit : search.findNextIndex(position);
      if (position == limit) {
        return false;
      }
      char character = buffer[position++];
      if (character == '"') {
        handleQuote();
      } else if (character != '\0') {
        handleLineBreak(character);
      } else if (!allowsNul) {
        handleNul();
      }
    }
    return true;
  }

  /**
   * Consecutive NULs can replace whole rows. {@link EventParser} checks the column of a single one.
   */
  private void handleNul() {
    if (hasNul && buffer[position - 2] == '\0') {
      stopReading("the row " + NUL_FAULT);
    }
    hasNul = true;
  }

  /** A quote opens at the start of a field, or after a closing quote as the second of a pair. */
  private void handleQuote() {
    if (isInQuotes) {
      isInQuotes = false;
      return;
    }
    int previous = position - 2;
    while (header.isPadded() && previous >= recordStart && buffer[previous] == ' ') {
      previous--;
    }
    isInQuotes =
        previous < recordStart
            || buffer[previous] == header.delimiter()
            || (buffer[previous] == '"' && isQuotedField);
    isQuotedField = isInQuotes;
  }

  private void handleLineBreak(char character) {
    if (character == '\r') {
      carriageReturnEnd = position;
    }
    if (character == '\r' || carriageReturnEnd != position - 1) {
      line++;
    }
    if (isInQuotes) {
      hasQuotedLineBreak = true;
    } else {
      endRecord();
    }
  }

  private void endRecord() {
    if (hasQuotedLineBreak && countEventLines() > 1) {
      stopReading(QUOTE_FAULT);
      return;
    }
    enclosesTextRows =
        hasQuotedLineBreak && textRowCheck.enclosesRows(getRecordText(), hasSpacedRows);
    hasQuotedLineBreak = false;
    if (emptyRowPattern != null
        && emptyRowPattern
            .matcher(CharBuffer.wrap(buffer, recordStart, position - recordStart))
            .matches()) {
      pendingEmptyRowCount++;
    } else {
      hasPendingRow = !isRecordBlank();
    }
    if (hasNul && !hasPendingRow) {
      stopReading("the row " + NUL_FAULT);
    } else if (!hasPendingRow) {
      startRecord();
    } else if (hasHeaderLetters() && isRepeatedHeader()) {
      // It must not count as a row, since the blocks determine the micro-batches of a run.
      pendingEmptyRowCount = 0;
      hasPendingRow = false;
      startRecord();
    } else {
      hasSpacedRows = hasSpacedRows || hasSpaceAfterFirstField();
      if (!areSkippedLinesChecked) {
        checkSkippedLines(getRecordText());
      }
    }
    hasNul = false;
  }

  /** Returns whether the record's first field has no quote, and a space follows its delimiter. */
  private boolean hasSpaceAfterFirstField() {
    for (int index = recordStart; index < position - 1 && buffer[index] != '"'; index++) {
      if (buffer[index] == header.delimiter()) {
        return buffer[index + 1] == ' ';
      }
    }
    return false;
  }

  private void checkSkippedLines(@Nullable String firstRow) {
    areSkippedLinesChecked = true;
    try {
      textRowCheck.checkSkippedLines(firstRow, hasSpacedRows);
    } catch (CsvException e) {
      failure = e;
      isExhausted = true;
    }
  }

  /** Returns whether {@link UnparsedRows} skips the record, as by {@link CsvRow#isBlank}. */
  private boolean isRecordBlank() {
    boolean hasQuote = false;
    for (int index = recordStart; index < position; index++) {
      char character = buffer[index];
      if (character == '"') {
        hasQuote = true;
      } else if (character != header.delimiter() && !CsvRow.isSpace(character)) {
        return false;
      }
    }
    try {
      return !hasQuote
          || CsvHeader.configureParser(header.delimiter(), header.isPadded())
              .ofSingleCsvRecord(
                  CsvHeader.createRecordHandler(position - recordStart), getRecordText())
              .getFields()
              .stream()
              .flatMapToInt(String::chars)
              .allMatch(character -> CsvRow.isSpace((char) character));
    } catch (CsvParseException _) {
      return false; // UnparsedRows reports the malformed record with its line.
    }
  }

  /** Returns whether the record has the letters and digits of the header, which is fast to test. */
  private boolean hasHeaderLetters() {
    int matchCount = 0;
    for (int index = recordStart; index < position; index++) {
      if (Character.isLetterOrDigit(buffer[index])
          && (matchCount == headerLetters.length()
              || buffer[index] != headerLetters.charAt(matchCount++))) {
        return false;
      }
    }
    return matchCount == headerLetters.length();
  }

  private boolean isRepeatedHeader() {
    List<String> fields = CsvHeader.parseFields(header.delimiter(), getRecordText());
    return fields.size() == header.names().size()
        && IntStream.range(0, fields.size())
            .allMatch(column -> header.repeatsName(column, fields.get(column)));
  }

  private String getRecordText() {
    return new String(buffer, recordStart, position - recordStart);
  }

  /** Adds one of the empty rows before the pending row, or else that row. */
  private void addPendingRow() {
    rowCount++;
    if (pendingEmptyRowCount > 0) {
      pendingEmptyRowCount--;
      emptyRowLines.add(recordLine - 1);
    } else {
      if (enclosesTextRows) {
        enclosingLines.add(recordLine);
      }
      hasPendingRow = false;
      startRecord();
    }
  }

  private void startRecord() {
    recordStart = position;
    recordLine = line;
    if (rowCount == 0) {
      startBlock();
    }
  }

  private long countEventLines() {
    return getRecordText().lines().filter(eventLineMatcher::matchesQuotedLine).count();
  }

  private void startBlock() {
    blockStart = recordStart;
    blockLine = recordLine;
    rowCount = 0;
    emptyRowLines.clear();
    enclosingLines.clear();
  }

  private void fillBuffer() throws IOException {
    if (position - recordStart > MAX_RECORD_CHARS) {
      stopReading(
          "the row exceeds %d characters; check for an unclosed quote".formatted(MAX_RECORD_CHARS));
      return;
    }
    if (buffer.length - limit < READ_CHARS) {
      compactBuffer();
    }
    int charCount = input.reader().read(buffer, limit, READ_CHARS);
    if (charCount >= 0) {
      search = new SyntaxSearch(buffer, limit, charCount);
      limit += charCount;
    } else if (isInQuotes) {
      stopReading("a quote is not closed before the end of the input");
    } else {
      endRecord();
      if (!areSkippedLinesChecked && failure == null) {
        checkSkippedLines(null);
      }
      unterminatedLine = hasPendingRow ? recordLine : 0;
      isExhausted = true;
    }
  }

  private void compactBuffer() {
    int length = limit - blockStart;
    char[] target = length > buffer.length / 2 ? new char[2 * buffer.length] : buffer;
    System.arraycopy(buffer, blockStart, target, 0, length);
    buffer = target;
    recordStart -= blockStart;
    position -= blockStart;
    limit -= blockStart;
    carriageReturnEnd = Math.max(-1, carriageReturnEnd - blockStart);
    blockStart = 0;
  }

  private void stopReading(String reason) {
    failure = new CsvException(input.name(), recordLine, reason);
    isExhausted = true;
  }
}
