package io.ecstream.packing;

/** Reads the values of packed columns with all their bits. */
final class PackedColumnReader extends ColumnReader {
  private final PackedColumn column;
  private final double[] entries;
  private final long[] entryRows;

  PackedColumnReader(int rowCount, int columnCount, PackedColumn column) {
    super(rowCount, columnCount);
    this.column = column;
    entries = new double[rowCount];
    entryRows = new long[rowCount / Long.SIZE + 1];
  }

  @Override
  public void readColumn(double[] values) {
    column.readNext();
    decodeColumn(values);
  }

  /** Writes the column at which the cursor is. */
  void decodeColumn(double[] values) {
    int entryCount = column.getEntryCount();
    for (int code = 0; code < entryCount; code++) {
      entries[code] = column.convertCode(code);
    }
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
