package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.RowIdentity.AmbiguousNumber;
import io.ecstream.cli.csv.RowIdentity.KeyFields;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.core.model.LabelValues;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the {@link RowIdentity} of a row. No value is invalid. Thread-safe. */
public final class RowIdentityParser {
  /** The stream and the id of a valid event are shorter. */
  private static final int MAX_KEY_CHARS = 4096;

  /** From this magnitude on, two integers can have the same float64. */
  private static final double MIN_INEXACT_INTEGER = 0x1p53;

  private static final CharMatcher NUMBER_CHARACTERS =
      CharMatcher.anyOf("0123456789+-.,eE '\u2019\u00a0\u202f\u2212").precomputed();
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher SPACE = CharMatcher.forPredicate(CsvRow::isSpace).precomputed();
  private static final NumberParser POINT_PARSER = new NumberParser(DecimalMark.POINT, false);
  private static final NumberParser COMMA_PARSER = new NumberParser(DecimalMark.COMMA, false);

  private static final long[] NO_HASHES = {};

  private final int[] comparedColumns;
  private final int[] textColumns;
  private final List<EventLayout> otherLayouts;
  private final ToDoubleBiFunction<CsvRow, EventLayout> labelParser;

  public RowIdentityParser(
      int[] comparedColumns,
      int[] textColumns,
      List<EventLayout> otherLayouts,
      ToDoubleBiFunction<CsvRow, EventLayout> labelParser) {
    this.labelParser = labelParser;
    this.comparedColumns = comparedColumns;
    this.textColumns = textColumns;
    this.otherLayouts = otherLayouts;
  }

  public RowIdentity parseRow(CsvRow row) {
    long[] hashes = comparedColumns.length == 0 ? NO_HASHES : new long[comparedColumns.length];
    List<AmbiguousNumber> ambiguousNumbers = List.of();
    for (int index = 0; index < hashes.length; index++) {
      String text = SPACE.trimFrom(row.getText(comparedColumns[index]));
      hashes[index] = hashValue(text);
      if (DecimalMark.isAmbiguous(text)) {
        ambiguousNumbers = ambiguousNumbers.isEmpty() ? new ArrayList<>() : ambiguousNumbers;
        ambiguousNumbers.add(parseAmbiguousNumber(row, index, text));
      }
    }
    long[] textHashes = textColumns.length == 0 ? NO_HASHES : new long[textColumns.length];
    for (int index = 0; index < textHashes.length; index++) {
      textHashes[index] = row.hashText(textColumns[index]);
    }
    List<KeyFields> keys =
        otherLayouts.isEmpty() ? List.of() : new ArrayList<>(otherLayouts.size());
    otherLayouts.forEach(layout -> keys.add(parseKey(row, layout)));
    return new RowIdentity(row.getLine(), hashes, ambiguousNumbers, textHashes, keys);
  }

  private AmbiguousNumber parseAmbiguousNumber(CsvRow row, int index, String text) {
    char separator = text.charAt(text.length() - ".000".length());
    double groupedValue = Integer.parseInt(CharMatcher.is(separator).removeFrom(text));
    boolean isGrouped = row.isGroupingSymbol(comparedColumns[index], separator);
    return new AmbiguousNumber(index, separator, hashNumber(groupedValue), isGrouped);
  }

  private KeyFields parseKey(CsvRow row, EventLayout layout) {
    boolean hasLabel = hasLabel(row, layout);
    double label = hasLabel ? labelParser.applyAsDouble(row, layout) : Double.NaN;
    try {
      String stream =
          layout.stream() < 0 ? FieldValues.DEFAULT_STREAM : row.getDecodedText(layout.stream());
      String eventId = findId(row, layout.eventId());
      if (stream.length() + (eventId == null ? 0 : eventId.length()) <= MAX_KEY_CHARS) {
        return new KeyFields(stream, eventId, hasLabel, label);
      }
    } catch (CsvException _) {
      // The row was not sent with these columns.
    }
    return new KeyFields("", null, hasLabel, label);
  }

  private static @Nullable String findId(CsvRow row, int column) {
    if (column < 0 || row.isFieldBlank(column)) {
      return null;
    }
    String textId = IdParser.findTextId(row, column);
    return textId != null ? textId : Long.toString(row.getInteger(column));
  }

  private static boolean hasLabel(CsvRow row, EventLayout layout) {
    if (layout.label() < 0) {
      return false;
    }
    String text = SPACE.trimFrom(row.getText(layout.label()));
    LabelValues values = layout.labelValues();
    return !FieldValues.isMissingWord(text)
        || (values != null && !Double.isNaN(values.findLabel(text)));
  }

  /**
   * Cursors store this hash. It ignores a number's format, and a text's case, Unicode composition
   * and kind of line break.
   */
  private static long hashValue(String text) {
    Double number = findNumber(text);
    if (number != null && number.isNaN()) {
      return 0;
    }
    if (number != null && (Math.abs(number) < MIN_INEXACT_INTEGER || !DIGIT.matchesAllOf(text))) {
      return hashNumber(number);
    }
    String normalized =
        Normalizer.normalize(text.toLowerCase(Locale.ROOT), Normalizer.Form.NFC)
            .replace("\r\n", "\n")
            .replace('\r', '\n');
    return Hashing.murmur3_128().hashUnencodedChars(normalized).asLong() | 1;
  }

  private static long hashNumber(double number) {
    // The sum converts -0.0 to 0.0.
    return Hashing.murmur3_128().hashLong(Double.doubleToLongBits(number + 0.0)).asLong() | 1;
  }

  /** Ignores the file's decimal mark, since appended rows can change it. */
  private static @Nullable Double findNumber(String text) {
    if (!DIGIT.matchesAnyOf(text) || !NUMBER_CHARACTERS.matchesAllOf(text) || hasInnerMinus(text)) {
      return FieldValues.parseWord(text);
    }
    NumberParser parser = text.contains(",") ? COMMA_PARSER : POINT_PARSER;
    Double number = parseNumber(parser, text);
    return number != null ? number : parseNumber(NumberParser.UNKNOWN_MARK, text);
  }

  /** Excludes dates, which the number parsers reject far more slowly. */
  private static boolean hasInnerMinus(String text) {
    int index = text.indexOf('-', 1);
    return index > 0 && DIGIT.matches(text.charAt(index - 1));
  }

  private static @Nullable Double parseNumber(NumberParser parser, String text) {
    try {
      return parser.parseNumber(text.toCharArray(), 0, text.length());
    } catch (InvalidNumberException _) {
      return null;
    }
  }
}
