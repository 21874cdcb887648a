package io.ecstream.core.model;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The values by which an input's label column spells the classes 0 and 1. */
public record LabelValues(String negative, String positive) {
  /** Bounds the time that the comparison of a field takes. */
  private static final int MAX_NUMBER_LENGTH = 40;

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(e[+-]?\\d{1,4})?");

  public LabelValues {
    if (negative.isBlank()
        || positive.isBlank()
        || normalizeValue(negative).equals(normalizeValue(positive))) {
      throw new IllegalArgumentException(
          "negative_label is '%s' and positive_label is '%s'; use two different values that are not blank"
              .formatted(negative, positive));
    }
  }

  /** Returns the label that {@code text} spells: 0 or 1, or NaN if it is neither value. */
  public double findLabel(String text) {
    if (text.equals(negative) || text.equals(positive)) {
      return text.equals(positive) ? 1 : 0;
    }
    String normalized = normalizeValue(text);
    if (normalized.equals(normalizeValue(positive))) {
      return 1;
    }
    if (normalized.equals(normalizeValue(negative))) {
      return 0;
    }
    String composed = composeValue(text);
    if (composed.equals(composeValue(positive))) {
      return 1;
    }
    return composed.equals(composeValue(negative)) ? 0 : Double.NaN;
  }

  /** Returns the value that spells {@code label}, which is 0 or 1. */
  public String getValue(double label) {
    return label == 1 ? positive : negative;
  }

  /** Returns the reason for the refusal of another value, as the predicate of a sentence. */
  public String describeMismatch() {
    return "is neither the job's negative_label '%s' nor its positive_label '%s'; leave a missing label empty"
        .formatted(negative, positive);
  }

  /**
   * Returns the form in which label values and categories are compared: without regard to case and
   * surrounding whitespace, and 2.0 equals 2.
   */
  public static String normalizeValue(String text) {
    String value = text.replace('\u00a0', ' ').strip().toLowerCase(Locale.ROOT);
    boolean isNumber =
        !value.isEmpty()
            && value.length() <= MAX_NUMBER_LENGTH
            && value.charAt(0) <= '9'
            && NUMBER.matcher(value).matches();
    return isNumber ? new BigDecimal(value).stripTrailingZeros().toString() : value;
  }

  /**
   * Like {@link #normalizeValue}, but also equates the composed and decomposed forms of an accent.
   * It is the second lookup, since a job may list both forms as separate values.
   */
  public static String composeValue(String text) {
    return Normalizer.normalize(normalizeValue(text), Normalizer.Form.NFC);
  }
}
