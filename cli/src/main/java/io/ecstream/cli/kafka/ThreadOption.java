package io.ecstream.cli.kafka;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The mixin that sets the number of Kafka consumers in the process. */
final class ThreadOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "The most threads that read partitions, but an import has one for each shard. Default: half of the cores, at most 8.")
  private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  int getThreadCount() {
    if (threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads must be positive, found " + threadCount);
    }
    return threadCount;
  }
}
