package io.ecstream.cli.kafka;

import org.jspecify.annotations.Nullable;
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
          "The most threads that read partitions, but an import has one for each shard, and the join at most 64 or one per core. Default: for an import twice the cores, at most 16; for the join half of the cores, at most 8.")
  private @Nullable Integer threadCount;

  /** With two readers for a shard, one decompresses while the other waits for a fetch. */
  int getImportThreadCount() {
    return selectThreadCount(Math.min(2 * Runtime.getRuntime().availableProcessors(), 16));
  }

  int getJoinThreadCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    // Kafka Streams creates every thread and its clients, also if it has no partition for them.
    return Math.min(selectThreadCount(Math.clamp(coreCount / 2, 1, 8)), Math.max(64, coreCount));
  }

  private int selectThreadCount(int defaultCount) {
    if (threadCount == null) {
      return defaultCount;
    }
    if (threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads must be positive, found " + threadCount);
    }
    return threadCount;
  }
}
