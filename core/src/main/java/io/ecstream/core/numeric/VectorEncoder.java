package io.ecstream.core.numeric;

import io.ecstream.packing.PackedWriter;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Writes the bytes of {@link PackedWriter#writeSignedBlock} on the Vector API. A lane computes the
 * bytes that start within its code, and one permutation makes those of all lanes adjacent.
 */
final class VectorEncoder {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);
  private static final int LANE_COUNT = LONGS.length();

  /** This many codes take a whole number of bytes, which is their width. */
  private static final int GROUP_SIZE = Byte.SIZE;

  /** With this width, a byte has bits of at most two codes. */
  private static final int MIN_WIDTH = Byte.SIZE;

  /** The padding of the last group, and one vector. */
  private static final int SPARE_BYTES = 2 * GROUP_SIZE * Long.BYTES;

  /** For each width and each vector of a group: the byte of a lane that each output byte is. */
  private static final byte[] BYTE_INDEXES = new byte[Long.SIZE * GROUP_SIZE * Long.BYTES];

  /** For each width and each code of a group: the number of its bits in an earlier lane's byte. */
  private static final long[] SKIPPED_BITS = new long[Long.SIZE * GROUP_SIZE];

  static {
    for (int index = 0; index < SKIPPED_BITS.length; index++) {
      int width = index / GROUP_SIZE;
      int code = index % GROUP_SIZE;
      int lane = code % LANE_COUNT;
      SKIPPED_BITS[index] = Math.floorMod(-code * width, Byte.SIZE);
      int start = (index - lane) * Long.BYTES - countBytes(code - lane, width);
      for (int offset = countBytes(code, width); offset < countBytes(code + 1, width); offset++) {
        BYTE_INDEXES[start + offset] =
            (byte) (lane * Long.BYTES + offset - countBytes(code, width));
      }
    }
  }

  private VectorEncoder() {}

  /** Does {@link DigitPlanes#findBitTransitions}. */
  static long findBitTransitions(long[] digits, int length) {
    LongVector transitions = LongVector.zero(LONGS);
    for (int index = 0; index < length; index += LANE_COUNT) {
      LongVector digit = LongVector.fromArray(LONGS, digits, index);
      transitions = digit.lanewise(VectorOperators.XOR, digit.add(digit)).or(transitions);
    }
    return LongVector.zero(LONGS).or(transitions).reduceLanes(VectorOperators.OR);
  }

  /** {@code values} has one element more than the aligned {@code count}. */
  static void writeSignedBlock(
      long[] values, int count, int shift, int width, PackedWriter writer) {
    if (width < MIN_WIDTH) {
      writer.writeSignedBlock(values, count, shift, width);
      return;
    }
    int length = Kernels.alignLength(count);
    long base = -1L << (width - 1 + shift);
    int offset = writer.appendCodeSpace(count, width, SPARE_BYTES);
    writeCodes(values, length, base, shift, width, writer.getArray(), offset);
    // Clears the bits of the last byte that belong to no code.
    long bitCount = (long) count * width;
    writer.getArray()[offset + (int) (bitCount >>> 3)] &= (byte) ((1 << (bitCount & 7)) - 1);
  }

  /** Overwrites up to {@link #SPARE_BYTES} after the codes. */
  static void writeCodes(
      long[] values, int length, long base, int shift, int width, byte[] target, int offset) {
    for (int index = 0; index < length; index += LANE_COUNT) {
      int tableIndex = width * GROUP_SIZE + (index & (GROUP_SIZE - 1));
      LongVector skippedBits = LongVector.fromArray(LONGS, SKIPPED_BITS, tableIndex);
      LongVector codes = LongVector.fromArray(LONGS, values, index).sub(base);
      LongVector nextCodes = LongVector.fromArray(LONGS, values, index + 1).sub(base);
      LongVector words =
          codes
              .lanewise(VectorOperators.LSHR, skippedBits.add(shift))
              .or(
                  nextCodes
                      .lanewise(VectorOperators.LSHR, shift)
                      .lanewise(
                          VectorOperators.LSHL,
                          LongVector.broadcast(LONGS, width).sub(skippedBits)));
      ByteVector.fromArray(BYTES, BYTE_INDEXES, tableIndex * Long.BYTES)
          .selectFrom(words.reinterpretAsBytes())
          .intoArray(target, offset + countBytes(index, width));
    }
  }

  private static int countBytes(int codeCount, int width) {
    return (codeCount * width + Byte.SIZE - 1) >>> 3;
  }
}
