package io.ecstream.cli.csv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
      Pattern.compile(
          CAPTION
              + "|(?<prefix>.*) (?:Total|Totaal|Totale|Ergebnis) *+|Total(?:e|:)? (?<suffix>.*)");

  private static final Pattern SUBTOTAL_CAPTION = Pattern.compile("(?i)\\s*sub-?totals?:?\\s*");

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

  /** {@code groupKey} is the hash of the group name in a caption, or 0 if it has none. */
  private record Caption(int groupKey, boolean isSubtotal) {
    boolean refersToGroup(int key) {
      return isSubtotal || (key != GroupSums.BLANK_KEY && key == groupKey);
    }
  }

  private enum GroupMatch {
    NONE,
    INCONCLUSIVE,
    CONCLUSIVE
  }

  /** A row with a caption, and the sums of the rows before it in its block. */
  @SuppressWarnings("ArrayRecordComponent")
  private record CaptionedRow(
      TotalsRow position, Caption caption, double[] values, ColumnSums earlierSums) {}

  private final ColumnSums sums;
  private final double[] captionedSums;

  /** The sums of the uncaptioned rows before the latest captioned one. */
  private double[] sumsAtLastCaption;

  private long rowCount;
  private long captionedEventCount;
  private @Nullable CaptionedRow leadingRow;
  private @Nullable GroupSums groups;

  public TotalsRowFinder(int columnCount) {
    sums = new ColumnSums(columnCount);
    captionedSums = new double[columnCount];
    sumsAtLastCaption = new double[columnCount];
  }

  /**
   * Takes the next block, and returns its captioned rows whose numbers are mostly the sums of the
   * earlier rows, with or without the captioned ones, which may be subtotals, or of the group above
   * them.
   */
  public List<TotalsRow> findTotalsRows(BlockSums block) {
    if (block.rows.isEmpty()) {
      return List.of();
    }
    if (groups == null) {
      groups = new GroupSums(block.rows.getFirst().keys().length, captionedSums.length);
    }
    List<CaptionedRow> totalsRows = new ArrayList<>();
    List<CaptionedRow> subtotalRows = new ArrayList<>();
    Set<Caption> eventCaptions = new HashSet<>();
    int groupedCount = 0;
    for (CaptionedRow row : block.captionedRows) {
      block.rows.subList(groupedCount, row.position().index()).forEach(groups::addRow);
      groupedCount = row.position().index();
      ColumnSums earlierRows = new ColumnSums(captionedSums.length);
      earlierRows.addSums(row.earlierSums());
      earlierRows.addSums(sums);
      long rowIndex = rowCount + row.position().index();
      double[] earlierSums = earlierRows.sums;
      // Among many captioned events, a sum within the range of its column recurs by chance.
      double[] thresholds =
          captionedEventCount > 0 ? earlierRows.maxMagnitudes : new double[earlierSums.length];
      GroupSums.Row groupRow = block.rows.get(groupedCount);
      double[] uncaptionedSums = subtractSums(earlierSums, captionedSums);
      if (rowIndex > 1
          && (matchesSums(row.values(), earlierSums, thresholds)
              || matchesSums(row.values(), uncaptionedSums, thresholds))) {
        totalsRows.add(row);
      } else {
        switch (matchGroups(row, groups, groupRow, earlierRows.maxMagnitudes)) {
          case CONCLUSIVE -> subtotalRows.add(row);
          case INCONCLUSIVE -> captionedEventCount++;
          case NONE -> {
            captionedEventCount++;
            // Subtotals of rows that share no text match no group, but are no event either.
            double[] recentSums = subtractSums(uncaptionedSums, sumsAtLastCaption);
            if (!matchesSums(row.values(), recentSums, new double[recentSums.length])) {
              eventCaptions.add(row.caption());
            }
          }
        }
      }
      sumsAtLastCaption = uncaptionedSums;
      if (rowIndex == 0) {
        leadingRow = row;
      }
      for (int column = 0; column < captionedSums.length; column++) {
        captionedSums[column] += Double.isFinite(row.values()[column]) ? row.values()[column] : 0;
      }
    }
    block.rows.subList(groupedCount, block.rowCount).forEach(groups::addRow);
    groups.finishBlock(block.uncaptionedSums);
    sums.addSums(block.sums);
    rowCount += block.rowCount;
    // A caption that also occurs in an event is a name, such as "Colgate Total".
    subtotalRows.removeIf(row -> eventCaptions.contains(row.caption()));
    totalsRows.removeIf(
        row -> eventCaptions.contains(row.caption()) && block.isWithinRange(row.values()));
    totalsRows.addAll(subtotalRows);
    return totalsRows.stream()
        .map(CaptionedRow::position)
        .sorted(Comparator.comparingInt(TotalsRow::index))
        .toList();
  }

  /** Returns whether some later rows would make {@link #findLeadingTotalsRow} return a row. */
  boolean mayHaveLeadingTotals() {
    return leadingRow != null
        && captionedEventCount == 1
        && Arrays.stream(leadingRow.values()).anyMatch(value -> Math.abs(value) > 0);
  }

  /** After the last block, returns the first row if it alone is captioned and totals the others. */
  public Optional<TotalsRow> findLeadingTotalsRow() {
    double[] laterSums = subtractSums(sums.sums, captionedSums);
    return Optional.ofNullable(leadingRow)
        .filter(_ -> rowCount > 2 && captionedEventCount == 1)
        .filter(row -> matchesSums(row.values(), laterSums, new double[laterSums.length]))
        .map(CaptionedRow::position);
  }

  /** An event can equal the sums of a few rows by chance, but rarely beyond its columns' range. */
  private GroupMatch matchGroups(
      CaptionedRow row, GroupSums groups, GroupSums.Row groupRow, double[] maxMagnitudes) {
    double[] zeros = new double[maxMagnitudes.length];
    // All groups end at this row, so the row count determines the sums.
    Map<Long, Boolean> isNamedByRowCount = new HashMap<>();
    GroupMatch match = GroupMatch.NONE;
    for (int column = 0; column < groupRow.keys().length; column++) {
      boolean isNamed =
          captionedEventCount == 0 && row.caption().refersToGroup(groups.getKey(column));
      long groupRowCount = groups.countRows(column, groupRow);
      if (Objects.equals(isNamedByRowCount.put(groupRowCount, isNamed), isNamed)) {
        continue;
      }
      double[] groupSums = groups.computeSums(column, groupRow).values();
      if (matchesSums(row.values(), groupSums, zeros)) {
        if (isNamed || (groupRowCount > 1 && matchesSums(row.values(), groupSums, maxMagnitudes))) {
          return GroupMatch.CONCLUSIVE;
        }
        match = GroupMatch.INCONCLUSIVE;
      }
    }
    return match;
  }

  private static double[] subtractSums(double[] allSums, double[] partialSums) {
    double[] differences = new double[allSums.length];
    Arrays.setAll(differences, column -> allSums[column] - partialSums[column]);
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
    private final List<GroupSums.Row> rows = new ArrayList<>();
    private final ColumnSums uncaptionedRows;
    private GroupSums.Sums uncaptionedSums;
    private int rowCount;

    public BlockSums(int columnCount) {
      sums = new ColumnSums(columnCount);
      uncaptionedRows = new ColumnSums(columnCount);
      uncaptionedSums = new GroupSums.Sums(0, new double[columnCount]);
    }

    /** {@code values} has the numbers of {@code row}; NaN for any other field. */
    public void addRow(CsvRow row, double[] values) {
      int[] keys = new int[row.getColumnCount()];
      Arrays.setAll(keys, row::hashField);
      rows.add(new GroupSums.Row(keys, uncaptionedSums));
      Caption caption = findCaption(row);
      if (caption == null) {
        uncaptionedRows.addValues(values);
        uncaptionedSums = uncaptionedSums.addSums(new GroupSums.Sums(1, values));
      } else {
        ColumnSums earlierSums = new ColumnSums(values.length);
        earlierSums.addSums(sums);
        captionedRows.add(
            new CaptionedRow(
                new TotalsRow(rowCount, row.getLine()), caption, values.clone(), earlierSums));
      }
      sums.addValues(values);
      rowCount++;
    }

    /** Returns whether no magnitude in {@code values} exceeds those of the uncaptioned rows. */
    private boolean isWithinRange(double[] values) {
      return IntStream.range(0, values.length)
          .noneMatch(column -> Math.abs(values[column]) > uncaptionedRows.maxMagnitudes[column]);
    }

    private @Nullable Caption findCaption(CsvRow row) {
      for (int column = 0; column < row.getColumnCount(); column++) {
        if (row.endsWithNonDigit(column) && captionMatcher.reset(row.viewText(column)).matches()) {
          String prefix = captionMatcher.group("prefix");
          String name = prefix != null ? prefix : captionMatcher.group("suffix");
          return new Caption(
              name == null ? GroupSums.BLANK_KEY : name.strip().hashCode(),
              SUBTOTAL_CAPTION.matcher(row.viewText(column)).matches());
        }
      }
      return null;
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
