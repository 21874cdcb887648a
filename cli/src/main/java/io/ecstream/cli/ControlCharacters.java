package io.ecstream.cli;

import java.util.regex.Pattern;

/** Makes names that clients have chosen safe to print on a terminal. */
public final class ControlCharacters {
  /** Controls, line separators, and the bidirectional overrides and isolates. */
  private static final String CHARACTER_CLASS = "[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]";

  private static final Pattern TEXT_PATTERN = Pattern.compile(CHARACTER_CLASS);
  private static final Pattern JSON_PATTERN = Pattern.compile("(?!\\n)" + CHARACTER_CLASS);

  private ControlCharacters() {}

  /** Replaces each control character with its JSON escape sequence. */
  public static String escapeText(String text) {
    return escapeMatches(TEXT_PATTERN, text);
  }

  /** Escapes the control characters that JSON permits in strings, without changing the values. */
  public static String escapeJson(String document) {
    return escapeMatches(JSON_PATTERN, document);
  }

  private static String escapeMatches(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}
