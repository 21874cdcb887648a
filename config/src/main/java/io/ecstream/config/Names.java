package io.ecstream.config;

import java.nio.charset.StandardCharsets;

/** The limit on the names of producers and subscriptions. */
public final class Names {
  static final int MAX_NAME_BYTES = 256;

  private Names() {}

  /** Throws IllegalArgumentException unless {@code name} has 1 to 256 bytes. */
  public static void validateName(String field, String name) {
    int nameBytes = name.getBytes(StandardCharsets.UTF_8).length;
    if (nameBytes == 0 || nameBytes > MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes; it must have 1 to %d".formatted(field, nameBytes, MAX_NAME_BYTES));
    }
  }
}
