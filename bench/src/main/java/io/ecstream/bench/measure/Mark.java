package io.ecstream.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A named time of a {@link RunClock}, such as that of a fault or a recovery. */
public record Mark(long timeNanos, String name) {
  private static final Pattern LINE = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s+(.+)");

  /**
   * Reads lines of a Unix time in seconds and a name. An unreadable file or a malformed line only
   * goes to {@code warnings}, because an exception would discard the completed measurement.
   *
   * @param startEpochSeconds the Unix time at which the run's clock was 0
   */
  public static List<Mark> readMarks(
      Path file, double startEpochSeconds, Consumer<String> warnings) {
    List<Mark> marks = new ArrayList<>();
    try {
      for (String line : Files.readAllLines(file)) {
        Matcher matcher = LINE.matcher(line.strip());
        if (matcher.matches()) {
          double seconds = Double.parseDouble(matcher.group(1)) - startEpochSeconds;
          marks.add(new Mark(Math.round(seconds * 1e9), matcher.group(2)));
        } else if (!line.isBlank()) {
          warnings.accept(
              "%s: ignoring '%s'; expected a Unix time in seconds and a name"
                  .formatted(file, line));
        }
      }
    } catch (IOException e) {
      warnings.accept("the figures lack the marks of %s: %s".formatted(file, e));
    }
    return marks;
  }
}
