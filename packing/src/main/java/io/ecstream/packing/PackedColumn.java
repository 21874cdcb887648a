package io.ecstream.packing;

import static io.ecstream.packing.FloatColumnFormat.BINARY_TRANSFORM;
import static io.ecstream.packing.FloatColumnFormat.MAX_DIGITS;
import static io.ecstream.packing.FloatColumnFormat.MAX_SHIFT;

/** The header of a column in the {@link FloatColumnFormat}, and a view of its codes. */
final class PackedColumn {
  private static final double MAX_DECIMAL_MAGNITUDE = 0x1p63;

  final int transform;
  final long[] table;
  final CodeBlock block;

  /** Reads the header and skips the codes. Any codes are valid, so nothing later can fail. */
  PackedColumn(PackedReader reader, int rowCount) {
    transform = reader.readByte();
    if (transform < BINARY_TRANSFORM) {
      PackedReader.requireAtMost("a digit count", transform, MAX_DIGITS);
    } else {
      PackedReader.requireAtMost("a shift", transform - BINARY_TRANSFORM, MAX_SHIFT);
    }
    table = new long[reader.readCount("a table size", rowCount)];
    for (int index = 0; index < table.length; index++) {
      table[index] = reader.readLong();
    }
    block = reader.viewBlock(rowCount);
  }

  /** Converts the first {@code count} of {@code codes}, which are of this column, to values. */
  void convertCodes(long[] codes, int count, double[] values) {
    if (transform >= BINARY_TRANSFORM) {
      convertBinaries(codes, count, block.base, transform - BINARY_TRANSFORM, values);
    } else {
      convertDecimals(codes, count, block.base, FloatColumnFormat.getPowerOfTen(transform), values);
    }
    if (table.length > 0) {
      applyTable(codes, count, table, values);
    }
  }

  /** Returns an upper bound of the magnitudes of the values other than NaN, from the header. */
  double computeMagnitudeBound() {
    double bound = transform < BINARY_TRANSFORM ? MAX_DECIMAL_MAGNITUDE : computeBinaryBound();
    for (long bits : table) {
      double magnitude = Math.abs(Double.longBitsToDouble(bits));
      if (magnitude > bound) {
        bound = magnitude;
      }
    }
    return bound;
  }

  /** Magnitudes order like their bits, unless the sum or the shift overflows. */
  private double computeBinaryBound() {
    int shift = transform - BINARY_TRANSFORM;
    long maxInteger = block.base + block.codeMask;
    boolean isFinite =
        Long.compareUnsigned(maxInteger, block.base) >= 0
            && maxInteger >>> 1 <= Double.doubleToRawLongBits(Double.MAX_VALUE) >>> shift;
    return isFinite ? Double.longBitsToDouble(maxInteger >>> 1 << shift) : Double.POSITIVE_INFINITY;
  }

  private static void convertDecimals(
      long[] codes, int count, long base, double power, double[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = (double) (base + codes[row]);
    }
    // A separate loop, because only AVX-512 can vectorize the conversion.
    if (power != 1) {
      for (int row = 0; row < count; row++) {
        values[row] /= power;
      }
    }
  }

  private static void convertBinaries(
      long[] codes, int count, long base, int shift, double[] values) {
    for (int row = 0; row < count; row++) {
      long integer = base + codes[row];
      values[row] = Double.longBitsToDouble((integer << 63) | (integer >>> 1 << shift));
    }
  }

  private static void applyTable(long[] codes, int count, long[] table, double[] values) {
    for (int row = 0; row < count; row++) {
      long code = codes[row];
      if (code < table.length && code >= 0) {
        values[row] = Double.longBitsToDouble(table[(int) code]);
      }
    }
  }
}
