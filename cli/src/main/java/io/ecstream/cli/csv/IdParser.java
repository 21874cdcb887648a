package io.ecstream.cli.csv;

import com.google.common.primitives.Longs;
import io.ecstream.config.fields.FieldValues;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which fields of an id column are integers, and which are text. */
public final class IdParser {
  /** A spreadsheet's form of an integer of 12 or more digits, which has lost the last ones. */
  private static final Pattern ROUNDED_INTEGER = Pattern.compile("\\d[.,]\\d+E\\+[12]\\d");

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
    if (ROUNDED_INTEGER.matcher(digits).matches()) {
      throw row.createException(
          column, "is an id that a spreadsheet has rounded; export the column as text");
    }
    return field;
  }
}
