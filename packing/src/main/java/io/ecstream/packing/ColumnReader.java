package io.ecstream.packing;

/** Reads each column of a float64 matrix once, in order. Not thread-safe. */
public abstract class ColumnReader {
  /** The elements after a column that a reader may overwrite, so that vector loops have no tail. */
  public static final int PADDING = 8;

  private final int rowCount;
  private final int columnCount;

  protected ColumnReader(int rowCount, int columnCount) {
    this.rowCount = rowCount;
    this.columnCount = columnCount;
  }

  public final int getRowCount() {
    return rowCount;
  }

  public final int getColumnCount() {
    return columnCount;
  }

  /** Writes the next column to {@code values}, which has {@link #PADDING} more elements. */
  public abstract void readColumn(double[] values);
}
