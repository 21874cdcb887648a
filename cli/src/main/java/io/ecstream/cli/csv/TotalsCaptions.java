package io.ecstream.cli.csv;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the captions that spreadsheets give to a row of totals. Not thread-safe. */
public final class TotalsCaptions {
  static final String REMEDY =
      "remove every row of totals or, if the row is an event, pass "
          + CsvOptions.NO_TOTALS_ROWS_OPTION;

  /** A caption without a group name. "SUM" is none, since it can be a three-letter code. */
  private static final Pattern PLAIN_CAPTION =
      Pattern.compile(
          "\\h*+(?:(?i:(?:grand |sub-?)?totals?|totaal|totale|summe|gesamt(?:ergebnis|summe)?)|[Ss]um):?\\h*");

  /** The caption of a group's subtotals, such as "north Total" or "Total north". */
  private static final Pattern GROUP_CAPTION =
      Pattern.compile("(?<prefix>.*) (?:Total|Totaal|Totale|Ergebnis) *+|Total[e:]? (?<suffix>.*)");

  private final Matcher plainCaption = PLAIN_CAPTION.matcher("");
  private final Matcher groupCaption = GROUP_CAPTION.matcher("");

  /**
   * Returns the fault of a row whose id is a caption of either form, and otherwise null. If {@code
   * idColumn} is -1, a caption without a group name in any field is a fault.
   */
  public @Nullable CsvException findFault(CsvRow row, int idColumn) {
    if (idColumn >= 0) {
      return matchesField(plainCaption, row, idColumn) || matchesField(groupCaption, row, idColumn)
          ? createFault(row, idColumn)
          : null;
    }
    for (int column = 0; column < row.getColumnCount(); column++) {
      if (matchesField(plainCaption, row, column)) {
        return createFault(row, column);
      }
    }
    return null;
  }

  /** Returns the group name in the first field that has the form of a group's caption, or null. */
  @Nullable String findGroupName(CsvRow row) {
    for (int column = 0; column < row.getColumnCount(); column++) {
      if (matchesField(groupCaption, row, column)) {
        String prefix = groupCaption.group("prefix");
        return (prefix != null ? prefix : groupCaption.group("suffix")).strip();
      }
    }
    return null;
  }

  private static boolean matchesField(Matcher caption, CsvRow row, int column) {
    return row.mayHaveLetter(column) && caption.reset(row.viewText(column)).matches();
  }

  private static CsvException createFault(CsvRow row, int column) {
    return row.createException(column, "marks a row of totals; " + REMEDY);
  }
}
