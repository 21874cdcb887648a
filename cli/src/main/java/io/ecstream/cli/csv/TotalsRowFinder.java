package io.ecstream.cli.csv;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.DoubleBuffer;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a row of totals in an input without an id column. A caption alone does not identify one,
 * since "Total" is also a valid stream name or category.
 */
final class TotalsRowFinder {
  /** The captions that spreadsheets give to a row of totals. SUM can be a three-letter code. */
  static final Pattern CAPTION =
      Pattern.compile(
          "\\s*(?:(?i:(?:grand |sub-?)?totals?|totaal|totale|summe|gesamt(?:ergebnis|summe)?)|[Ss]um):?\\s*");

  /** A spreadsheet adds the exact values, but saves the rounded ones. */
  private static final double RELATIVE_TOLERANCE = 1e-3;

  private final double[] sums;
  private long rowCount;

  TotalsRowFinder(int featureCount) {
    sums = new double[featureCount];
  }

  /**
   * Takes the next events of the input. Returns the first of {@code captionedRows} in which most
   * nonzero features are the sums of all earlier events, or -1.
   */
  int findTotalsRow(EventColumns events, Set<Integer> captionedRows) {
    DoubleBuffer values = Columns.viewColumn(events.getFeatures()).asDoubleBuffer();
    double[] features = new double[sums.length];
    for (int row = 0; values.hasRemaining(); row++, rowCount++) {
      values.get(features);
      if (rowCount > 1 && captionedRows.contains(row) && matchesSums(features)) {
        return row;
      }
      for (int column = 0; column < sums.length; column++) {
        sums[column] += Double.isNaN(features[column]) ? 0 : features[column];
      }
    }
    return -1;
  }

  private boolean matchesSums(double[] features) {
    int matchSurplus = 0;
    for (int column = 0; column < sums.length; column++) {
      double magnitude = Math.abs(features[column]);
      if (magnitude > 0) {
        matchSurplus +=
            Math.abs(features[column] - sums[column]) <= RELATIVE_TOLERANCE * magnitude ? 1 : -1;
      }
    }
    return matchSurplus > 0;
  }
}
