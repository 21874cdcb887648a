package io.ecstream.protocol;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/** The feature value of a hashed column: 2^40 plus the CRC-32 of the text's UTF-8 bytes. */
public final class TextHash {
  public static final int MAX_TEXT_BYTES = 1024;

  /** Keeps the hashes apart from the numbers that a client might send instead. */
  private static final double MIN_HASH = 0x1p40;

  private static final double MAX_HASH = MIN_HASH + 0xFFFF_FFFFL;

  private TextHash() {}

  /**
   * Returns the value to send for {@code text}, or NaN, the missing value, if it is empty.
   *
   * @throws InvalidEventException if {@code text} has more than {@link #MAX_TEXT_BYTES} bytes, or
   *     no UTF-8 encoding
   */
  public static double hashText(String text) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(text);
    } catch (IllegalArgumentException unpairedSurrogate) {
      throw new InvalidEventException(
          "the text has no UTF-8 encoding: " + unpairedSurrogate.getMessage());
    }
    if (byteCount > MAX_TEXT_BYTES) {
      throw new InvalidEventException(
          "the text has %d bytes, but the limit of a hashed value is %d"
              .formatted(byteCount, MAX_TEXT_BYTES));
    }
    CRC32 checksum = new CRC32();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return text.isEmpty() ? Double.NaN : MIN_HASH + (double) checksum.getValue();
  }

  /** Returns whether {@code value} is one that {@link #hashText} can return. */
  public static boolean isValid(double value) {
    return (value >= MIN_HASH && value <= MAX_HASH && value == Math.rint(value))
        || Double.isNaN(value);
  }
}
