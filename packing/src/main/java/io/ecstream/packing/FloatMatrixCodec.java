package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;

/**
 * Packs row-major float64 values column by column, in the {@link FloatColumnFormat}. Every bit
 * pattern returns unchanged. Data of exactly the unpacked size is the unpacked matrix itself, so
 * packing never adds a byte. Thread-safe.
 */
public final class FloatMatrixCodec {
  /** With fewer rows, the column headers take most of the saving. */
  private static final int MIN_PACKED_ROWS = 8;

  private static final ThreadLocal<PackedWriter> WRITERS =
      ThreadLocal.withInitial(() -> new PackedWriter(0));

  private FloatMatrixCodec() {}

  /** Returns the packed matrix, which is a view of {@code rows} if packing saves nothing. */
  public static ByteBuffer packMatrix(ByteBuffer rows, int rowCount, int columnCount) {
    if (!isPlain(rows, rowCount, columnCount)) {
      throw new IllegalArgumentException(
          "rows has %d bytes, which is not %d rows of %d float64 values"
              .formatted(rows.remaining(), rowCount, columnCount));
    }
    ByteBuffer source = rows.slice().order(ByteOrder.LITTLE_ENDIAN);
    return tryPackColumns(new PlainColumnReader(source, rowCount, columnCount)).orElse(source);
  }

  /** Returns the packed matrix of the rows of all {@code parts}, of which there is at least one. */
  public static FloatMatrix concatenateMatrices(List<FloatMatrix> parts) {
    ColumnReader columns = new ConcatenatedColumnReader(parts);
    ByteBuffer bytes =
        tryPackColumns(columns).orElseGet(() -> collectRows(new ConcatenatedColumnReader(parts)));
    return new FloatMatrix(bytes, columns.getRowCount(), columns.getColumnCount());
  }

  /** Returns the row-major matrix, which is a view of {@code packed} if that is plain. */
  public static ByteBuffer unpackMatrix(ByteBuffer packed, int rowCount, int columnCount) {
    return new FloatMatrix(packed, rowCount, columnCount).unpackRows();
  }

  /** Returns the row-major matrix of {@code columns}. */
  public static ByteBuffer collectRows(ColumnReader columns) {
    int columnCount = columns.getColumnCount();
    int rowCount = columns.getRowCount();
    double[] values = new double[rowCount + ColumnReader.PADDING];
    byte[] rows = new byte[Math.toIntExact(countPlainBytes(rowCount, columnCount))];
    for (int column = 0; column < columnCount; column++) {
      columns.readColumn(values);
      scatterColumn(values, rowCount, rows, column * Long.BYTES, columnCount * Long.BYTES);
    }
    return ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns whether {@code packed} is the unpacked matrix itself. */
  public static boolean isPlain(ByteBuffer packed, int rowCount, int columnCount) {
    return packed.remaining() == countPlainBytes(rowCount, columnCount);
  }

  static long countPlainBytes(int rowCount, int columnCount) {
    return (long) rowCount * columnCount * Long.BYTES;
  }

  /** Returns empty if packing saves nothing. */
  private static Optional<ByteBuffer> tryPackColumns(ColumnReader columns) {
    int rowCount = columns.getRowCount();
    int columnCount = columns.getColumnCount();
    if (rowCount < MIN_PACKED_ROWS) {
      return Optional.empty();
    }
    PackedWriter writer = WRITERS.get();
    writer.clearBytes();
    FloatColumnEncoder encoder = FloatColumnEncoder.getThreadEncoder(rowCount);
    double[] values = new double[rowCount + ColumnReader.PADDING];
    for (int column = 0; column < columnCount; column++) {
      columns.readColumn(values);
      encoder.writeColumn(values, rowCount, writer);
    }
    return writer.getSize() < countPlainBytes(rowCount, columnCount)
        ? Optional.of(writer.toBuffer())
        : Optional.empty();
  }

  private static void scatterColumn(
      double[] values, int rowCount, byte[] target, int firstOffset, int rowBytes) {
    for (int row = 0; row < rowCount; row++) {
      PackedWriter.LONGS.set(
          target, firstOffset + row * rowBytes, Double.doubleToRawLongBits(values[row]));
    }
  }
}
