package io.ecstream.core.model;

import java.util.List;
import java.util.Locale;

/** An input column, which the model sees as {@code (value - offset) / scale}. */
public record Feature(String name, double offset, double scale) {
  private static final List<String> RESERVED_NAMES =
      List.of("stream", "event_id", "label", "sample_weight");

  public Feature {
    if (name.isBlank()) {
      throw new IllegalArgumentException("features: a name is blank; give each feature a name");
    }
    if (RESERVED_NAMES.contains(normalizeName(name))) {
      throw new IllegalArgumentException(
          "features: the name '%s' is reserved, as are all of %s; rename the feature"
              .formatted(name, RESERVED_NAMES));
    }
    if (!Double.isFinite(offset)) {
      throw new IllegalArgumentException(
          "features: the offset of '%s' is %s; use a finite number".formatted(name, offset));
    }
    if (scale == 0 || !Double.isFinite(scale)) {
      throw new IllegalArgumentException(
          "features: the scale of '%s' is %s; use a finite, nonzero number".formatted(name, scale));
    }
  }

  /** CSV headers are matched without regard to case and surrounding whitespace. */
  public static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
