package io.ecstream.client;

import org.jspecify.annotations.Nullable;

/**
 * Tuning of a {@link Producer}.
 *
 * @param maxWindowBytes sending blocks while the uncommitted events take this many bytes
 * @param preferredSourceIndex the index in {@link ClientConfig#sourceAddresses} of the source to
 *     use while it is healthy, or null for a random one
 */
public record ProducerOptions(long maxWindowBytes, @Nullable Integer preferredSourceIndex) {
  public static final ProducerOptions DEFAULTS = new ProducerOptions(64L << 20, null);

  public ProducerOptions {
    if (maxWindowBytes < 1) {
      throw new IllegalArgumentException(
          "maxWindowBytes must be positive, found " + maxWindowBytes);
    }
  }

  public ProducerOptions withMaxWindowBytes(long maxWindowBytes) {
    return new ProducerOptions(maxWindowBytes, preferredSourceIndex);
  }

  public ProducerOptions withPreferredSourceIndex(int preferredSourceIndex) {
    return new ProducerOptions(maxWindowBytes, preferredSourceIndex);
  }
}
