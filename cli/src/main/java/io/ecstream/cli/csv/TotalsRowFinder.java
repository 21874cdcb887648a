package io.ecstream.cli.csv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows of totals in an input without an id column. A caption alone does not identify one,
 * since "Total" is also a valid stream name or category.
 */
public final class TotalsRowFinder {
  /** The captions that spreadsheets give to a row of totals. SUM can be a three-letter code. */
  static final Pattern CAPTION =
      Pattern.compile(
          "\\s*(?:(?i:(?:grand |sub-?)?totals?|totaal|totale|summe|gesamt(?:ergebnis|summe)?)|[Ss]um):?\\s*");

  /** Also the captions of a group's subtotals, such as "north Total" and "Total north". */
  private static final Pattern ROW_CAPTION =
      Pattern.compile(CAPTION + "|.* (?:Total|Totaal|Totale|Ergebnis) *+|Total(?:e|:)? .*");

  /** A spreadsheet adds the exact values, but saves the rounded ones. */
  private static final double RELATIVE_TOLERANCE = 1e-3;

  /** A row of totals, at {@code index} of its block. */
  public record TotalsRow(int index, long line) {
    public CsvException createException(String inputName) {
      return new CsvException(
          inputName,
          line,
          "the row has the caption and the values of a row of totals; remove it or, if it is an event, add an id column");
    }
  }

  /** A row with a caption, and the sums of the rows before it in its block. */
  @SuppressWarnings("ArrayRecordComponent")
  private record CaptionedRow(TotalsRow position, double[] values, ColumnSums earlierSums) {}

  private final ColumnSums sums;
  private final double[] captionedSums;
  private long rowCount;
  private long captionedEventCount;
  private @Nullable CaptionedRow leadingRow;

  public TotalsRowFinder(int columnCount) {
    sums = new ColumnSums(columnCount);
    captionedSums = new double[columnCount];
  }

  /**
   * Takes the next block, and returns its captioned rows whose numbers are mostly the sums of the
   * earlier rows, with or without the captioned ones, which may be subtotals.
   */
  public List<TotalsRow> findTotalsRows(BlockSums block) {
    List<TotalsRow> totalsRows = new ArrayList<>();
    for (CaptionedRow row : block.captionedRows) {
      row.earlierSums().addSums(sums);
      long rowIndex = rowCount + row.position().index();
      double[] earlierSums = row.earlierSums().sums;
      // Among many captioned events, a sum within the range of its column recurs by chance.
      double[] thresholds =
          captionedEventCount > 0
              ? row.earlierSums().maxMagnitudes
              : new double[earlierSums.length];
      if (rowIndex > 1
          && (matchesSums(row.values(), earlierSums, thresholds)
              || matchesSums(row.values(), subtractCaptionedSums(earlierSums), thresholds))) {
        totalsRows.add(row.position());
      } else {
        captionedEventCount++;
      }
      if (rowIndex == 0) {
        leadingRow = row;
      }
      for (int column = 0; column < captionedSums.length; column++) {
        captionedSums[column] += Double.isFinite(row.values()[column]) ? row.values()[column] : 0;
      }
    }
    sums.addSums(block.sums);
    rowCount += block.rowCount;
    return totalsRows;
  }

  boolean hasLeadingCaption() {
    return leadingRow != null;
  }

  /** After the last block, returns the first row if it alone is captioned and totals the others. */
  public Optional<TotalsRow> findLeadingTotalsRow() {
    double[] laterSums = subtractCaptionedSums(sums.sums);
    return Optional.ofNullable(leadingRow)
        .filter(_ -> rowCount > 2 && captionedEventCount == 1)
        .filter(row -> matchesSums(row.values(), laterSums, new double[laterSums.length]))
        .map(CaptionedRow::position);
  }

  private double[] subtractCaptionedSums(double[] allSums) {
    double[] differences = new double[allSums.length];
    Arrays.setAll(differences, column -> allSums[column] - captionedSums[column]);
    return differences;
  }

  /** A value counts as a match only if its magnitude exceeds its entry in {@code thresholds}. */
  private static boolean matchesSums(double[] values, double[] expectedSums, double[] thresholds) {
    int matchSurplus = 0;
    for (int column = 0; column < values.length; column++) {
      double magnitude = Math.abs(values[column]);
      double error = Math.abs(values[column] - expectedSums[column]);
      if (magnitude > 0 && error > RELATIVE_TOLERANCE * magnitude) {
        matchSurplus--;
      } else if (magnitude > thresholds[column]) {
        matchSurplus++;
      }
    }
    return matchSurplus > 0;
  }

  /** Collects one block of rows, independently of the other blocks. */
  public static final class BlockSums {
    private final ColumnSums sums;
    private final List<CaptionedRow> captionedRows = new ArrayList<>();
    private final Matcher captionMatcher = ROW_CAPTION.matcher("");
    private int rowCount;

    public BlockSums(int columnCount) {
      sums = new ColumnSums(columnCount);
    }

    /** {@code values} has the numbers of {@code row}; NaN for any other field. */
    public void addRow(CsvRow row, double[] values) {
      if (hasCaption(row)) {
        ColumnSums earlierSums = new ColumnSums(values.length);
        earlierSums.addSums(sums);
        captionedRows.add(
            new CaptionedRow(new TotalsRow(rowCount, row.getLine()), values.clone(), earlierSums));
      }
      sums.addValues(values);
      rowCount++;
    }

    private boolean hasCaption(CsvRow row) {
      for (int column = 0; column < row.getColumnCount(); column++) {
        if (row.endsWithNonDigit(column) && captionMatcher.reset(row.viewText(column)).matches()) {
          return true;
        }
      }
      return false;
    }
  }

  private static final class ColumnSums {
    private final double[] sums;
    private final double[] maxMagnitudes;

    ColumnSums(int columnCount) {
      sums = new double[columnCount];
      maxMagnitudes = new double[columnCount];
    }

    void addValues(double[] values) {
      for (int column = 0; column < sums.length; column++) {
        if (Double.isFinite(values[column])) {
          sums[column] += values[column];
          maxMagnitudes[column] = Math.max(maxMagnitudes[column], Math.abs(values[column]));
        }
      }
    }

    void addSums(ColumnSums other) {
      for (int column = 0; column < sums.length; column++) {
        sums[column] += other.sums[column];
        maxMagnitudes[column] = Math.max(maxMagnitudes[column], other.maxMagnitudes[column]);
      }
    }
  }
}
