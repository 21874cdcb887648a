package io.ecstream.core.numeric;

import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;

/** Little-endian views that leave the position and byte order of a caller's buffer unchanged. */
public final class LittleEndian {
  private LittleEndian() {}

  public static ByteBuffer allocateBytes(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static ByteBuffer viewBytes(ByteBuffer buffer) {
    return buffer.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  public static DoubleBuffer viewDoubles(ByteBuffer buffer) {
    return viewBytes(buffer).asDoubleBuffer();
  }

  public static ByteBuffer encodeDoubles(double... values) {
    ByteBuffer buffer = allocateBytes(values.length * Double.BYTES);
    buffer.asDoubleBuffer().put(values);
    return buffer;
  }

  public static double[] decodeDoubles(ByteBuffer buffer) {
    double[] values = new double[countRows(buffer, 1)];
    viewDoubles(buffer).get(values);
    return values;
  }

  /** Returns the columns of row-major, standardized {@code rows}. */
  public static StandardizedColumns readColumns(ByteBuffer rows, int featureCount) {
    return StandardizedColumns.viewMatrix(
        new FloatMatrix(rows, countRows(rows, featureCount), featureCount));
  }

  /** Returns the number of rows of {@code featureCount} float64 values in {@code rows}. */
  public static int countRows(ByteBuffer rows, int featureCount) {
    if (featureCount < 1 || rows.remaining() % (featureCount * Double.BYTES) != 0) {
      throw new IllegalArgumentException(
          "%d bytes are not a whole number of rows of %d float64 values"
              .formatted(rows.remaining(), featureCount));
    }
    return rows.remaining() / (featureCount * Double.BYTES);
  }
}
