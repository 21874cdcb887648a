package io.ecstream.cli.bench;

import io.ecstream.bench.generator.RemoteGenerators;
import io.ecstream.cli.NumberConverters;
import io.ecstream.config.HostPort;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that spread the load over several processes. */
final class GeneratorOptions {
  @Option(
      names = "--generators",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description =
          "Only check and report, while N other processes send the load. Needs --config and --listen.")
  private @Nullable Integer generatorCount;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where the generators connect, without authentication or encryption.")
  private @Nullable String listenAddress;

  @Option(
      names = "--checker",
      paramLabel = "HOST:PORT",
      description =
          "Be a generator of the command that listens there, which determines the load. Needs"
              + " --config, and --input and --zipf-streams if the checker has them.")
  @Nullable String checkerAddress;

  int getGeneratorCount() {
    return generatorCount == null ? 1 : generatorCount;
  }

  /** Returns null if this process sends the load. */
  RemoteGenerators.@Nullable Spec createSpec() {
    if (generatorCount == null && listenAddress == null) {
      return null;
    }
    if (generatorCount == null || listenAddress == null) {
      throw new IllegalArgumentException("expected both --listen and --generators");
    }
    return new RemoteGenerators.Spec(parseAddress(listenAddress), generatorCount);
  }

  static InetSocketAddress parseAddress(String text) {
    HostPort address = HostPort.parse(text);
    return new InetSocketAddress(address.host(), address.port());
  }
}
