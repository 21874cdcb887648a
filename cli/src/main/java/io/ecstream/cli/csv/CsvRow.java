package io.ecstream.cli.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import io.ecstream.config.fields.FieldValues;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The fields of the current row of a {@link UnparsedRows}. The instance is reused for every row.
 */
public final class CsvRow {
  static final String ENCODING_FAULT =
      "has undecodable bytes; save the file as UTF-8 or pass --encoding, such as --encoding windows-1252";

  /** The result of {@link #hashField} for a blank field. */
  static final int BLANK_HASH = 0;

  private static final int MAX_QUOTED_CHARS = 80;

  /** Digits with a separator. Up to 15 digits, the shortest decimal of their float64 is exact. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile("\\h*+[+-]?(?=\\d++[.,'\u2019\\h]\\d)(?:\\d[.,'\u2019\\h]?){2,15}\\h*");

  private final CsvHeader header;
  private final NumberParser[] numberParsers;

  /** Field i is {@code text[boundaries[i], boundaries[i + 1])}. */
  private char[] text = new char[1024];

  private final int[] boundaries;
  private long line;
  private int fieldCount;
  private boolean hasSurplusValue;

  CsvRow(CsvHeader header, NumberParser[] numberParsers) {
    this.header = header;
    this.numberParsers = numberParsers;
    this.boundaries = new int[header.names().size() + 1];
  }

  static CsvRow createEmptyRow(CsvHeader header, NumberParser[] numberParsers, long line) {
    CsvRow row = new CsvRow(header, numberParsers);
    row.line = line;
    return row;
  }

  /** Returns the line on which the row starts. */
  public long getLine() {
    return line;
  }

  int getColumnCount() {
    return boundaries.length - 1;
  }

  public String getText(int column) {
    return new String(text, boundaries[column], boundaries[column + 1] - boundaries[column]);
  }

  /** Like {@link #getText}, without a copy. The result is valid until the next row. */
  CharSequence viewText(int column) {
    return CharBuffer.wrap(text, boundaries[column], boundaries[column + 1] - boundaries[column]);
  }

  /** Like {@link #getText}, but fails if the field had undecodable bytes. */
  public String getDecodedText(int column) {
    String field = getText(column);
    if (TextInput.hasUndecodableBytes(field)) {
      throw createException(column, ENCODING_FAULT);
    }
    return field;
  }

  /**
   * Returns the field as a category or a label value. A formatted number such as 7,0 or 1 200 is
   * returned in its plain form, unless {@code isKnownValue} holds for its own spelling.
   */
  String getValueText(int column, Predicate<String> isKnownValue) {
    String field = getDecodedText(column);
    if (!hasDigit(column)
        || !FORMATTED_NUMBER.matcher(field).matches()
        || isKnownValue.test(field)) {
      return field;
    }
    try {
      return Double.toString(parseNumber(column));
    } catch (InvalidNumberException e) {
      if (e.isAmbiguous()
          && Arrays.stream(DecimalMark.values())
              .map(mark -> mark.normalizeNumber(field.strip()))
              .anyMatch(number -> number != null && isKnownValue.test(number))) {
        throw createException(column, e);
      }
      return field;
    }
  }

  /**
   * Returns the field as an exact category. A number that can have a decimal comma gets a point,
   * unless {@code isKnownValue} holds for its own spelling.
   */
  String getExactValueText(int column, Predicate<String> isKnownValue) {
    String field = getDecodedText(column);
    return !field.contains(",")
            || numberParsers[column].mark() == DecimalMark.POINT
            || isKnownValue.test(field)
        ? field
        : replaceDecimalComma(field);
  }

  /** Like {@link #getDecodedText}, but a number with the file's decimal comma gets a point. */
  public String getTextWithDecimalPoint(int column) {
    String field = getDecodedText(column);
    return numberParsers[column].mark() == DecimalMark.COMMA ? replaceDecimalComma(field) : field;
  }

  private static String replaceDecimalComma(String field) {
    return field.contains(",") && FORMATTED_NUMBER.matcher(field).matches()
        ? Objects.requireNonNullElse(DecimalMark.COMMA.normalizeNumber(field.strip()), field)
        : field;
  }

  /** Returns the field as a number; NaN if the value is missing. */
  public double getNumber(int column) {
    try {
      return parseNumber(column);
    } catch (InvalidNumberException e) {
      throw createException(column, e);
    }
  }

  /** Like {@link #getNumber}, for a caller that expects some fields to be text. */
  public double parseNumber(int column) throws InvalidNumberException {
    int start = skipLeadingSpace(text, boundaries[column], boundaries[column + 1]);
    int end = skipTrailingSpace(text, start, boundaries[column + 1]);
    return numberParsers[column].parseNumber(text, start, end - start);
  }

