package io.ecstream.cli.produce;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that controls the checks against duplicate and partly written events. */
final class SendOptions {
  @Option(
      names = "--skip-committed",
      description =
          "Skip the rows that this or another input has committed, even if their values have changed, and send the rest.")
  boolean skipsCommittedRows;

  @Option(
      names = "--allow-unindexed-inputs",
      description =
          "With --skip-committed, send even if this machine's index lacks an input, whose rows can then be repeated.")
  boolean allowsUnindexedInputs;

  @Option(
      names = "--accept-unterminated-line",
      description = "Send a last line that has no line break, even if the file is still written.")
  boolean acceptsUnterminatedLine;

  @Option(
      names = "--index-directory",
      paramLabel = "DIR",
      description =
          "Where the keys of sent events are stored, in a subdirectory per cluster. Default: $XDG_STATE_HOME/ecstream/produce, or ~/.local/state/ecstream/produce.")
  private @Nullable Path indexDirectory;

  /** False for the only input of a temporary cluster, which needs no index. */
  boolean usesIndex = true;

  static SendOptions createForOnlyInput() {
    SendOptions options = new SendOptions();
    options.acceptsUnterminatedLine = true;
    options.usesIndex = false;
    return options;
  }

  Path resolveIndexDirectory(String clusterId) {
    if (indexDirectory != null) {
      return indexDirectory.resolve(clusterId);
    }
    Path home = readAbsolutePath("HOME").orElse(Path.of(System.getProperty("user.home")));
    return readAbsolutePath("XDG_STATE_HOME")
        .orElse(home.resolve(".local", "state"))
        .resolve("ecstream", "produce", clusterId);
  }

  /** The XDG Base Directory Specification ignores an empty or relative value. */
  private static Optional<Path> readAbsolutePath(String variable) {
    return Optional.ofNullable(System.getenv(variable)).map(Path::of).filter(Path::isAbsolute);
  }
}
