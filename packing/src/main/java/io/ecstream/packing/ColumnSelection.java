package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Selects columns of a matrix. Packed columns are copied as bytes, without decoding them. */
public final class ColumnSelection {
  /** A decimal column without digits, table, base or code bits: every value is 0. */
  private static final int ZERO_COLUMN_BYTES = 4;

  private ColumnSelection() {}

  /** Returns the matrix of the columns at {@code indexes}, which ascend. */
  public static FloatMatrix selectColumns(FloatMatrix matrix, int[] indexes) {
    return arrangeColumns(matrix, indexes);
  }

  /** Returns {@code matrix} with zeros in the columns at {@code indexes}. */
  public static FloatMatrix clearColumns(FloatMatrix matrix, int[] indexes) {
    int[] sources = new int[matrix.getColumnCount()];
    Arrays.setAll(sources, index -> index);
    for (int index : indexes) {
      sources[index] = -1;
    }
    return arrangeColumns(matrix, sources);
  }

  /** {@code sources} has the index in {@code matrix} of each column, or -1 for zeros. */
  private static FloatMatrix arrangeColumns(FloatMatrix matrix, int[] sources) {
    int rowCount = matrix.getRowCount();
    ByteBuffer bytes = matrix.isPlain() ? null : copyPackedColumns(matrix, sources);
    if (bytes == null
        || bytes.remaining() >= FloatMatrixCodec.countPlainBytes(rowCount, sources.length)) {
      bytes = copyPlainColumns(matrix, sources);
    }
    return new FloatMatrix(bytes, rowCount, sources.length);
  }

  private static ByteBuffer copyPackedColumns(FloatMatrix matrix, int[] sources) {
    ByteBuffer packed = matrix.viewBytes();
    PackedReader reader = new PackedReader(packed);
    PackedColumn column = new PackedColumn(reader, matrix.getRowCount());
    int firstOffset = reader.skipBytes(0);
    int[] starts = new int[matrix.getColumnCount() + 1];
    for (int index = 1; index < starts.length; index++) {
      column.readNext();
      starts[index] = reader.skipBytes(0) - firstOffset;
    }
    int byteCount = 0;
    for (int source : sources) {
      byteCount += source < 0 ? ZERO_COLUMN_BYTES : starts[source + 1] - starts[source];
    }
    ByteBuffer target = ByteBuffer.allocate(byteCount);
    int offset = 0;
    for (int source : sources) {
      int length = source < 0 ? ZERO_COLUMN_BYTES : starts[source + 1] - starts[source];
      if (source >= 0) {
        target.put(offset, packed, starts[source], length);
      }
      offset += length;
    }
    return target;
  }

  private static ByteBuffer copyPlainColumns(FloatMatrix matrix, int[] sources) {
    ByteBuffer rows = matrix.unpackRows();
    ByteBuffer target =
        ByteBuffer.allocate(matrix.getRowCount() * sources.length * Long.BYTES).order(rows.order());
    for (int row = 0; row < matrix.getRowCount(); row++) {
      for (int source : sources) {
        int index = row * matrix.getColumnCount() + source;
        target.putLong(source < 0 ? 0 : rows.getLong(index * Long.BYTES));
      }
    }
    return target.flip();
  }
}