  /** Returns whether the field contains a digit, which a boolean or a missing value does not. */
  public boolean hasDigit(int column) {
    for (int index = boundaries[column]; index < boundaries[column + 1]; index++) {
      if (text[index] >= '0' && text[index] <= '9') {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the field may contain a letter, which a plain number does not. */
  boolean mayHaveLetter(int column) {
    for (int index = boundaries[column]; index < boundaries[column + 1]; index++) {
      if (text[index] >= 'A') {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the field has an E or an e after a digit. */
  boolean mayHaveExponent(int column) {
    for (int index = boundaries[column] + 1; index < boundaries[column + 1]; index++) {
      if ((text[index] == 'e' || text[index] == 'E') && Character.isDigit(text[index - 1])) {
        return true;
      }
    }
    return false;
  }

  /** Returns the {@link String#hashCode} of the field without surrounding spaces. */
  int hashField(int column) {
    int start = skipLeadingSpace(text, boundaries[column], boundaries[column + 1]);
    int end = skipTrailingSpace(text, start, boundaries[column + 1]);
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + text[index];
    }
    return hash;
  }

  /**
   * Returns the 64-bit FNV-1a hash of the field's characters without surrounding spaces, or 0 for a
   * blank field. Cursors store it.
   */
  long hashText(int column) {
    int start = skipLeadingSpace(text, boundaries[column], boundaries[column + 1]);
    int end = skipTrailingSpace(text, start, boundaries[column + 1]);
    long hash = 0xcbf29ce484222325L;
    for (int index = start; index < end; index++) {
      hash = (hash ^ text[index]) * 0x100000001b3L;
    }
    return start == end ? 0 : hash;
  }

  /** Returns whether {@code column} reads a number such as 1,250 with {@code symbol} as 1250. */
  boolean isGroupingSymbol(int column, char symbol) {
    NumberParser parser = numberParsers[column];
    DecimalMark mark = parser.mark();
    return parser.allowsGroupedIntegers() && mark != null && mark.groupingSymbol == symbol;
  }

  boolean isFieldBlank(int column) {
    return skipLeadingSpace(text, boundaries[column], boundaries[column + 1])
        == boundaries[column + 1];
  }

  boolean hasPointOrComma(int column) {
    for (int index = boundaries[column]; index < boundaries[column + 1]; index++) {
      if (text[index] == '.' || text[index] == ',') {
        return true;
      }
    }
    return false;
  }

  public boolean startsWithZero(int column) {
    return boundaries[column] < boundaries[column + 1] && text[boundaries[column]] == '0';
  }

  /** Returns the field as an int64. A fraction of one or two zeros, as in 12.0, is accepted. */
  public long getInteger(int column) {
    int start = skipLeadingSpace(text, boundaries[column], boundaries[column + 1]);
    int end = skipTrailingSpace(text, start, boundaries[column + 1]);
    try {
      return Long.parseLong(CharBuffer.wrap(text), start, end, 10);
    } catch (NumberFormatException _) {
      Long value = FieldValues.parseInteger(new String(text, start, end - start));
      if (value == null) {
        throw createException(column, "is not a 64-bit integer in plain digits");
      }
      return value;
    }
  }

  public CsvException createException(int column, InvalidNumberException cause) {
    return createException(column, String.valueOf(cause.getMessage()));
  }

  /** Returns a failure that names the line, the column and the value, then {@code reason}. */
  public CsvException createException(int column, String reason) {
    String value = getText(column);
    String quotedValue =
        value.length() > MAX_QUOTED_CHARS ? value.substring(0, MAX_QUOTED_CHARS) + "..." : value;
    return header.createFieldException(line, column, quotedValue, reason);
  }

  /** Returns whether the row equals the header, as it does where two files are concatenated. */
  boolean repeatsHeader() {
    for (int column = 0; column < header.names().size(); column++) {
      if (!header.repeatsName(column, getText(column))) {
        return false;
      }
    }
    return true;
  }

  boolean isBlank() {
    int end = boundaries[Math.min(fieldCount, boundaries.length - 1)];
    return !hasSurplusValue && skipLeadingSpace(text, 0, end) == end;
  }

  /**
   * Requires a field for every named column and none beyond the header. Even an empty surplus field
   * can mean that an unquoted delimiter has shifted the values.
   */
  void checkFieldCount() {
    boolean hasSurplusField = fieldCount > header.names().size();
    boolean isValid = !hasSurplusField;
    for (int column = fieldCount; column < boundaries.length - 1; column++) {
      isValid &= header.names().get(column).isEmpty();
      boundaries[column + 1] = boundaries[column];
    }
    if (!isValid) {
      throw new CsvException(
          header.inputName(),
          line,
          "the row has %d field%s, but the header on line %d has %d%s"
              .formatted(
                  fieldCount,
                  fieldCount == 1 ? "" : "s",
                  header.line(),
                  header.names().size(),
                  hasSurplusField ? "; quote any value that contains the delimiter" : ""));
    }
  }

  private static int skipLeadingSpace(char[] chars, int start, int end) {
    while (start < end && isSpace(chars[start])) {
      start++;
    }
    return start;
  }

  private static int skipTrailingSpace(char[] chars, int start, int end) {
    while (start < end && isSpace(chars[end - 1])) {
      end--;
    }
    return end;
  }

  static boolean isSpace(char character) {
    return character <= ' ' || character == '\u00a0';
  }

  /** Copies the fields from the parser, which reuses its buffer within a record. */
  final class Loader extends AbstractBaseCsvCallbackHandler<CsvRow> {
    private final long firstLine;

    Loader(long firstLine) {
      this.firstLine = firstLine;
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      line = firstLine + startingLineNumber - 1;
      fieldCount = 0;
      hasSurplusValue = false;
    }

    @Override
    protected void handleField(int column, char[] chars, int start, int length, boolean isQuoted) {
      fieldCount = column + 1;
      int end = start + length;
      if (fieldCount >= boundaries.length) {
        hasSurplusValue |= skipLeadingSpace(chars, start, end) < end;
        return;
      }
      if (header.isPadded() && !isQuoted) {
        start = skipLeadingSpace(chars, start, end);
        end = skipTrailingSpace(chars, start, end);
      }
      boundaries[fieldCount] = boundaries[column] + end - start;
      if (boundaries[fieldCount] > text.length) {
        text = Arrays.copyOf(text, 2 * boundaries[fieldCount]);
      }
      System.arraycopy(chars, start, text, boundaries[column], end - start);
    }

    @Override
    protected CsvRow buildRecord() {
      return CsvRow.this;
    }
  }
}
