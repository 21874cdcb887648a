package io.ecstream.packing;

/** The bounds of some integers. */
record IntegerRange(long min, long max) {
  /**
   * Measures the first {@code count} of {@code values}; none give zeros. Most columns span under 32
   * bits, whose minimum and maximum the JIT vectorizes without AVX-512 too.
   */
  static IntegerRange measureValues(long[] values, int count) {
    long base = count == 0 ? 0 : values[0];
    long biasedBits = 0;
    for (int index = 0; index < count; index++) {
      biasedBits |= values[index] - base - Integer.MIN_VALUE;
    }
    if (biasedBits >>> Integer.SIZE != 0) {
      return measureWideValues(values, count);
    }
    int minDifference = 0;
    int maxDifference = 0;
    for (int index = 0; index < count; index++) {
      int difference = (int) (values[index] - base);
      minDifference = Math.min(minDifference, difference);
      maxDifference = Math.max(maxDifference, difference);
    }
    boolean hasOverflow = base + minDifference > base + maxDifference;
    return hasOverflow
        ? measureWideValues(values, count)
        : new IntegerRange(base + minDifference, base + maxDifference);
  }

  private static IntegerRange measureWideValues(long[] values, int count) {
    MaskedRange range = MaskedRange.measureValues(values, count, -1);
    return new IntegerRange(range.min(), range.max());
  }
}
