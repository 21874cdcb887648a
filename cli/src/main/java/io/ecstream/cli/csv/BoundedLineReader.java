package io.ecstream.cli.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** A reader whose {@link #readLine} refuses a line that would exhaust the heap. */
final class BoundedLineReader extends BufferedReader {
  static final int MAX_LINE_CHARS = 8 << 20;

  private final String inputName;
  private long lineCount;

  BoundedLineReader(String inputName, Reader characters) {
    super(characters);
    this.inputName = inputName;
  }

  @Override
  public @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    lineCount++;
    int character = read();
    for (; character >= 0 && character != '\n' && character != '\r'; character = read()) {
      if (line.length() == MAX_LINE_CHARS) {
        throw new CsvException(
            inputName,
            lineCount,
            "the line exceeds %d characters; check that the input is a CSV with line breaks"
                .formatted(MAX_LINE_CHARS));
      }
      line.append((char) character);
    }
    if (character == '\r') {
      mark(1);
      if (read() != '\n') {
        reset();
      }
    }
    return character < 0 && line.isEmpty() ? null : line.toString();
  }
}
