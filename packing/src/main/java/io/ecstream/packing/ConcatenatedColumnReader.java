package io.ecstream.packing;

import java.util.List;

/** Reads the columns of the rows of several matrices, which have the same column count. */
final class ConcatenatedColumnReader extends ColumnReader {
  private final List<ColumnReader> parts;
  private final double[] partValues;

  ConcatenatedColumnReader(List<FloatMatrix> matrices) {
    super(
        matrices.stream().mapToInt(FloatMatrix::getRowCount).sum(),
        matrices.get(0).getColumnCount());
    parts = matrices.stream().map(FloatMatrix::readColumns).toList();
    partValues = new double[getRowCount() + PADDING];
  }

  @Override
  public void readColumn(double[] values) {
    int firstRow = 0;
    for (ColumnReader part : parts) {
      part.readColumn(partValues);
      System.arraycopy(partValues, 0, values, firstRow, part.getRowCount());
      firstRow += part.getRowCount();
    }
  }
}
