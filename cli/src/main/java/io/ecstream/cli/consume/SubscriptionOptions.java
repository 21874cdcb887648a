package io.ecstream.cli.consume;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The mixin that selects the results to read. */
public final class SubscriptionOptions {
  @Spec private CommandSpec spec;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "The subscription to read and advance. Default: default.")
  private String name = "default";

  @Option(
      names = "--shard",
      paramLabel = "I",
      description =
          "Read shard I, from 0, and stop its previous reader. Required if the subscription has shards.")
  private @Nullable Integer shardIndex;

  private long endOffset = Long.MAX_VALUE;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Exit once the results below offset N are written. Default: run until stopped.")
  void setEndOffset(long count) {
    if (count < 0) {
      throw new ParameterException(
          spec.commandLine(), "--count must not be negative, found " + count);
    }
    endOffset = count;
  }

  public String getName() {
    return name;
  }

  public @Nullable Integer getShardIndex() {
    return shardIndex;
  }

  public long getEndOffset() {
    return endOffset;
  }
}
