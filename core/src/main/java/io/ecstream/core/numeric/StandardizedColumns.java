package io.ecstream.core.numeric;

import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import io.ecstream.packing.PackedColumn;
import io.ecstream.packing.PackedReader;
import java.nio.ByteBuffer;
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

  /** Null if the matrix is packed. */
  private final @Nullable ColumnReader plainColumns;

  private final PackedReader reader;
  private final PackedColumn column;
  private final double[] offsets;
  private final double[] scales;
  private double[] entries = {};
  private long[] entryRows = {};
  private int nextColumn;

  /** {@code offsets} and {@code scales} have at least one element for each column. */
  public StandardizedColumns(FloatMatrix matrix, double[] offsets, double[] scales) {
    this(matrix.viewBytes(), matrix.getRowCount(), matrix.getColumnCount(), offsets, scales);
  }

  /**
   * Reads the bytes of a {@link FloatMatrix} without checking them first. A read throws {@link
   * IllegalArgumentException} when it reaches a malformed column.
   */
  public StandardizedColumns(
      ByteBuffer matrix, int rowCount, int columnCount, double[] offsets, double[] scales) {
    super(rowCount, columnCount);
    this.offsets = offsets;
    this.scales = scales;
    boolean isPlain = FloatMatrixCodec.isPlain(matrix, rowCount, columnCount);
    plainColumns = isPlain ? new FloatMatrix(matrix, rowCount, columnCount).readColumns() : null;
    reader = new PackedReader(isPlain ? ByteBuffer.allocate(0) : matrix);
    column = new PackedColumn(reader, rowCount);
  }

  /** Returns the columns of a {@code matrix} that is already standardized. */
  public static StandardizedColumns viewMatrix(FloatMatrix matrix) {
    double[] scales = new double[matrix.getColumnCount()];
    Arrays.fill(scales, 1);
    return new StandardizedColumns(matrix, new double[scales.length], scales);
  }

  @Override
  public void readColumn(double[] values) {
    int rowCount = getRowCount();
    double offset = offsets[nextColumn];
    double scale = scales[nextColumn++];
    if (plainColumns != null) {
      plainColumns.readColumn(values);
      standardizeValues(values, rowCount, 0, offset, scale);
      replaceNans(values, rowCount);
      return;
    }
    column.readNext();
    if (nextColumn == getColumnCount()) {
      reader.requireEnd();
    }
    if (KernelSelection.HAS_VECTORS && VectorDecoder.canDecodeColumn(column, rowCount)) {
      VectorDecoder.decodeColumn(column, offset, scale, values, Kernels.alignLength(rowCount));
    } else {
      decodeColumn(offset, scale, values);
    }
  }

  /**
   * Like {@link #readColumn}, and returns bounds of the values. Those of a decimal column come from
   * its header, so they can be wider than {@link ValueRange#measureValues}, and infinite.
   */
  public ValueRange readBoundedColumn(double[] values) {
    double offset = offsets[nextColumn];
    double scale = scales[nextColumn];
    readColumn(values);
    return plainColumns == null
            && column.isDecimal()
            && Math.abs(offset * column.getDivisor()) < MAX_BOUNDED_DIVIDEND
        ? boundDecimals(offset, scale)
        : ValueRange.measureValues(values, getRowCount());
  }

  /**
   * Returns whether the column that was read last has codes of one bit, and if so writes their two
   * values, which may be equal, to {@code entries}.
   */
  public boolean tryReadFlagValues(double[] entries) {
    if (plainColumns != null || column.getBlock().getWidth() != 1) {
      return false;
    }
    for (int code = 0; code < 2; code++) {
      entries[code] =
          standardizeCode(column, code, offsets[nextColumn - 1], scales[nextColumn - 1]);
    }
    return true;
  }

  private void decodeColumn(double offset, double scale, double[] values) {
    int rowCount = getRowCount();
    if (entries.length == 0) {
      entries = new double[rowCount + PADDING];
      entryRows = new long[rowCount / Long.SIZE + 1];
    }
    int entryCount = column.getEntryCount();
    for (int code = 0; code < entryCount; code++) {
      entries[code] = standardizeCode(column, code, offset, scale);
    }
    if (!column.hasOnlyEntries()) {
      double shifter = column.readDividends(values, entryRows);
      double divisor = column.getDivisor();
      if (divisor == 1) {
        standardizeValues(values, rowCount, shifter, offset, scale);
      } else {
        standardizeQuotients(values, rowCount, shifter, divisor, offset, scale);
      }
      if (!column.isDecimal()) {
        replaceNans(values, rowCount);
      }
    }
    column.applyEntries(entries, values, entryRows);
  }

  static double standardizeCode(PackedColumn column, int code, double offset, double scale) {
    return Float64.replaceNanWithZero((column.convertCode(code) - offset) / scale);
  }

  private static void replaceNans(double[] values, int count) {
    for (int row = 0; row < count; row++) {
      values[row] = Float64.replaceNanWithZero(values[row]);
    }
  }

  /**
   * Every step from a dividend to its standardized value is monotonic. So the largest magnitude is
   * at an end of the dividends, and the smallest at the integer nearest to the offset: each other
   * integer is at least 1/2 away, and more than 1/4 after rounding.
   */
  private ValueRange boundDecimals(double offset, double scale) {
    ValueRange.Builder entryBuilder = new ValueRange.Builder();
    for (int code = 0; code < column.getTableSize(); code++) {
      entryBuilder.addValue(standardizeCode(column, code, offset, scale));
    }
    ValueRange entryRange = entryBuilder.build();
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
