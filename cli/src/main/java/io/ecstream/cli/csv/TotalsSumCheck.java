package io.ecstream.cli.csv;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of totals that {@link TotalsCaptions} does not refuse. Such a row has a value that
 * exceeds the other magnitudes of its column, and equals one of these sums:
 *
 * <ul>
 *   <li>For the first row, the sum of all other rows.
 *   <li>For one of the last {@link #MAX_FOOTER_ROW_COUNT} rows, and for any row with such values in
 *       two columns that are not proportional, the sum of all rows above it, which alone count as
 *       other magnitudes.
 *   <li>For a row with a field such as "north Total" in an input without ids, the sum of the
 *       consecutive rows above it that have "north" in one column. A blank field continues such a
 *       group, as in a pivot table. Only the rows above count as other magnitudes.
 * </ul>
 */
public final class TotalsSumCheck {
  /** A spreadsheet adds the exact values, but saves the rounded ones. */
  private static final double RELATIVE_TOLERANCE = 1e-3;

  /** A count in a sparse column often equals the sum of fewer nonzero values by chance. */
  private static final int MIN_SUMMAND_COUNT = 9;

  /** Sums can be followed by averages, minima, maxima and counts. */
  static final int MAX_FOOTER_ROW_COUNT = 5;

  private static final int PROPORTION_ROW_COUNT = 100;

  /** Allows for rounding and for a varying rate, as between two currencies. */
  private static final double PROPORTION_TOLERANCE = 0.1;

  /** A row of totals, at {@code index} of its block. */
  public record TotalsRow(int index, long line, String columnName) {
    public CsvException createException(String inputName) {
      return new CsvException(
          inputName,
          line,
          "column '%s' has the sum of other rows, which marks a row of totals; %s"
              .formatted(columnName, TotalsCaptions.REMEDY));
    }
  }

  /**
   * A nonempty row.
   *
   * @param values 0 for a missing value
   * @param fieldHashes empty if the input has ids
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Row(
      int index, long line, double[] values, int[] fieldHashes, @Nullable String groupName) {}

  /** Collects one block of rows, independently of the other blocks. */
  public static final class Block {
    private static final int[] NO_HASHES = {};

    private final List<Row> rows = new ArrayList<>();
    private final TotalsCaptions captions = new TotalsCaptions();
    private final boolean hasIds;
    private int rowCount;

    public Block(boolean hasIds) {
      this.hasIds = hasIds;
    }

    /** Adds the next row. {@code numbers} has NaN for a field that is no number. */
    public void addRow(CsvRow row, double[] numbers) {
      int index = rowCount++;
      if (row.isBlank()) {
        return;
      }
      double[] values = new double[numbers.length];
      Arrays.setAll(values, column -> Double.isFinite(numbers[column]) ? numbers[column] : 0);
      int[] hashes = hasIds ? NO_HASHES : new int[row.getColumnCount()];
      Arrays.setAll(hashes, row::hashField);
      String groupName = hasIds ? null : captions.findGroupName(row);
      rows.add(new Row(index, row.getLine(), values, hashes, groupName));
    }
  }

  private final List<String> valueNames;
  private final double[] maxMagnitudes;
  private final long[] nonzeroCounts;

  private final Queue<Row> recentRows = EvictingQueue.create(PROPORTION_ROW_COUNT);

  /** The columns in which the first row exceeds all later ones. */
  private final BitSet firstRowMaxima = new BitSet();

  // For each column of the header, the hash of its current group's name, and the sums before it.
  private final int[] groupHashes;
  private final double[][] groupStartSums;

  /** Replaced for each row, since {@code groupStartSums} refers to earlier arrays. */
  private double[] sums;

  private @Nullable Row firstRow;
  private long rowCount;

  /** The last row that totals the rows above it, of which there are {@link #trailingRowNumber}. */
  private @Nullable TotalsRow trailingRow;

  private long trailingRowNumber;
  private List<TotalsRow> blockCandidates = List.of();

  /** {@code valueNames} are the columns of the numbers that {@link Block#addRow} receives. */
  public TotalsSumCheck(CsvHeader header, List<String> valueNames) {
    this.valueNames = valueNames;
    sums = new double[valueNames.size()];
    maxMagnitudes = new double[sums.length];
    nonzeroCounts = new long[sums.length];
    groupHashes = new int[header.names().size()];
    groupStartSums = new double[groupHashes.length][];
    Arrays.fill(groupStartSums, sums);
  }

  /** Takes the next block, and returns the rows of totals that later rows do not affect. */
  public List<TotalsRow> addBlock(Block block) {
    List<TotalsRow> subtotalRows = new ArrayList<>();
    blockCandidates = new ArrayList<>();
    for (Row row : block.rows) {
      if (row.groupName() != null) {
        findSubtotalRow(row, row.groupName().hashCode()).ifPresent(subtotalRows::add);
      }
      int column = findSumColumn(row, 0);
      if (column >= 0) {
        trailingRow = new TotalsRow(row.index(), row.line(), valueNames.get(column));
        trailingRowNumber = rowCount;
        (hasIndependentSum(row, column) ? subtotalRows : blockCandidates).add(trailingRow);
      }
      addRow(row);
      recentRows.add(row);
      rowCount++;
    }
    return subtotalRows;
  }

  /** Returns a row among the last ones that were added, if it totals all earlier rows. */
  public Optional<TotalsRow> findTrailingRow() {
    return Optional.ofNullable(trailingRow)
        .filter(_ -> rowCount - trailingRowNumber <= MAX_FOOTER_ROW_COUNT);
  }

  /** Returns the rows of the last added block that are totals if few rows follow them. */
  List<TotalsRow> listTrailingCandidates() {
    return blockCandidates;
  }

  /** Returns the first column from {@code start} that totals the added rows, or -1. */
  private int findSumColumn(Row row, int start) {
    for (int column = start; column < sums.length; column++) {
      double value = row.values()[column];
      if (Math.abs(value) > maxMagnitudes[column]
          && nonzeroCounts[column] >= MIN_SUMMAND_COUNT
          && equalsSum(value, sums[column])) {
        return column;
      }
    }
    return -1;
  }

  /** A chance match of {@code column} recurs in each column that is proportional to it. */
  private boolean hasIndependentSum(Row row, int column) {
    int other = findSumColumn(row, column + 1);
    while (other >= 0 && areProportional(column, other)) {
      other = findSumColumn(row, other + 1);
    }
    return other >= 0;
  }

  /** Compares the shares that the recent rows have in the nonzero sums of two columns. */
  private boolean areProportional(int column, int other) {
    double shareSum = 0;
    double differenceSum = 0;
    for (Row row : recentRows) {
      double share = row.values()[column] / sums[column];
      shareSum += Math.abs(share);
      differenceSum += Math.abs(share - row.values()[other] / sums[other]);
    }
    return differenceSum <= PROPORTION_TOLERANCE * shareSum;
  }

  /** Returns the first row, if it totals the later ones that were added. */
  public Optional<TotalsRow> findLeadingRow() {
    return Optional.ofNullable(firstRow)
        .flatMap(
            row ->
                describeFirstMatch(
                    row,
                    firstRowMaxima.stream()
                        .filter(column -> nonzeroCounts[column] > MIN_SUMMAND_COUNT)
                        .filter(
                            column ->
                                equalsSum(
                                    row.values()[column], sums[column] - row.values()[column]))));
  }

  /** Returns whether some further rows would make {@link #findLeadingRow} return a row. */
  boolean mayHaveLeadingRow() {
    return !firstRowMaxima.isEmpty();
  }

  private Optional<TotalsRow> findSubtotalRow(Row row, int nameHash) {
    return describeFirstMatch(
        row,
        IntStream.range(0, groupHashes.length)
            .filter(group -> nameHash != CsvRow.BLANK_HASH && groupHashes[group] == nameHash)
            .flatMap(
                group ->
                    listExceedingColumns(row)
                        .filter(
                            column ->
                                equalsSum(
                                    row.values()[column],
                                    sums[column] - groupStartSums[group][column]))));
  }

  private void addRow(Row row) {
    for (int column = 0; column < row.fieldHashes().length; column++) {
      int hash = row.fieldHashes()[column];
      if (hash != CsvRow.BLANK_HASH && hash != groupHashes[column]) {
        groupHashes[column] = hash;
        groupStartSums[column] = sums;
      }
    }
    double[] values = row.values();
    if (firstRow == null) {
      firstRow = row;
      listExceedingColumns(row).forEach(firstRowMaxima::set);
    } else {
      for (int column = firstRowMaxima.nextSetBit(0);
          column >= 0;
          column = firstRowMaxima.nextSetBit(column + 1)) {
        firstRowMaxima.set(column, Math.abs(values[column]) < maxMagnitudes[column]);
      }
    }
    sums = sums.clone();
    for (int column = 0; column < values.length; column++) {
      sums[column] += values[column];
      maxMagnitudes[column] = Math.max(maxMagnitudes[column], Math.abs(values[column]));
      nonzeroCounts[column] += values[column] == 0 ? 0 : 1;
    }
  }

  /** Returns the columns in which {@code row} exceeds every added row. */
  private IntStream listExceedingColumns(Row row) {
    return IntStream.range(0, sums.length)
        .filter(column -> Math.abs(row.values()[column]) > maxMagnitudes[column]);
  }

  private Optional<TotalsRow> describeFirstMatch(Row row, IntStream matchingColumns) {
    return matchingColumns
        .mapToObj(column -> new TotalsRow(row.index(), row.line(), valueNames.get(column)))
        .findFirst();
  }

  private static boolean equalsSum(double value, double sum) {
    return Math.abs(value - sum) <= RELATIVE_TOLERANCE * Math.abs(value);
  }
}
