package io.ecstream.cli.csv;

import java.util.regex.Pattern;

/** Keeps a spreadsheet from evaluating a stream name of the result CSV as a formula. */
public final class FormulaEscaping {
  public static final char ESCAPE_CHARACTER = '\'';

  /**
   * An operator followed by more text, except a signed number. Leading escape characters are
   * ignored, so a name that looks escaped is escaped again, which makes the mapping reversible.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("'*\\s*(?![+-]\\d+(\\.\\d+)?\\z)[=+@-].", Pattern.DOTALL);

  private FormulaEscaping() {}

  static String escapeName(String name) {
    return isFormula(name) ? ESCAPE_CHARACTER + name : name;
  }

  static String unescapeName(String field) {
    return isFormula(field) && field.charAt(0) == ESCAPE_CHARACTER ? field.substring(1) : field;
  }

  private static boolean isFormula(String text) {
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(0))
        && FORMULA_START.matcher(text).lookingAt();
  }
}
