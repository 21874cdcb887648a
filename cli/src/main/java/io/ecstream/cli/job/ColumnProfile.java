package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.cli.csv.InvalidNumberException;
import org.jspecify.annotations.Nullable;

/**
 * What a column of a CSV contains.
 *
 * @param booleanCount how many of the numbers are words such as "yes"
 * @param textCount the number of values that are neither numbers nor missing
 * @param firstTextFault identifies the first of those
 */
record ColumnProfile(
    ColumnStatistics numbers,
    long booleanCount,
    long textCount,
    @Nullable CsvException firstTextFault) {
  static final ColumnProfile EMPTY = new ColumnProfile(ColumnStatistics.EMPTY, 0, 0, null);

  /** Returns the profile of these rows followed by those of {@code later}. */
  ColumnProfile mergeProfile(ColumnProfile later) {
    return new ColumnProfile(
        numbers.mergeStatistics(later.numbers),
        booleanCount + later.booleanCount,
        textCount + later.textCount,
        firstTextFault != null ? firstTextFault : later.firstTextFault);
  }

  /** Collects one column of one block of rows. */
  static final class Collector {
    private final int column;
    private final double[] values;
    private int valueCount;
    private int booleanCount;
    private int textCount;
    private @Nullable CsvException firstTextFault;

    Collector(int column, int maxRowCount) {
      this.column = column;
      this.values = new double[maxRowCount];
    }

    void addRow(CsvRow row) {
      try {
        double value = row.parseNumber(column);
        if (Double.isInfinite(value)) {
          throw row.createException(column, "is infinite; leave a missing value empty");
        }
        if (!Double.isNaN(value)) {
          values[valueCount++] = value;
          booleanCount += row.hasDigit(column) ? 0 : 1;
        }
      } catch (InvalidNumberException e) {
        if (e.isAmbiguous()) {
          throw row.createException(column, e);
        }
        if (textCount++ == 0) {
          firstTextFault = row.createException(column, e);
        }
      }
    }

    ColumnProfile toProfile() {
      return new ColumnProfile(
          ColumnStatistics.computeStatistics(values, valueCount),
          booleanCount,
          textCount,
          firstTextFault);
    }
  }
}
