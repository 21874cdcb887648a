package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A matrix as {@link FloatMatrixCodec} returns it, packed or plain. Operations work on one column
 * at a time, which stays in the L1 cache, so none needs the unpacked matrix. Immutable.
 */
public final class FloatMatrix {
  private final ByteBuffer bytes;
  private final int rowCount;
  private final int columnCount;
  private final boolean isPlain;

  /**
   * Views {@code bytes} from position to limit, or a copy if they are packed and have no accessible
   * array.
   *
   * @throws IllegalArgumentException if they are not a matrix of this size
   */
  public FloatMatrix(ByteBuffer bytes, int rowCount, int columnCount) {
    this.rowCount = rowCount;
    this.columnCount = columnCount;
    isPlain = FloatMatrixCodec.isPlain(bytes, rowCount, columnCount);
    this.bytes = (isPlain ? bytes : PackedReader.ensureArray(bytes)).slice();
    if (!isPlain) {
      validateColumns();
    }
  }

  private void validateColumns() {
    PackedReader reader = new PackedReader(bytes);
    reader.prefetchBytes();
    PackedColumn column = new PackedColumn(reader, rowCount);
    for (int index = 0; index < columnCount; index++) {
      column.readNext();
    }
    reader.requireEnd();
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns the bytes that the constructor received. */
  public ByteBuffer viewBytes() {
    return bytes.slice();
  }

  public boolean isPlain() {
    return isPlain;
  }

  /** Returns a cursor before the first column of a matrix that is not plain. */
  private PackedColumn openColumns() {
    return new PackedColumn(new PackedReader(bytes), rowCount);
  }

  public ColumnReader readColumns() {
    return isPlain()
        ? new PlainColumnReader(bytes, rowCount, columnCount)
        : new PackedColumnReader(rowCount, columnCount, openColumns());
  }

  /**
   * Returns the packed matrix: this one if it is packed, and a plain one if packing saves nothing.
   */
  public FloatMatrix packColumns() {
    return isPlain()
        ? new FloatMatrix(
            FloatMatrixCodec.packMatrix(bytes, rowCount, columnCount), rowCount, columnCount)
        : this;
  }

  /** Returns the plain matrix, which is a view of this one if that is plain. */
  public ByteBuffer unpackRows() {
    return isPlain()
        ? bytes.slice().order(ByteOrder.LITTLE_ENDIAN)
        : FloatMatrixCodec.collectRows(readColumns());
  }

  /** Returns the plain matrix of the rows with the indexes {@code rows}. */
  public ByteBuffer selectRows(int[] rows) {
    if (isPlain()) {
      int rowBytes = columnCount * Double.BYTES;
      ByteBuffer selected = ByteBuffer.allocate(rows.length * rowBytes);
      for (int index = 0; index < rows.length; index++) {
        selected.put(index * rowBytes, bytes, rows[index] * rowBytes, rowBytes);
      }
      return selected;
    }
    return FloatMatrixCodec.collectRows(
        new ColumnReader(rows.length, columnCount) {
          private final PackedColumn column = openColumns();

          @Override
          public void readColumn(double[] values) {
            column.readNext();
            for (int index = 0; index < rows.length; index++) {
              values[index] = column.readValue(rows[index]);
            }
          }
        });
  }

  /** Like {@link #selectRows}, but packed columns stay packed unless that takes more bytes. */
  public ByteBuffer selectPackedRows(int[] rows) {
    if (isPlain() || rows.length == 0) {
      return selectRows(rows);
    }
    PackedWriter writer = new PackedWriter(estimateBytes(rows.length));
    FloatColumnEncoder encoder = FloatColumnEncoder.getThreadEncoder(rows.length);
    PackedColumn column = openColumns();
    for (int index = 0; index < columnCount; index++) {
      column.readNext();
      encoder.writeRows(column, rows, writer);
    }
    return writer.getSize() < FloatMatrixCodec.countPlainBytes(rows.length, columnCount)
        ? writer.viewBytes()
        : selectRows(rows);
  }

  /**
   * Returns a packed or plain matrix of the rows from {@code firstRows[i]} up to {@code firstRows[i
   * + 1]}, for each i. Packed columns keep their transforms, so no value is converted.
   */
  public List<ByteBuffer> splitRows(int[] firstRows) {
    if (isPlain()) {
      return splitPlainRows(firstRows);
    }
    PackedWriter[] writers = new PackedWriter[firstRows.length - 1];
    for (int part = 0; part < writers.length; part++) {
      writers[part] = new PackedWriter(estimateBytes(firstRows[part + 1] - firstRows[part]));
    }
    FloatColumnEncoder encoder = FloatColumnEncoder.getThreadEncoder(rowCount);
    PackedColumn column = openColumns();
    for (int index = 0; index < columnCount; index++) {
      column.readNext();
      encoder.writeSlices(column, firstRows, writers);
    }
    List<ByteBuffer> parts = new ArrayList<>();
    for (int part = 0; part < writers.length; part++) {
      int partRowCount = firstRows[part + 1] - firstRows[part];
      if (writers[part].getSize() >= FloatMatrixCodec.countPlainBytes(partRowCount, columnCount)) {
        return splitPlainRows(firstRows);
      }
      parts.add(writers[part].viewBytes());
    }
    return parts;
  }

  /**
   * Returns whether the magnitude of a value exceeds {@code maxMagnitude}; that of NaN does not.
   */
  public boolean exceedsMagnitude(double maxMagnitude) {
    if (isPlain()) {
      return exceedsMagnitude(unpackRows().asDoubleBuffer(), maxMagnitude);
    }
    PackedColumn column = openColumns();
    for (int index = 0; index < columnCount; index++) {
      column.readNext();
      if (column.computeMagnitudeBound() > maxMagnitude) {
        double[] values = new double[rowCount + ColumnReader.PADDING];
        new PackedColumnReader(rowCount, 1, column).decodeColumn(values);
        if (exceedsMagnitude(DoubleBuffer.wrap(values, 0, rowCount), maxMagnitude)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean exceedsMagnitude(DoubleBuffer values, double maxMagnitude) {
    for (int index = 0; index < values.limit(); index++) {
      if (Math.abs(values.get(index)) > maxMagnitude) {
        return true;
      }
    }
    return false;
  }

  /** Returns a capacity that usually suffices for so many of the packed rows. */
  private int estimateBytes(int partRowCount) {
    long codeBytes = (long) bytes.remaining() * partRowCount / Math.max(1, rowCount);
    return (int) codeBytes + 12 * columnCount + CodePacker.SPARE_BYTES;
  }

  private List<ByteBuffer> splitPlainRows(int[] firstRows) {
    ByteBuffer rows = unpackRows();
    int rowBytes = columnCount * Double.BYTES;
    List<ByteBuffer> parts = new ArrayList<>();
    for (int part = 0; part + 1 < firstRows.length; part++) {
      int start = firstRows[part] * rowBytes;
      parts.add(rows.slice(start, firstRows[part + 1] * rowBytes - start));
    }
    return parts;
  }
}
