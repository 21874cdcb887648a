package io.ecstream.cli.bench;

import io.ecstream.bench.subscribers.SubscriberSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that add subscribers to the one that reads every result. */
final class SubscriberOptions {
  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description =
          "Also divide the streams among N filtered subscribers, the busiest streams first, and"
              + " check and time their results.")
  int count;

  @Option(
      names = "--slow-subscribers",
      paramLabel = "N",
      description = "The first N of them poll only every 3 s, and are not timed.")
  int slowCount;

  @Option(names = "--shards", description = "They are the shards of one subscription instead.")
  boolean usesShards;

  /** Returns null if there are none. */
  @Nullable SubscriberSpec createSpec() {
    return count == 0 && slowCount == 0 && !usesShards
        ? null
        : new SubscriberSpec(count, slowCount, usesShards);
  }
}
