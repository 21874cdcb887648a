package io.ecstream.cli.csv;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Selects each column's {@link NumberParser} from a sample of the first rows. */
final class DecimalMarkDetector {
  private static final int MAX_SAMPLE_ROWS = 500;
  private static final int MAX_SAMPLE_FIELDS = 500_000;

  private static final Pattern DAY_OR_ORDINAL =
      Pattern.compile("([12]?\\d|3[01])\\.(0[1-9]|1[0-2])|\\d+\\.");
  private static final Pattern ZERO_PADDED_DAY_OR_TIME = Pattern.compile("0\\d\\.\\d+");
  private static final Pattern SHORT_INTEGER = Pattern.compile("[+-]?[1-9]\\d{0,2}");

  private final CsvHeader header;
  private final List<ColumnSample> samples;
  private int remainingRowCount;
  private boolean hasAmbiguousInteger;

  DecimalMarkDetector(CsvHeader header, int[] numberColumns) {
    this.header = header;
    this.samples = Arrays.stream(numberColumns).mapToObj(ColumnSample::new).toList();
    this.remainingRowCount =
        Math.clamp(MAX_SAMPLE_FIELDS / Math.max(1, samples.size()), 1, MAX_SAMPLE_ROWS);
  }

  boolean isSampleComplete() {
    return remainingRowCount == 0;
  }

  void addRow(CsvRow row) {
    if (!isSampleComplete()) {
      remainingRowCount--;
      samples.forEach(sample -> sample.addValue(row.getText(sample.column).strip()));
    }
  }

  /**
   * Returns whether a column with integers refuses 1.234 until some row shows the decimal point.
   */
  boolean needsDecimalPoint() {
    return header.delimiter() == ','
        && listMarks().isEmpty()
        && (samples.stream().anyMatch(ColumnSample::hasOnlyIntegers) || hasAmbiguousInteger());
  }

  /** Takes a row beyond the sample. Call {@link #createParsers} first. */
  void addLaterRow(CsvRow row) {
    for (ColumnSample sample : samples) {
      if (row.hasPointOrComma(sample.column)) {
        String text = row.getText(sample.column).strip();
        hasAmbiguousInteger |= sample.hasOnlyIntegers() && DecimalMark.isAmbiguous(text);
        sample.addValue(text);
      }
    }
  }

  /**
   * Returns whether the sample has 1.250 beside integers, or a later row 1.234 after only integers.
   */
  boolean hasAmbiguousInteger() {
    return hasAmbiguousInteger || samples.stream().anyMatch(ColumnSample::suggestsGroupedIntegers);
  }

  boolean showsDecimalPoint() {
    return listMarks().indexOf(DecimalMark.POINT) == 0;
  }

  private List<@Nullable DecimalMark> listMarks() {
    return samples.stream()
        .filter(ColumnSample::determinesMark)
        .<@Nullable DecimalMark>map(sample -> sample.firstMark)
        .distinct()
        .toList();
  }

  /** Returns one parser for each column of the header. */
  NumberParser[] createParsers() {
    List<@Nullable DecimalMark> marks = listMarks();
    boolean isCommaDelimited = header.delimiter() == ',';
    DecimalMark mark = marks.isEmpty() ? null : marks.getFirst();
    if (isCommaDelimited && mark == DecimalMark.POINT) {
      return new NumberParser(DecimalMark.POINT, marks.size() == 1).repeatForColumns(header);
    }
    NumberParser[] parsers =
        new NumberParser(isCommaDelimited && mark == null ? DecimalMark.POINT : mark, false)
            .repeatForColumns(header);
    if (isCommaDelimited && mark == null) {
      // A few rows of a pipe do not show that a column has only integers, so 1.234 stays a
      // fraction.
      NumberParser integerParser =
          isSampleComplete()
              ? NumberParser.UNKNOWN_MARK
              : new NumberParser(DecimalMark.POINT, false, true);
      samples.stream()
          .filter(ColumnSample::hasOnlyIntegers)
          .forEach(sample -> parsers[sample.column] = integerParser);
    }
    samples.stream()
        .filter(ColumnSample::suggestsGroupedIntegers)
        .forEach(sample -> parsers[sample.column] = NumberParser.UNKNOWN_MARK);
    return parsers;
  }

  private static final class ColumnSample {
    private final int column;

    /** The mark of the first value that is a number under only one mark. */
    private @Nullable DecimalMark firstMark;

    private int numberCount;
    private int textCount;
    private boolean hasFraction;
    private boolean hasZeroPaddedValue;
    private boolean hasShortInteger;
    private boolean hasAmbiguousTrailingZero;

    ColumnSample(int column) {
      this.column = column;
    }

    void addValue(String text) {
      if (text.isEmpty()) {
        return;
      }
      if (NumberParser.isText(text)) {
        textCount++;
        return;
      }
      numberCount++;
      hasZeroPaddedValue |= ZERO_PADDED_DAY_OR_TIME.matcher(text).matches();
      if (firstMark == null || !hasFraction) {
        classifyNumber(text);
      }
    }

    private void classifyNumber(String text) {
      DecimalMark mark = DecimalMark.inferMark(text);
      boolean isAmbiguous = DecimalMark.isAmbiguous(text);
      firstMark = firstMark != null ? firstMark : mark;
      hasFraction |= isAmbiguous || (mark != null && !DAY_OR_ORDINAL.matcher(text).matches());
      hasShortInteger |= SHORT_INTEGER.matcher(text).matches();
      hasAmbiguousTrailingZero |= isAmbiguous && text.endsWith("0");
    }

    /**
     * Days (14.03), times (08.15), ordinals (2.) and text have a point under either decimal mark.
     */
    boolean determinesMark() {
      return firstMark != null && hasFraction && !hasZeroPaddedValue && numberCount >= textCount;
    }

    boolean hasOnlyIntegers() {
      return hasShortInteger && !hasFraction && firstMark == null;
    }

    /** A format that prints 980 without a fraction would print 1.25, and not 1.250. */
    boolean suggestsGroupedIntegers() {
      return firstMark == null && hasShortInteger && hasAmbiguousTrailingZero;
    }
  }
}
