package io.ecstream.cli;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option's value such as {@code 30s}, {@code 5m}, {@code 12h} or {@code 7d}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("[0-9]{1,7}[smhd]")) {
      throw new TypeConversionException(
          "'%s' is not an integer followed by s, m, h or d".formatted(text));
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
