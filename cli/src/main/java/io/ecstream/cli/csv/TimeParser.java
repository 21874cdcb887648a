package io.ecstream.cli.csv;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.util.Locale;

/** Parses the fields of a time column. */
final class TimeParser {
  /** A larger Unix time has a smaller unit: 1e11 s is in the year 5138, and 1e11 ms in 1973. */
  private static final double MAX_EPOCH_SECONDS = 1e11;

  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .appendOptional(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[XXX][X]")
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT);

  private TimeParser() {}

  /** Accepts ISO 8601, and a Unix time in seconds, milliseconds, microseconds or nanoseconds. */
  static double parseEpochSeconds(CsvRow row, int column) {
    String text = row.getText(column).strip();
    if (text.indexOf('-') > 0) {
      try {
        Instant time = FORMAT.parse(text, Instant::from);
        return time.toEpochMilli() / 1e3;
      } catch (DateTimeParseException _) {
        throw createException(row, column);
      }
    }
    try {
      double time = row.parseNumber(column);
      if (!Double.isFinite(time)) {
        throw createException(row, column);
      }
      while (time >= MAX_EPOCH_SECONDS) {
        time /= 1000;
      }
      return time;
    } catch (InvalidNumberException _) {
      throw createException(row, column);
    }
  }

  private static CsvException createException(CsvRow row, int column) {
    return row.createException(
        column, "is not a time; use a Unix time, or a form such as 2024-05-31 14:00:00");
  }
}
