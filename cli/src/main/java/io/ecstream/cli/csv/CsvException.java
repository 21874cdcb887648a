package io.ecstream.cli.csv;

/** A CSV file cannot be read. The message names the file, the line and the cause. */
public final class CsvException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public CsvException(String message) {
    super(message);
  }

  public CsvException(String inputName, long line, String reason) {
    super("%s, line %d: %s".formatted(inputName, line, reason));
  }
}
