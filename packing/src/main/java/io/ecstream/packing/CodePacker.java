package io.ecstream.packing;

import static io.ecstream.packing.PackedWriter.LONGS;

/**
 * Writes the bits of an integer block. Eight codes take a whole number of bytes, so each such group
 * is written without the state of the previous one. Codes are joined by addition, which lets one
 * subtraction remove the base from all of them.
 */
final class CodePacker {
  /** The bytes after the codes that {@link #packCodes} may overwrite. */
  static final int SPARE_BYTES = 2 * Long.BYTES;

  private static final int GROUP_SIZE = Byte.SIZE;

  /** Four codes of up to this width leave a bit of 64 unused. */
  private static final int MAX_QUAD_WIDTH = 15;

  /** Two codes of up to this width fit into 64 bits after the 6 bits of an incomplete byte. */
  private static final int MAX_PAIR_WIDTH = 29;

  private CodePacker() {}

  /** Writes each {@code value - base} with {@code width} bits, which is at most 57, or 64. */
  static void packCodes(long[] values, int count, long base, int width, byte[] target, int offset) {
    if (width == 0) {
      return;
    }
    int groupCount = width == Long.SIZE ? 0 : count / GROUP_SIZE;
    if (width <= MAX_QUAD_WIDTH) {
      packQuads(values, groupCount * GROUP_SIZE, base, width, target, offset);
    } else if (width <= MAX_PAIR_WIDTH) {
      packPairs(values, groupCount * GROUP_SIZE, base, width, target, offset);
    } else {
      packWideCodes(values, groupCount * GROUP_SIZE, base, width, target, offset);
    }
    packRemainingCodes(
        values, groupCount * GROUP_SIZE, count, base, width, target, offset + groupCount * width);
  }

  private static void packQuads(
      long[] values, int count, long base, int width, byte[] target, int firstOffset) {
    long pairBase = base + (base << width);
    long quadBase = pairBase + (pairBase << (2 * width));
    int offset = firstOffset;
    for (int index = 0; index < count; index += GROUP_SIZE, offset += width) {
      long low = joinQuad(values, index, width) - quadBase;
      long high = joinQuad(values, index + 4, width) - quadBase;
      LONGS.set(target, offset, low | (high << (4 * width)));
      LONGS.set(target, offset + Long.BYTES, high >>> (Long.SIZE - 4 * width));
    }
  }

  private static void packPairs(
      long[] values, int count, long base, int width, byte[] target, int firstOffset) {
    long pairBase = base + (base << width);
    int pairWidth = 2 * width;
    int offset = firstOffset;
    for (int index = 0; index < count; index += GROUP_SIZE, offset += width) {
      long first = joinPair(values, index, width) - pairBase;
      long second = joinPair(values, index + 2, width) - pairBase;
      long third = joinPair(values, index + 4, width) - pairBase;
      long fourth = joinPair(values, index + 6, width) - pairBase;
      LONGS.set(target, offset, first);
      writeBits(target, offset, pairWidth, first, second, pairWidth);
      writeBits(target, offset, 2 * pairWidth, second, third, pairWidth);
      writeBits(target, offset, 3 * pairWidth, third, fourth, pairWidth);
    }
  }

  private static void packWideCodes(
      long[] values, int count, long base, int width, byte[] target, int firstOffset) {
    int offset = firstOffset;
    for (int index = 0; index < count; index += GROUP_SIZE, offset += width) {
      long previous = 0;
      for (int position = 0; position < GROUP_SIZE; position++) {
        long code = values[index + position] - base;
        writeBits(target, offset, position * width, previous, code, width);
        previous = code;
      }
    }
  }

  private static void packRemainingCodes(
      long[] values, int start, int end, long base, int width, byte[] target, int firstOffset) {
    int offset = firstOffset;
    long carry = 0;
    int carryBitCount = 0;
    for (int index = start; index < end; index++) {
      long word = carry | ((values[index] - base) << carryBitCount);
      LONGS.set(target, offset, word);
      int bitCount = carryBitCount + width;
      offset += bitCount >>> 3;
      carryBitCount = bitCount & 7;
      // Two shifts, because a single shift by 64 would leave the word unchanged.
      int halfShift = (bitCount - carryBitCount) >> 1;
      carry = word >>> halfShift >>> halfShift;
    }
  }

  private static long joinPair(long[] values, int index, int width) {
    return values[index] + (values[index + 1] << width);
  }

  private static long joinQuad(long[] values, int index, int width) {
    return joinPair(values, index, width) + (joinPair(values, index + 2, width) << (2 * width));
  }

  /** Writes {@code bits} after {@code previousBits}, which has {@code bitCount} of at least 8. */
  private static void writeBits(
      byte[] target, int offset, int bitOffset, long previousBits, long bits, int bitCount) {
    int shift = bitOffset & 7;
    LONGS.set(
        target,
        offset + (bitOffset >>> 3),
        (bits << shift) | (previousBits >>> (bitCount - shift)));
  }
}
