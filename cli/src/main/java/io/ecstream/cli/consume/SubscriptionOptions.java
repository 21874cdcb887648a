package io.ecstream.cli.consume;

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

  public long getEndOffset() {
    return endOffset;
  }
}
