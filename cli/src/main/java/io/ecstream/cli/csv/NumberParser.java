package io.ecstream.cli.csv;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.packing.Decimals;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Parses numeric fields. A missing value gives NaN, and a boolean gives 1 or 0. Immutable.
 *
 * @param mark the file's decimal mark, or null if it is unknown
 * @param allowsGroupedIntegers whether 1,234 is read as 1234 under the mark '.', and vice versa
 * @param refusesTrailingZero whether 1.250 is ambiguous even under the mark '.'
 */
record NumberParser(
    @Nullable DecimalMark mark, boolean allowsGroupedIntegers, boolean refusesTrailingZero) {
  static final NumberParser UNKNOWN_MARK = new NumberParser(null, false);

  NumberParser(@Nullable DecimalMark mark, boolean allowsGroupedIntegers) {
    this(mark, allowsGroupedIntegers, false);
  }

  /** Returns whether {@code field} is neither missing nor a number under any decimal mark. */
  static boolean isText(String field) {
    try {
      UNKNOWN_MARK.parseNumber(field.toCharArray(), 0, field.length());
      return false;
    } catch (InvalidNumberException e) {
      return !e.isAmbiguous();
    }
  }

  NumberParser[] repeatForColumns(CsvHeader header) {
    return Collections.nCopies(header.names().size(), this).toArray(NumberParser[]::new);
  }

  /** Parses the range of {@code text}, which has no surrounding whitespace. */
  double parseNumber(char[] text, int start, int length) throws InvalidNumberException {
    if (length == 0) {
      return Double.NaN;
    }
    if (refusesTrailingZero
        && length > 4
        && text[start + length - 4] == '.'
        && text[start + length - 1] == '0') {
      return UNKNOWN_MARK.parseNumber(text, start, length);
    }
    double value = parsePlainDecimal(text, start, start + length);
    return Double.isNaN(value) ? parseOtherForm(text, start, length) : value;
  }

  /** Returns NaN unless the range has only digits, an optional minus and the file's mark. */
  private double parsePlainDecimal(char[] text, int start, int end) {
    boolean isNegative = text[start] == '-';
    int firstIndex = isNegative ? start + 1 : start;
    int markIndex = -1;
    long significand = 0;
    for (int index = firstIndex; index < end; index++) {
      char character = text[index];
      if (character >= '0' && character <= '9') {
        significand = 10 * significand + (character - '0');
      } else if (markIndex < 0 && mark != null && character == mark.symbol) {
        markIndex = index;
      } else {
        return Double.NaN;
      }
    }
    if (firstIndex == end || markIndex == firstIndex || markIndex == end - 1) {
      return Double.NaN;
    }
    double magnitude =
        Decimals.convertDecimal(
            significand,
            end - firstIndex - (markIndex < 0 ? 0 : 1),
            markIndex < 0 ? 0 : end - markIndex - 1);
    return isNegative ? -magnitude : magnitude;
  }

  private double parseOtherForm(char[] text, int start, int length) throws InvalidNumberException {
    // The test of the last character excludes Java's suffixes, as in "3d".
    char last = text[start + length - 1];
    if (last >= '0' && last <= '9' && text[start] <= '9') {
      try {
        if (mark == DecimalMark.POINT) {
          return JavaDoubleParser.parseDouble(text, start, length);
        }
        return JavaDoubleParser.parseDouble(translateMarks(text, start, length));
      } catch (NumberFormatException _) {
        return parseFormattedNumber(new String(text, start, length));
      }
    }
    return parseWord(new String(text, start, length));
  }

  /** Returns a copy in which a decimal comma is a point and any other mark is a syntax error. */
  private char[] translateMarks(char[] text, int start, int length) {
    char[] translated = new char[length];
    for (int index = 0; index < length; index++) {
      char character = text[start + index];
      if (character == '.') {
        character = ',';
      } else if (character == ',' && mark == DecimalMark.COMMA) {
        character = '.';
      }
      translated[index] = character;
    }
    return translated;
  }

  private double parseWord(String text) throws InvalidNumberException {
    Double value = FieldValues.parseWord(text);
    return value != null ? value : parseFormattedNumber(text.replace('\u2212', '-'));
  }

  private double parseFormattedNumber(String text) throws InvalidNumberException {
    if (!allowsGroupedIntegers && DecimalMark.isAmbiguous(text) && !hasMark(text)) {
      throw new InvalidNumberException(
          "is ambiguous, since its separator can be a decimal or a thousands mark;"
              + " pass --decimal-mark point or --decimal-mark comma",
          true);
    }
    DecimalMark inferredMark = DecimalMark.inferMark(text);
    DecimalMark effectiveMark =
        mark != null ? mark : inferredMark != null ? inferredMark : DecimalMark.POINT;
    String normalized = effectiveMark.normalizeNumber(text);
    if (normalized != null) {
      return JavaDoubleParser.parseDouble(normalized);
    }
    if (inferredMark != null) {
      throw new InvalidNumberException(
          "is not a number under the file's decimal mark '%s'; use one mark throughout, and pass --decimal-mark if it is misdetected"
              .formatted(effectiveMark.symbol),
          true);
    }
    throw new InvalidNumberException("is not a number; leave a missing value empty", false);
  }

  private boolean hasMark(String text) {
    return mark != null && text.indexOf(mark.symbol) >= 0;
  }
}
