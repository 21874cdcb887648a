package io.ecstream.cli.run;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * How long after an event its label is known.
 *
 * @param amount seconds if {@code isDuration}, and otherwise events
 */
record LabelDelay(double amount, boolean isDuration) {
  static final LabelDelay NONE = new LabelDelay(0, false);

  /** Parses a count such as 500, or a duration such as 90m. */
  static final class Converter implements ITypeConverter<LabelDelay> {
    private static final Pattern FORMAT = Pattern.compile("(\\d+(?:\\.\\d+)?)([smhd]?)");
    private static final Map<String, Integer> UNIT_SECONDS =
        Map.of("s", 1, "m", 60, "h", 3600, "d", 86_400);

    @Override
    public LabelDelay convert(String text) {
      Matcher matcher = FORMAT.matcher(text);
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "found '%s'; expected a number of events, or a duration such as 30s, 15m, 3h or 2d"
                .formatted(text));
      }
      String unit = matcher.group(2);
      return new LabelDelay(
          Double.parseDouble(matcher.group(1)) * UNIT_SECONDS.getOrDefault(unit, 1),
          !unit.isEmpty());
    }
  }
}
