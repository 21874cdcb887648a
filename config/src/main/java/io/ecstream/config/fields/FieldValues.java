package io.ecstream.config.fields;

import com.google.common.primitives.Longs;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The meaning of the values of an event's fields. */
public final class FieldValues {
  /** The stream of an input that names none. */
  public static final String DEFAULT_STREAM = "default";

  public static final String LABELS_WITHOUT_FEATURES_OPTION = "--allow-labels-without-features";

  private static final Pattern INTEGER = Pattern.compile("([+-]?\\d++)(?:[.,]00?)?");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

  private FieldValues() {}

  /** Returns NaN for a word that means a missing value, 1 or 0 for a boolean, and else null. */
  public static @Nullable Double parseWord(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "?", "\\n" -> Double.NaN;
      case "true", "t", "yes", "y" -> 1.0;
      case "false", "f", "no", "n" -> 0.0;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  public static boolean isMissingWord(String text) {
    Double value = parseWord(text.strip());
    return value != null && value.isNaN();
  }

  /** Like {@link #isMissingWord}, but among words, "none" is an answer and not the lack of one. */
  public static boolean isMissingText(String text) {
    return isMissingWord(text) && !text.equalsIgnoreCase("none");
  }

  /** Returns the value of a word or of a number with a decimal point, and else null. */
  public static @Nullable Double parseText(String text) {
    String value = text.strip();
    return DECIMAL.matcher(value).matches() ? Double.valueOf(value) : parseWord(value);
  }

  /** Returns the int64 of digits that may have a fraction of one or two zeros, and else null. */
  public static @Nullable Long parseInteger(String text) {
    Matcher matcher = INTEGER.matcher(text.strip());
    return matcher.matches() ? Longs.tryParse(matcher.group(1).replace("+", "")) : null;
  }

  /** Returns the sample weight of a field that is NaN if it is missing or absent. */
  public static double resolveSampleWeight(double value) {
    return Double.isNaN(value) ? 1 : value;
  }
}
