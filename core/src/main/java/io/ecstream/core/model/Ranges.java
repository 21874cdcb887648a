package io.ecstream.core.model;

/** The range check of numeric job settings. */
final class Ranges {
  private Ranges() {}

  /** Throws {@link IllegalArgumentException}, naming {@code key}, for NaN too. */
  static void requireRange(String key, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "%s is %s; use a number from %s to %s".formatted(key, value, min, max));
    }
  }
}
