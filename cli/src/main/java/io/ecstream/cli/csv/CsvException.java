package io.ecstream.cli.csv;

/** A CSV file cannot be read. The message names the file, the line and the cause. */
public class CsvException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final long line;

  public CsvException(String message) {
    super(message);
    this.line = -1;
  }

  public CsvException(String inputName, long line, String reason) {
    super("%s, line %d: %s".formatted(inputName, line, reason));
    this.line = line;
  }

  /** Returns the line of the fault, or -1 if it has none. */
  long getLine() {
    return line;
  }
}
