package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A parity piece and its wire format. A parity row is the sum of its limb rows; a limb row is one
 * 48-bit integer for each feature, times a shared power of two. Little-endian:
 *
 * <pre>
 * int32    feature count n
 * int32    stripe count s, or -1 for a replica, whose float64 rows follow instead of the rest
 * int32    limb row count l
 * int32[]  l * n high parts of the limbs
 * uint16[] l * n low parts
 * int16[]  l exponents
 * uint8[]  s counts of limb rows
 * </pre>
 *
 * Each section is a plane of one type, so that it moves in one bulk copy.
 */
final class ParityPiece {
  static final int LIMB_BITS = Integer.SIZE + Character.SIZE;

  private static final int FEATURE_COUNT_OFFSET = 0;
  private static final int STRIPE_COUNT_OFFSET = 4;
  private static final int LIMB_ROW_COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 12;
  private static final int REPLICA_MARKER = -1;

  /** The largest exponent at which every limb is a finite float64. */
  private static final int MAX_FINITE_EXPONENT = Double.MAX_EXPONENT - LIMB_BITS;

  private int featureCount;
  private int limbRowCount;
  private int[] highParts = {};
  private char[] lowParts = {};
  private short[] exponents = {};
  private byte[] limbRowCounts = {};

  private static long computeByteCount(int featureCount, int stripeCount, int limbRowCount) {
    long limbRowBytes = (long) featureCount * (LIMB_BITS / Byte.SIZE) + Short.BYTES;
    return HEADER_BYTES + limbRowCount * limbRowBytes + stripeCount;
  }

  /** Returns {@code count} views of one copy of {@code rows}, or none if it is too large. */
  static List<ByteBuffer> writeReplicas(
      ByteBuffer rows, int featureCount, int count, int maxPieceBytes) {
    List<ByteBuffer> replicas = new ArrayList<>(count);
    if (HEADER_BYTES + rows.remaining() <= maxPieceBytes) {
      ByteBuffer piece = LittleEndian.allocateBytes(HEADER_BYTES + rows.remaining());
      piece.putInt(FEATURE_COUNT_OFFSET, featureCount).putInt(STRIPE_COUNT_OFFSET, REPLICA_MARKER);
      piece.put(HEADER_BYTES, rows, rows.position(), rows.remaining());
      while (replicas.size() < count) {
        replicas.add(LittleEndian.viewBytes(piece));
      }
    }
    return replicas;
  }

  static boolean isReplica(ByteBuffer piece) {
    return LittleEndian.viewBytes(piece).getInt(STRIPE_COUNT_OFFSET) == REPLICA_MARKER;
  }

  static ByteBuffer getReplicaRows(ByteBuffer piece) {
    return piece.slice().position(HEADER_BYTES);
  }

  /** Replaces the content with that of {@code piece}. */
  void readBytes(ByteBuffer piece, int featureCount) {
    ByteBuffer source = LittleEndian.viewBytes(piece);
    int stripeCount = source.getInt(STRIPE_COUNT_OFFSET);
    int limbRowCount = source.getInt(LIMB_ROW_COUNT_OFFSET);
    if (source.getInt(FEATURE_COUNT_OFFSET) != featureCount
        || (stripeCount | limbRowCount) < 0
        || computeByteCount(featureCount, stripeCount, limbRowCount) != source.remaining()) {
      throw new IllegalArgumentException(
          "parityPiece of %d bytes is not a parity piece of %d features"
              .formatted(piece.remaining(), featureCount));
    }
    resetPiece(featureCount, stripeCount);
    resizeLimbRows(limbRowCount);
    int limbCount = limbRowCount * featureCount;
    source.position(HEADER_BYTES).asIntBuffer().get(highParts, 0, limbCount);
    skipBytes(source, limbCount * Integer.BYTES).asCharBuffer().get(lowParts, 0, limbCount);
    skipBytes(source, limbCount * Character.BYTES).asShortBuffer().get(exponents, 0, limbRowCount);
    skipBytes(source, limbRowCount * Short.BYTES).get(limbRowCounts);
  }

  ByteBuffer toBytes() {
    int limbCount = limbRowCount * featureCount;
    ByteBuffer target = LittleEndian.allocateBytes((int) getByteCount());
    target.putInt(FEATURE_COUNT_OFFSET, featureCount);
    target.putInt(STRIPE_COUNT_OFFSET, getStripeCount());
    target.putInt(LIMB_ROW_COUNT_OFFSET, limbRowCount);
    target.position(HEADER_BYTES).asIntBuffer().put(highParts, 0, limbCount);
    skipBytes(target, limbCount * Integer.BYTES).asCharBuffer().put(lowParts, 0, limbCount);
    skipBytes(target, limbCount * Character.BYTES).asShortBuffer().put(exponents, 0, limbRowCount);
    return skipBytes(target, limbRowCount * Short.BYTES).put(limbRowCounts).rewind();
  }

  long getByteCount() {
    return computeByteCount(featureCount, limbRowCounts.length, limbRowCount);
  }

  int getStripeCount() {
    return limbRowCounts.length;
  }

  int countLimbRows(int stripe) {
    return limbRowCounts[stripe];
  }

  /** Makes every parity row zero, and keeps the planes for reuse. */
  void resetPiece(int featureCount, int stripeCount) {
    this.featureCount = featureCount;
    limbRowCount = 0;
    limbRowCounts = new byte[stripeCount];
  }

  /** Appends a limb row to {@code stripe}, after which no stripe has one yet. */
  void addLimbRow(int stripe, long[] limbs, int limbOffset, int exponent) {
    int offset = limbRowCount * featureCount;
    resizeLimbRows(limbRowCount + 1);
    for (int column = 0; column < featureCount; column++) {
      highParts[offset + column] = (int) (limbs[limbOffset + column] >> Character.SIZE);
      lowParts[offset + column] = (char) limbs[limbOffset + column];
    }
    exponents[limbRowCount - 1] = (short) exponent;
    limbRowCounts[stripe]++;
  }

  /** Fills {@code values} and returns n, such that the limb row is {@code values * 2^n}. */
  int getLimbRow(int limbRow, double[] values) {
    int appliedExponent = Math.min(exponents[limbRow], MAX_FINITE_EXPONENT);
    double unit = Float64.computePowerOfTwo(appliedExponent);
    int offset = limbRow * featureCount;
    for (int column = 0; column < values.length; column++) {
      long limb = (long) highParts[offset + column] << Character.SIZE | lowParts[offset + column];
      values[column] = (double) limb * unit;
    }
    return exponents[limbRow] - appliedExponent;
  }

  private void resizeLimbRows(int count) {
    limbRowCount = count;
    if (count > exponents.length) {
      exponents = Arrays.copyOf(exponents, Math.max(count, 2 * exponents.length));
    }
    if (count * featureCount > highParts.length) {
      highParts = Arrays.copyOf(highParts, Math.max(count * featureCount, 2 * highParts.length));
      lowParts = Arrays.copyOf(lowParts, highParts.length);
    }
  }

  private static ByteBuffer skipBytes(ByteBuffer buffer, int byteCount) {
    return buffer.position(buffer.position() + byteCount);
  }
}
