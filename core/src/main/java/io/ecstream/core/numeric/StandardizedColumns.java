package io.ecstream.core.numeric;

import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.PackedColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads each value of a matrix as {@code (value - offset) / scale}, or as 0 if that is NaN. Not
 * thread-safe.
 *
 * <p>The loops over rows here hold only float64 arithmetic, which the JIT vectorizes without the
 * Vector API.
 */
public final class StandardizedColumns extends ColumnReader {
  /** Below this magnitude, the rounding errors of a dividend are a small fraction of 1. */
  private static final double MAX_BOUNDED_DIVIDEND = 0x1p48;

  private static final boolean HAS_VECTORS = !(Kernels.getPreferred() instanceof ScalarKernels);

  private final FloatMatrix matrix;
  private final @Nullable ColumnReader plainColumns;
  private final double[] offsets;
  private final double[] scales;
  private final double[] entries;
  private final long[] entryRows;
  private int nextColumn;

  /** {@code offsets} and {@code scales} have at least one element for each column. */
  public StandardizedColumns(FloatMatrix matrix, double[] offsets, double[] scales) {
    super(matrix.getRowCount(), matrix.getColumnCount());
    this.matrix = matrix;
    this.offsets = offsets;
    this.scales = scales;
    plainColumns = matrix.isPlain() ? matrix.readColumns() : null;
    entries = new double[getRowCount() + PADDING];
    entryRows = new long[getRowCount() / Long.SIZE + 1];
  }

  /** Returns the columns of a {@code matrix} that is already standardized. */
  public static StandardizedColumns viewMatrix(FloatMatrix matrix) {
    double[] scales = new double[matrix.getColumnCount()];
    Arrays.fill(scales, 1);
    return new StandardizedColumns(matrix, new double[scales.length], scales);
  }

  @Override
  public void readColumn(double[] values) {
    readBoundedColumn(values);
  }

  /**
   * Like {@link #readColumn}, and returns bounds of the values. Those of a decimal column come from
   * its header, so they can be wider than {@link ValueRange#measureValues}, and infinite.
   */
  public ValueRange readBoundedColumn(double[] values) {
    int rowCount = getRowCount();
    int index = nextColumn++;
    double offset = offsets[index];
    double scale = scales[index];
    if (plainColumns != null) {
      plainColumns.readColumn(values);
      standardizeValues(values, rowCount, 0, offset, scale);
      return measureColumn(values);
    }
    PackedColumn column = matrix.getPackedColumn(index);
    boolean usesVectors = HAS_VECTORS && VectorDecoder.canDecode(column, rowCount);
    int entryCount = usesVectors ? column.getTableSize() : column.getEntryCount();
    column.readEntries(entries, entryCount);
    ValueRange entryRange = standardizeEntries(entryCount, offset, scale);
    if (usesVectors) {
      VectorDecoder.decodeColumn(
          column, entries, offset, scale, values, Kernels.alignLength(rowCount));
    } else if (column.hasOnlyEntries()) {
      column.applyEntries(entries, values, entryRows);
      return entryRange;
    } else {
      decodeColumn(column, offset, scale, values);
    }
    return column.isDecimal() && Math.abs(offset * column.getDivisor()) < MAX_BOUNDED_DIVIDEND
        ? boundDecimals(column, offset, scale, entryRange)
        : measureColumn(values);
  }

  private void decodeColumn(PackedColumn column, double offset, double scale, double[] values) {
    double shifter = column.readDividends(values, entryRows);
    double divisor = column.getDivisor();
    if (divisor == 1) {
      standardizeValues(values, getRowCount(), shifter, offset, scale);
    } else {
      standardizeQuotients(values, getRowCount(), shifter, divisor, offset, scale);
    }
    column.applyEntries(entries, values, entryRows);
  }

  private ValueRange standardizeEntries(int count, double offset, double scale) {
    ValueRange.Builder range = new ValueRange.Builder();
    for (int index = 0; index < count; index++) {
      entries[index] = Float64.replaceNanWithZero((entries[index] - offset) / scale);
      range.addValue(entries[index]);
    }
    return range.build();
  }

  /** Also replaces NaN, which is rare outside a column's table. */
  private ValueRange measureColumn(double[] values) {
    int rowCount = getRowCount();
    ValueRange range = ValueRange.measureValues(values, rowCount);
    if (!Double.isNaN(range.maxMagnitude())) {
      return range;
    }
    for (int row = 0; row < rowCount; row++) {
      values[row] = Float64.replaceNanWithZero(values[row]);
    }
    return ValueRange.measureValues(values, rowCount);
  }

  /**
   * Every step from a dividend to its standardized value is monotonic. So the largest magnitude is
   * at an end of the dividends, and the smallest at the integer nearest to the offset: each other
   * integer is at least 1/2 away, and more than 1/4 after rounding.
   */
  private static ValueRange boundDecimals(
      PackedColumn column, double offset, double scale, ValueRange entryRange) {
    double divisor = column.getDivisor();
    ValueRange.Builder range = new ValueRange.Builder();
    range.addValue((column.getMinDividend() / divisor - offset) / scale);
    range.addValue((column.getMaxDividend() / divisor - offset) / scale);
    double maxMagnitude = Math.max(range.build().maxMagnitude(), entryRange.maxMagnitude());
    double nearestDistance = Math.abs(Math.rint(offset * divisor) / divisor - offset);
    double otherDistance = 0.25 / divisor;
    double minDistance =
        nearestDistance == 0 ? otherDistance : Math.min(nearestDistance, otherDistance);
    int lowestBitExponent = Math.getExponent(minDistance / scale) - Float64.FRACTION_BITS;
    return new ValueRange(
        maxMagnitude, Math.min(lowestBitExponent, entryRange.lowestBitExponent()));
  }

  private static void standardizeValues(
      double[] values, int count, double shifter, double offset, double scale) {
    for (int row = 0; row < count; row++) {
      values[row] = (values[row] - shifter - offset) / scale;
    }
  }

  private static void standardizeQuotients(
      double[] values, int count, double shifter, double divisor, double offset, double scale) {
    for (int row = 0; row < count; row++) {
      values[row] = ((values[row] - shifter) / divisor - offset) / scale;
    }
  }
}
