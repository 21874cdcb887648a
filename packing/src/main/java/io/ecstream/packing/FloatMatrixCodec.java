package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Packs row-major float64 values column by column, in the {@link FloatColumnFormat}. Every bit
 * pattern returns unchanged. Data of exactly the unpacked size is the unpacked matrix itself, so
 * packing never adds a byte. Thread-safe.
 */
public final class FloatMatrixCodec {
  /** With fewer rows, the column headers take most of the saving. */
  private static final int MIN_PACKED_ROWS = 8;

  private static final ThreadLocal<FloatMatrixCodec> INSTANCES =
      ThreadLocal.withInitial(FloatMatrixCodec::new);

  private final PackedWriter writer = new PackedWriter(0);
  private FloatColumnEncoder encoder = new FloatColumnEncoder(0);
  private long[] valueBits = {};

  private FloatMatrixCodec() {}

  /** Returns the packed matrix, which is a view of {@code rows} if packing saves nothing. */
  public static ByteBuffer packMatrix(ByteBuffer rows, int rowCount, int columnCount) {
    if (!isPlain(rows, rowCount, columnCount)) {
      throw new IllegalArgumentException(
          "rows has %d bytes, which is not %d rows of %d float64 values"
              .formatted(rows.remaining(), rowCount, columnCount));
    }
    ByteBuffer source = rows.slice().order(ByteOrder.LITTLE_ENDIAN);
    return rowCount < MIN_PACKED_ROWS
        ? source
        : INSTANCES.get().packColumns(source, rowCount, columnCount);
  }

  /** Returns the row-major matrix, which is a view of {@code packed} if that is plain. */
  public static ByteBuffer unpackMatrix(ByteBuffer packed, int rowCount, int columnCount) {
    if (isPlain(packed, rowCount, columnCount)) {
      return packed.slice().order(ByteOrder.LITTLE_ENDIAN);
    }
    byte[] rows = new byte[Math.toIntExact(countPlainBytes(rowCount, columnCount))];
    unpackMatrix(packed, rowCount, columnCount, rows, 0);
    return ByteBuffer.wrap(rows).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Writes the row-major matrix to {@code target}, starting at {@code targetOffset}. */
  public static void unpackMatrix(
      ByteBuffer packed, int rowCount, int columnCount, byte[] target, int targetOffset) {
    if (isPlain(packed, rowCount, columnCount)) {
      packed.get(packed.position(), target, targetOffset, packed.remaining());
      return;
    }
    PackedReader reader = new PackedReader(packed);
    FloatColumnDecoder decoder = new FloatColumnDecoder(rowCount);
    for (int column = 0; column < columnCount; column++) {
      scatterColumn(
          decoder.readColumn(reader),
          target,
          targetOffset + column * Long.BYTES,
          columnCount * Long.BYTES);
    }
    reader.requireEnd();
  }

  /** Returns whether {@code packed} is the unpacked matrix itself. */
  public static boolean isPlain(ByteBuffer packed, int rowCount, int columnCount) {
    return packed.remaining() == countPlainBytes(rowCount, columnCount);
  }

  private static long countPlainBytes(int rowCount, int columnCount) {
    return (long) rowCount * columnCount * Long.BYTES;
  }

  private ByteBuffer packColumns(ByteBuffer rows, int rowCount, int columnCount) {
    if (valueBits.length < rowCount) {
      valueBits = new long[rowCount];
      encoder = new FloatColumnEncoder(rowCount);
    }
    writer.clearBytes();
    for (int column = 0; column < columnCount; column++) {
      gatherColumn(rows, rowCount, column * Long.BYTES, columnCount * Long.BYTES);
      encoder.writeColumn(valueBits, rowCount, writer);
    }
    return writer.getSize() < rows.remaining() ? writer.toBuffer() : rows;
  }

  private void gatherColumn(ByteBuffer rows, int rowCount, int firstOffset, int rowBytes) {
    for (int row = 0; row < rowCount; row++) {
      valueBits[row] = rows.getLong(firstOffset + row * rowBytes);
    }
  }

  private static void scatterColumn(long[] values, byte[] target, int firstOffset, int rowBytes) {
    for (int row = 0; row < values.length; row++) {
      PackedWriter.LONGS.set(target, firstOffset + row * rowBytes, values[row]);
    }
  }
}
