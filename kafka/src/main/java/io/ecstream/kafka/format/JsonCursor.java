package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberInput;
import io.ecstream.packing.Decimals;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads tokens of JSON text in place. After a failed read, {@code offset} is unspecified. */
final class JsonCursor {

  /** Within Jackson's limits for numbers and names. */
  private static final int MAX_TOKEN_BYTES = 1000;

  private final byte[] text;
  private int offset;

  /** The digits of the current number. It overflows above 18 digits. */
  private long significand;

  JsonCursor(byte[] text) {
    this.text = text;
  }

  int getOffset() {
    return offset;
  }

  boolean skipBytes(byte[] expected) {
    int end = offset + expected.length;
    boolean isMatch =
        end <= text.length && Arrays.equals(text, offset, end, expected, 0, expected.length);
    if (isMatch) {
      offset = end;
    }
    return isMatch;
  }

  /** Also skips the surrounding whitespace. */
  boolean skipPunctuation(char expected) {
    skipWhitespace();
    boolean isMatch = skipByte(expected);
    skipWhitespace();
    return isMatch;
  }

  /** Returns null unless a string of valid UTF-8 without escapes follows. */
  @Nullable String readString() {
    if (!skipByte('"')) {
      return null;
    }
    int start = offset;
    for (int next = peekByte(); next >= ' ' && next != '"' && next != '\\'; next = peekByte()) {
      offset++;
    }
    String value = new String(text, start, offset - start, UTF_8);
    return skipByte('"') && offset - start <= MAX_TOKEN_BYTES && value.indexOf('\ufffd') < 0
        ? value
        : null;
  }

  /** Returns NaN unless a number follows. */
  double readNumber() {
    int start = offset;
    boolean isNegative = skipByte('-');
    boolean startsWithZero = peekByte() == '0';
    significand = 0;
    int integerDigitCount = readDigits();
    boolean hasFraction = skipByte('.');
    int fractionDigitCount = hasFraction ? readDigits() : 0;
    boolean hasExponent = skipByte('e') || skipByte('E');
    if (hasExponent && !skipByte('-')) {
      skipByte('+');
    }
    if (integerDigitCount == 0
        || (startsWithZero && integerDigitCount > 1)
        || (hasFraction && fractionDigitCount == 0)
        || (hasExponent && readDigits() == 0)
        || offset - start > MAX_TOKEN_BYTES) {
      return Double.NaN;
    }
    double magnitude =
        hasExponent
            ? Double.NaN
            : Decimals.convertDecimal(
                significand, integerDigitCount + fractionDigitCount, fractionDigitCount);
    if (Double.isNaN(magnitude)) {
      return NumberInput.parseDouble(new String(text, start, offset - start, UTF_8), true);
    }
    return isNegative ? -magnitude : magnitude;
  }

  /** Returns the next byte as an unsigned value, or -1 at the end. */
  int peekByte() {
    return offset < text.length ? Byte.toUnsignedInt(text[offset]) : -1;
  }

  /** Appends digits to {@code significand}, and returns their count. */
  private int readDigits() {
    int start = offset;
    int end = start;
    long digits = significand;
    for (; end < text.length && text[end] >= '0' && text[end] <= '9'; end++) {
      digits = 10 * digits + (text[end] - '0');
    }
    significand = digits;
    offset = end;
    return end - start;
  }

  void skipWhitespace() {
    for (int next = peekByte();
        next == ' ' || next == '\n' || next == '\r' || next == '\t';
        next = peekByte()) {
      offset++;
    }
  }

  private boolean skipByte(char expected) {
    boolean isMatch = peekByte() == expected;
    if (isMatch) {
      offset++;
    }
    return isMatch;
  }
}
