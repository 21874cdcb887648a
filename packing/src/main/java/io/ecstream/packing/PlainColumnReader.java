package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the columns of row-major little-endian float64 values. */
final class PlainColumnReader extends ColumnReader {
  private final ByteBuffer rows;
  private int nextColumn;

  PlainColumnReader(ByteBuffer rows, int rowCount, int columnCount) {
    super(rowCount, columnCount);
    this.rows = rows.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void readColumn(double[] values) {
    ByteBuffer source = rows;
    int rowCount = getRowCount();
    int rowBytes = getColumnCount() * Double.BYTES;
    int offset = nextColumn++ * Double.BYTES;
    for (int row = 0; row < rowCount; row++, offset += rowBytes) {
      values[row] = source.getDouble(offset);
    }
  }
}
