package io.ecstream.cli.csv;

import java.time.Duration;
import java.time.Instant;

/** Tests whether the numbers of a column, from a minimum to a maximum, are in 2005 to 2059. */
public final class TimeRanges {
  public static final double DAYS_PER_SECOND = 1.0 / Duration.ofDays(1).toSeconds();

  private static final long MIN_EPOCH_SECONDS =
      Instant.parse("2005-01-01T00:00:00Z").getEpochSecond();
  private static final long MAX_EPOCH_SECONDS =
      Instant.parse("2060-01-01T00:00:00Z").getEpochSecond();

  /** A spreadsheet stores a date as a serial: the number of days since 1899-12-30. */
  private static final double UNIX_EPOCH_DATE_SERIAL = 25_569;

  private TimeRanges() {}

  /** Returns false for an empty range, whose {@code min} exceeds its {@code max}. */
  public static boolean holdsUnixTimes(double min, double max, double unitsPerSecond) {
    return min <= max
        && min / unitsPerSecond >= MIN_EPOCH_SECONDS
        && max / unitsPerSecond < MAX_EPOCH_SECONDS;
  }

  public static boolean holdsDateSerials(double min, double max) {
    return holdsUnixTimes(
        min - UNIX_EPOCH_DATE_SERIAL, max - UNIX_EPOCH_DATE_SERIAL, DAYS_PER_SECOND);
  }
}
