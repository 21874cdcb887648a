package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.cli.csv.InvalidNumberException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a column of a CSV contains.
 *
 * @param booleanCount how many of the numbers are words such as "yes"
 * @param abbreviationCount how many of those have 1 or 2 capitals, such as "NO" or "F"
 * @param zeroPaddedCount how many of the numbers have a form such as 01067
 * @param textCount the number of values that are neither numbers nor missing
 * @param firstTextFault identifies the first of those
 * @param ascentCount the number of blocks whose numbers all exceed the mean of the earlier ones, or
 *     -1 once a block has not
 */
record ColumnProfile(
    ColumnStatistics numbers,
    ValueCounts counts,
    long booleanCount,
    long abbreviationCount,
    long zeroPaddedCount,
    long textCount,
    @Nullable CsvException firstTextFault,
    long ascentCount) {
  static final ColumnProfile EMPTY =
      new ColumnProfile(ColumnStatistics.EMPTY, ValueCounts.EMPTY, 0, 0, 0, 0, null, 0);

  /** Returns the profile of these rows followed by those of {@code later}. */
  ColumnProfile mergeProfile(ColumnProfile later) {
    return new ColumnProfile(
        numbers.mergeStatistics(later.numbers),
        counts.mergeCounts(later.counts),
        booleanCount + later.booleanCount,
        abbreviationCount + later.abbreviationCount,
        zeroPaddedCount + later.zeroPaddedCount,
        textCount + later.textCount,
        firstTextFault != null ? firstTextFault : later.firstTextFault,
        countAscents(later));
  }

  private long countAscents(ColumnProfile block) {
    if (ascentCount < 0 || numbers.count() == 0 || block.numbers.count() == 0) {
      return ascentCount;
    }
    return block.counts.min() > numbers.mean() ? ascentCount + 1 : -1;
  }

  /** Collects one column of one block of rows. */
  static final class Collector {
    private static final Pattern ABBREVIATION = Pattern.compile("\\s*[A-Z]{1,2}\\s*");

    /** Shorter ones are months, days, hours or degrees. */
    private static final Pattern ZERO_PADDED_INTEGER = Pattern.compile("0\\d{3,}");

    private final int column;
    private final double[] values;
    private int valueCount;
    private int booleanCount;
    private int abbreviationCount;
    private int zeroPaddedCount;
    private int textCount;
    private @Nullable CsvException firstTextFault;

    Collector(int column, int maxRowCount) {
      this.column = column;
      this.values = new double[maxRowCount];
    }

    /** Returns the number in the column, or NaN if the field is none. */
    double addRow(CsvRow row) {
      try {
        double value = row.parseNumber(column);
        if (Double.isInfinite(value)) {
          addText(() -> row.createException(column, "is infinite; leave a missing value empty"));
        } else if (!Double.isNaN(value)) {
          values[valueCount++] = value;
          countSpelling(row, value);
          return value;
        }
      } catch (InvalidNumberException e) {
        if (e.isAmbiguous()) {
          throw row.createException(column, e);
        }
        addText(() -> row.createException(column, e));
      }
      return Double.NaN;
    }

    private void addText(Supplier<CsvException> createFault) {
      if (textCount++ == 0) {
        firstTextFault = createFault.get();
      }
    }

    private void countSpelling(CsvRow row, double value) {
      if (!row.hasDigit(column)) {
        booleanCount++;
        abbreviationCount += ABBREVIATION.matcher(row.getText(column)).matches() ? 1 : 0;
      } else if (value >= 1 && row.startsWithZero(column)) {
        zeroPaddedCount += ZERO_PADDED_INTEGER.matcher(row.getText(column)).matches() ? 1 : 0;
      }
    }

    ColumnProfile toProfile() {
      return new ColumnProfile(
          ColumnStatistics.computeStatistics(values, valueCount),
          ValueCounts.countValues(values, valueCount),
          booleanCount,
          abbreviationCount,
          zeroPaddedCount,
          textCount,
          firstTextFault,
          0);
    }
  }
}
