package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Packs int64 values. Data of exactly the unpacked size is the unpacked column itself. Otherwise:
 *
 * <pre>
 * uint8   0, then a block of the values; or
 * uint8   1, then the first value as a zigzag varint and a block of the n - 1 differences
 * </pre>
 */
public final class IntegerColumnCodec {
  private static final int VALUES = 0;
  private static final int DIFFERENCES = 1;

  private IntegerColumnCodec() {}

  /** Returns the packed column, which is a view of {@code column} if packing saves nothing. */
  public static ByteBuffer packColumn(ByteBuffer column) {
    ByteBuffer source = column.slice().order(ByteOrder.LITTLE_ENDIAN);
    long[] values = new long[source.remaining() / Long.BYTES];
    if (values.length == 0) {
      return source;
    }
    source.asLongBuffer().get(values);
    PackedWriter direct = new PackedWriter(values.length * Integer.BYTES);
    direct.writeByte(VALUES);
    direct.writeBlock(values, values.length);

    PackedWriter differences = new PackedWriter(direct.getSize());
    differences.writeByte(DIFFERENCES);
    differences.writeSignedVarint(values[0]);
    for (int row = 1; row < values.length; row++) {
      values[row - 1] = values[row] - values[row - 1];
    }
    differences.writeBlock(values, values.length - 1);

    PackedWriter smaller = differences.getSize() < direct.getSize() ? differences : direct;
    return smaller.getSize() < source.remaining() ? smaller.toBuffer() : source;
  }

  /** Throws like {@link #unpackColumn}, but reads no codes, since all are valid. */
  public static void validateColumn(ByteBuffer packed, int rowCount) {
    if (isPlain(packed, rowCount)) {
      return;
    }
    PackedReader reader = new PackedReader(packed);
    if (readEncoding(reader, rowCount) == VALUES) {
      reader.viewBlock(rowCount);
    } else {
      reader.readSignedVarint();
      reader.viewBlock(rowCount - 1);
    }
    reader.requireEnd();
  }

  /** Returns the {@code rowCount} values, as a view of {@code packed} if that is plain. */
  public static ByteBuffer unpackColumn(ByteBuffer packed, int rowCount) {
    if (isPlain(packed, rowCount)) {
      return packed.slice().order(ByteOrder.LITTLE_ENDIAN);
    }
    PackedReader reader = new PackedReader(packed);
    ByteBuffer column =
        ByteBuffer.allocate(Math.multiplyExact(rowCount, Long.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (readEncoding(reader, rowCount) == VALUES) {
      column.asLongBuffer().put(reader.readBlock(rowCount));
    } else {
      long value = reader.readSignedVarint();
      column.putLong(value);
      for (long difference : reader.readBlock(rowCount - 1)) {
        value += difference;
        column.putLong(value);
      }
    }
    reader.requireEnd();
    return column.rewind();
  }

  private static boolean isPlain(ByteBuffer packed, int rowCount) {
    return packed.remaining() == (long) rowCount * Long.BYTES;
  }

  private static int readEncoding(PackedReader reader, int rowCount) {
    return reader.readCount("the integer encoding", Math.min(DIFFERENCES, rowCount));
  }
}
