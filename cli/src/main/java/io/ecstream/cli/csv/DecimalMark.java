package io.ecstream.cli.csv;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The character between the integer and the fraction of a number. */
enum DecimalMark {
  POINT('.', ','),
  COMMA(',', '.');

  /** A number such as 1,234 or 1.234, whose separator can be a decimal or a grouping mark. */
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final String NEUTRAL_GROUPING_SYMBOLS = " '\u2019\u00a0\u202f";
  private static final Pattern POINT_NUMBER = POINT.compileNumberPattern();
  private static final Pattern COMMA_NUMBER = COMMA.compileNumberPattern();

  final char symbol;
  final char groupingSymbol;

  DecimalMark(char symbol, char groupingSymbol) {
    this.symbol = symbol;
    this.groupingSymbol = groupingSymbol;
  }

  static boolean isAmbiguous(String text) {
    // The index is checked first, because the pattern is slow for a call per row.
    int index = text.length() - ".000".length();
    return index > 0
        && (text.charAt(index) == '.' || text.charAt(index) == ',')
        && AMBIGUOUS_NUMBER.matcher(text).matches();
  }

  /** Returns the only mark under which {@code text} is a number, if there is such a mark. */
  static @Nullable DecimalMark inferMark(String text) {
    boolean isPointNumber = POINT.normalizeNumber(text) != null;
    boolean isCommaNumber = COMMA.normalizeNumber(text) != null;
    if (isPointNumber == isCommaNumber) {
      return null;
    }
    return isPointNumber ? POINT : COMMA;
  }

  /**
   * Returns {@code text} with a decimal point and without digit grouping, or null if it is not a
   * number under this mark.
   */
  @Nullable String normalizeNumber(String text) {
    if (!(this == POINT ? POINT_NUMBER : COMMA_NUMBER).matcher(text).matches()) {
      return null;
    }
    StringBuilder normalized = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character != groupingSymbol && NEUTRAL_GROUPING_SYMBOLS.indexOf(character) < 0) {
        normalized.append(character == symbol ? '.' : character);
      }
    }
    return normalized.toString();
  }

  private Pattern compileNumberPattern() {
    String integer =
        "\\d+|[1-9]\\d{0,2}([%s%s]\\d{3})++".formatted(groupingSymbol, NEUTRAL_GROUPING_SYMBOLS);
    return Pattern.compile(
        "[+-]?((%1$s)([%2$s]\\d*)?|[%2$s]\\d+)([eE][+-]?\\d+)?".formatted(integer, symbol));
  }
}
