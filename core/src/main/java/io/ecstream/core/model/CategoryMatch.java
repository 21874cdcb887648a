package io.ecstream.core.model;

import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How the values of a text column are compared with its categories. */
public enum CategoryMatch {
  /** Case is ignored, and numbers match by value. This applies if the job file states no rule. */
  LOOSE,

  /**
   * Every character counts, except for surrounding whitespace, the Unicode form of an accent, and
   * the ".0" that pandas appends to the integers of a column with a missing value.
   */
  EXACT;

  private static final Pattern INTEGER_AS_FLOAT = Pattern.compile("(0|-?[1-9]\\d*+)\\.0");

  /** Returns a text that is equal for two spellings of one category. */
  public String normalizeText(String text) {
    if (this == LOOSE) {
      return LabelValues.normalizeValue(text);
    }
    String value = Normalizer.normalize(text.replace('\u00a0', ' ').strip(), Normalizer.Form.NFC);
    if (!value.endsWith(".0")) {
      return value;
    }
    Matcher integer = INTEGER_AS_FLOAT.matcher(value);
    return integer.matches() ? integer.group(1) : value;
  }
}
