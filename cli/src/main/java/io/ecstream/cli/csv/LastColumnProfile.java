package io.ecstream.cli.csv;

/**
 * The shortest values in the last column of some rows. A line that is cut within its last value
 * still parses, so only a comparison with these reveals it.
 */
final class LastColumnProfile {
  private static final int MIN_ROW_COUNT_FOR_MARK = 2;

  /** A complete value is shorter than this many earlier ones with a probability below 5%. */
  private static final int MIN_ROW_COUNT_FOR_LENGTH = 20;

  private long rowCount;
  private boolean hasEmptyValue;
  private int minLength = Integer.MAX_VALUE;
  private int minFractionLength = Integer.MAX_VALUE;

  void addValue(CharSequence value) {
    rowCount++;
    if (value.isEmpty()) {
      hasEmptyValue = true;
      return;
    }
    minLength = Math.min(minLength, value.length());
    minFractionLength = Math.min(minFractionLength, measureFraction(value));
  }

  void addProfile(LastColumnProfile other) {
    rowCount += other.rowCount;
    hasEmptyValue |= other.hasEmptyValue;
    minLength = Math.min(minLength, other.minLength);
    minFractionLength = Math.min(minFractionLength, other.minFractionLength);
  }

  /** Returns whether {@code value}, or its fraction, is shorter than in every added value. */
  boolean isValueTooShort(CharSequence value) {
    if (value.isEmpty()) {
      return rowCount >= MIN_ROW_COUNT_FOR_LENGTH && !hasEmptyValue;
    }
    int fractionLength = measureFraction(value);
    boolean hasShortFraction =
        fractionLength < minFractionLength && minFractionLength != Integer.MAX_VALUE;
    boolean isShort = value.length() < minLength && minLength != Integer.MAX_VALUE;
    return rowCount >= MIN_ROW_COUNT_FOR_LENGTH
        ? hasShortFraction || isShort
        : rowCount >= MIN_ROW_COUNT_FOR_MARK && hasShortFraction && fractionLength == 0;
  }

  /**
   * Returns the number of characters after the last point or comma; 0 if there is none. A value
   * without a digit, such as NA, has no fraction to compare and gives {@link Integer#MAX_VALUE}.
   */
  private static int measureFraction(CharSequence value) {
    boolean hasDigit = false;
    for (int index = value.length() - 1; index >= 0; index--) {
      char character = value.charAt(index);
      if (character == '.' || character == ',') {
        return value.length() - 1 - index;
      }
      hasDigit |= character >= '0' && character <= '9';
    }
    return hasDigit ? 0 : Integer.MAX_VALUE;
  }
}
