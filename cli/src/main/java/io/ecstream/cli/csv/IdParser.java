package io.ecstream.cli.csv;

import com.google.common.primitives.Longs;
import io.ecstream.config.fields.FieldValues;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which fields of an id column are integers, and which are text. */
public final class IdParser {
  /**
   * An integer of 11 or more digits as a float64 prints it, which may have lost the last ones. A
   * form such as 1e17 is more likely hexadecimal.
   */
  private static final Pattern ROUNDED_INTEGER =
      Pattern.compile("\\h*-?\\d(?:[.,]\\d+[eE]\\+?|[eE]\\+)0?[1-9]\\d\\h*");

  private static final String EMPTY_ID_FAULT =
      "is empty, so the row has no event_id; add one, or remove a row of totals or units";

  private IdParser() {}

  static CsvException createEmptyIdException(CsvHeader header, int column, long line) {
    return header.createFieldException(line, column, "", EMPTY_ID_FAULT);
  }

  /**
   * Returns the integer that a text id such as "007" or "+7" denotes, or null. Release 0.2.0 stored
   * that integer in its cursors and result files.
   */
  public static @Nullable Long findIntegerValue(String textId) {
    return FieldValues.parseInteger(textId);
  }

  /**
   * Returns the id in {@code column} as text, or null if its integer would print the same digits.
   */
  public static @Nullable String findTextId(CsvRow row, int column) {
    String field = row.getDecodedText(column);
    String digits = field.strip();
    if (digits.isEmpty()) {
      throw row.createException(column, EMPTY_ID_FAULT);
    }
    if (Longs.tryParse(digits) != null || findIntegerValue(digits) != null) {
      boolean isZeroPadded =
          digits.length() > 1 && digits.charAt(0) == '0' && Character.isDigit(digits.charAt(1));
      return isZeroPadded || digits.startsWith("+") || digits.startsWith("-0") ? field : null;
    }
    return field;
  }

  /** Returns the fault of an id that unrelated rows can share, and otherwise null. */
  public static @Nullable CsvException findFault(CsvRow row, int column) {
    if (isRoundedInteger(row, column)) {
      return row.createException(
          column, "is an id that a spreadsheet has rounded; export the column as text");
    }
    return !row.hasDigit(column)
            && !row.isFieldBlank(column)
            && FieldValues.isMissingWord(row.getText(column))
        ? row.createException(
            column, "means a missing value, so the row has no event_id; give it another id")
        : null;
  }

  static boolean isRoundedInteger(CsvRow row, int column) {
    return row.mayHaveExponent(column) && ROUNDED_INTEGER.matcher(row.viewText(column)).matches();
  }
}
