package io.ecstream.packing;

/**
 * The bounds of some masked integers.
 *
 * @param usedBits their bitwise OR
 */
record MaskedRange(long min, long max, long usedBits) {
  /**
   * Measures {@code value & mask} for the first {@code count} of {@code values}; none give zeros.
   */
  static MaskedRange measureValues(long[] values, int count, long mask) {
    long min = count == 0 ? 0 : values[0] & mask;
    long max = min;
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index] & mask;
      min = Math.min(min, value);
      max = Math.max(max, value);
      usedBits |= value;
    }
    return new MaskedRange(min, max, usedBits);
  }
}
