package io.ecstream.client;

import io.ecstream.protocol.v1.HistoryToken;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a {@link HistoryToken}, which the Python client shares. */
final class HistoryTokens {
  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18}):([0-9a-f]{16})");

  private HistoryTokens() {}

  static String formatToken(HistoryToken token) {
    return token.getEndOffset() == 0
        ? ""
        : token.getEndOffset() + ":%016x".formatted(token.getResultToken());
  }

  static HistoryToken parseToken(String text) {
    if (text.isEmpty()) {
      return HistoryToken.getDefaultInstance();
    }
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "historyToken must be a value of getHistoryToken, found '%.80s'".formatted(text));
    }
    return HistoryToken.newBuilder()
        .setEndOffset(Long.parseLong(matcher.group(1)))
        .setResultToken(Long.parseUnsignedLong(matcher.group(2), 16))
        .build();
  }
}
