package io.ecstream.packing;

/** Reads the values of packed columns with all their bits. */
final class PackedColumnReader extends ColumnReader {
  private final PackedColumn[] columns;
  private final double[] entries;
  private final long[] entryRows;
  private int nextColumn;

  PackedColumnReader(int rowCount, PackedColumn... columns) {
    super(rowCount, columns.length);
    this.columns = columns;
    entries = new double[rowCount];
    entryRows = new long[rowCount / Long.SIZE + 1];
  }

  @Override
  public void readColumn(double[] values) {
    PackedColumn column = columns[nextColumn++];
    column.readEntries(entries, column.getEntryCount());
    if (!column.hasOnlyEntries()) {
      double shifter = column.readDividends(values, entryRows);
      if (column.isDecimal()) {
        divideValues(values, getRowCount(), shifter, column.getDivisor());
      }
    }
    column.applyEntries(entries, values, entryRows);
  }

  private static void divideValues(double[] values, int count, double shifter, double divisor) {
    for (int row = 0; row < count; row++) {
      values[row] = (values[row] - shifter) / divisor;
    }
  }
}
