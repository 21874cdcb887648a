package io.ecstream.cli.csv;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from evaluating a stream name or a text id of the result CSV as a formula.
 */
public final class FormulaEscaping {
  public static final char ESCAPE_CHARACTER = '\'';

  /**
   * An operator followed by more text, except a signed number. Leading escape characters are
   * ignored, so a name that looks escaped is escaped again, which makes the mapping reversible.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("'*\\s*(?![+-]\\d+(\\.\\d+)?\\z)[=+@-].", Pattern.DOTALL);

  /** A Base64 id, which can start with an operator but cannot call a function or a program. */
  private static final Pattern SIGNED_TOKEN = Pattern.compile("[+-][\\w+/=-]*");

  private FormulaEscaping() {}

  static String escapeId(String textId) {
    return isFormula(textId) && !SIGNED_TOKEN.matcher(textId).matches()
        ? ESCAPE_CHARACTER + textId
        : textId;
  }

  static String escapeName(String name) {
    return isFormula(name) ? ESCAPE_CHARACTER + name : name;
  }

  static String unescapeName(String field) {
    return isFormula(field) && field.charAt(0) == ESCAPE_CHARACTER ? field.substring(1) : field;
  }

  /** Returns the same text for a name, its escaped form and its unescaped form. */
  public static String removeEscapeCharacters(String name) {
    return isFormula(name) ? CharMatcher.is(ESCAPE_CHARACTER).trimLeadingFrom(name) : name;
  }

  private static boolean isFormula(String text) {
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(0))
        && FORMULA_START.matcher(text).lookingAt();
  }
}
