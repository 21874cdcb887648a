package io.ecstream.cli.csv;

/**
 * Finds the quotes, line breaks and NULs in a range of a buffer. It searches a copy in a {@link
 * String}, whose {@code indexOf} is vectorized, unlike a loop over the characters.
 */
final class SyntaxSearch {
  private final String text;
  private final int start;

  // The buffer index of the next occurrence, or the end of the range; -1 before the first search.
  private int quoteIndex = -1;
  private int carriageReturnIndex = -1;
  private int lineFeedIndex = -1;
  private int nulIndex = -1;

  SyntaxSearch(char[] buffer, int start, int length) {
    this.text = new String(buffer, start, length);
    this.start = start;
  }

  /**
   * Returns the first buffer index from {@code fromIndex} that has a quote, CR, LF or NUL, or else
   * the end of the range. {@code fromIndex} must not decrease between calls.
   */
  int findNextIndex(int fromIndex) {
    if (quoteIndex < fromIndex) {
      quoteIndex = findCharacter('"', fromIndex);
    }
    if (carriageReturnIndex < fromIndex) {
      carriageReturnIndex = findCharacter('\r', fromIndex);
    }
    if (lineFeedIndex < fromIndex) {
      lineFeedIndex = findCharacter('\n', fromIndex);
    }
    if (nulIndex < fromIndex) {
      nulIndex = findCharacter('\0', fromIndex);
    }
    return Math.min(Math.min(quoteIndex, nulIndex), Math.min(carriageReturnIndex, lineFeedIndex));
  }

  private int findCharacter(char character, int fromIndex) {
    int index = text.indexOf(character, fromIndex - start);
    return start + (index < 0 ? text.length() : index);
  }
}
