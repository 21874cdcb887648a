package io.ecstream.config;

import com.google.common.primitives.Longs;
import io.ecstream.core.plan.Plan;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys and values of {@link Settings}, in {@code cluster.yaml} and for {@code --set}. */
public final class SettingsFormat {
  static final String MAX_BACKLOG_BYTES = "backlog.max_bytes";
  private static final String PLAN = "plan";
  private static final String MAX_HEDGE_DELAY_MS = "hedge.max_delay_ms";
  static final List<String> KEYS = List.of(MAX_BACKLOG_BYTES, PLAN, MAX_HEDGE_DELAY_MS);

  private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB");
  private static final long MAX_BYTE_COUNT = 1L << 60;
  private static final long MAX_DELAY_MS = 60_000;

  private SettingsFormat() {}

  /** Returns {@code settings} with each {@code KEY=VALUE} of {@code assignments} applied. */
  public static Settings applyAssignments(Settings settings, List<String> assignments) {
    Settings result = settings;
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      try {
        if (parts.length != 2) {
          throw new IllegalArgumentException("expected KEY=VALUE");
        }
        result = applyValue(result, parts[0], parts[1]);
      } catch (IllegalArgumentException e) {
        throw new ConfigException("setting '" + assignment + "': " + e.getMessage(), e);
      }
    }
    return result;
  }

  static Settings applyValue(Settings settings, String key, String value) {
    long maxBacklogBytes = settings.maxBacklogBytes();
    Plan plan = settings.plan();
    Duration maxHedgeDelay = settings.maxHedgeDelay();
    switch (key) {
      case MAX_BACKLOG_BYTES -> maxBacklogBytes = parseByteCount(value);
      case PLAN -> plan = EnumNames.parse(Plan.class, value);
      case MAX_HEDGE_DELAY_MS ->
          maxHedgeDelay = Duration.ofMillis(parsePositiveLong(value, MAX_DELAY_MS));
      default ->
          throw new IllegalArgumentException(
              "unknown key '" + key + "'; expected one of " + String.join(", ", KEYS));
    }
    return new Settings(maxBacklogBytes, plan, maxHedgeDelay);
  }

  static Map<String, Object> toDocument(Settings settings) {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put(MAX_BACKLOG_BYTES, settings.maxBacklogBytes());
    document.put(PLAN, EnumNames.format(settings.plan()));
    document.put(MAX_HEDGE_DELAY_MS, settings.maxHedgeDelay().toMillis());
    return document;
  }

  /** Parses a positive size such as {@code 1000000} or {@code 64MiB}. */
  public static long parseByteCount(String text) {
    for (int index = 0; index < BYTE_UNITS.size(); index++) {
      String unit = BYTE_UNITS.get(index);
      if (text.endsWith(unit)) {
        int shift = 10 * (index + 1);
        String number = text.substring(0, text.length() - unit.length()).strip();
        return parsePositiveLong(number, MAX_BYTE_COUNT >> shift) << shift;
      }
    }
    return parsePositiveLong(text, MAX_BYTE_COUNT);
  }

  private static long parsePositiveLong(String text, long maximum) {
    Long value = Longs.tryParse(text);
    if (value == null || value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "expected an integer from 1 to " + maximum + ", found '" + text + "'");
    }
    return value;
  }
}
