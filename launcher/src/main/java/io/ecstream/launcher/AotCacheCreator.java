package io.ecstream.launcher;

import io.ecstream.config.ConfigException;
import io.ecstream.launcher.process.ExclusiveFileLock;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides whether the {@link AotCaches} are created, and runs {@code bin/aot-caches.sh} for that
 * (journal/cache-training.md).
 *
 * @param binDirectory holds {@code ecstream} and {@code aot-caches.sh}
 * @param cacheDirectory a grandchild of the library directory; it exists after the first attempt
 */
public record AotCacheCreator(Path binDirectory, Path cacheDirectory, ResourceLimits limits) {
  /** On fewer cores, the training cluster takes minutes. */
  private static final int MIN_AUTOMATIC_CORE_COUNT = 8;

  /** The processes of the training reach 6.5 GiB together. */
  private static final long MIN_MEMORY_MIB = 8 << 10;

  private static final int SIGNAL_EXIT_CODE_BASE = 128;
  private static final String BIN_DIRECTORY_PROPERTY = "ecstream.bin.directory";

  /** Returns empty if the caches are turned off, or {@code bin/ecstream} did not start this JVM. */
  public static Optional<AotCacheCreator> findForInstallation() {
    return Optional.ofNullable(System.getProperty(BIN_DIRECTORY_PROPERTY))
        .map(
            binDirectory ->
                new AotCacheCreator(
                    Path.of(binDirectory),
                    Path.of(System.getProperty(AotCaches.DIRECTORY_PROPERTY)),
                    ResourceLimits.readCurrent()));
  }

  /**
   * Makes the first attempt for this build and JDK, if the limits allow a quick one. A failure goes
   * to {@code progress}, because the caller works without the caches.
   */
  public void createCachesIfAffordable(Consumer<String> progress) throws InterruptedException {
    if (Files.exists(cacheDirectory)
        || limits.coreCount() < MIN_AUTOMATIC_CORE_COUNT
        || limits.memoryMib() < MIN_MEMORY_MIB
        || !Files.isWritable(cacheDirectory.resolve("../..").normalize())) {
      return;
    }
    try {
      runTrainingUnlessExists(cacheDirectory, progress);
    } catch (IOException e) {
      progress.accept("Continuing without the caches: " + e.getMessage());
    }
  }

  /** Creates the caches unless they exist, on any number of cores and after a failed attempt. */
  public void createCaches(Consumer<String> progress) throws IOException, InterruptedException {
    Path cacheFile = cacheDirectory.resolve("command.aot");
    if (Files.exists(cacheFile)) {
      return;
    }
    if (limits.memoryMib() < MIN_MEMORY_MIB) {
      throw new ConfigException(
          "creating the caches needs %d MiB of memory, but the limit is %d MiB; raise it, or run without the caches"
              .formatted(MIN_MEMORY_MIB, limits.memoryMib()));
    }
    runTrainingUnlessExists(cacheFile, progress);
  }

  private void runTrainingUnlessExists(Path result, Consumer<String> progress)
      throws IOException, InterruptedException {
    progress.accept(
        "Creating the ahead-of-time caches, once per build and JDK. This takes about a minute;"
            + " ECSTREAM_AOT_CACHES=off skips it.");
    try (var _ = ExclusiveFileLock.acquire(cacheDirectory.resolveSibling("lock"))) {
      int exitCode = Files.exists(result) ? 0 : runScript();
      if (exitCode > SIGNAL_EXIT_CODE_BASE) {
        // Otherwise the caller would start nodes while this JVM shuts down.
        throw new InterruptedException("the creation of the caches was interrupted");
      } else if (exitCode != 0) {
        throw new IOException(
            "the training run failed; see %s, and retry with 'ecstream create-caches'"
                .formatted(cacheDirectory.resolve("training.log")));
      }
    }
  }

  /**
   * The script ends its processes when its standard input closes, so also if this JVM is killed.
   */
  private int runScript() throws IOException, InterruptedException {
    Process script =
        new ProcessBuilder(
                "bash",
                "-ec",
                "source \"$1/aot-caches.sh\"; create_caches \"$1/ecstream\" \"$2\"",
                "bash",
                binDirectory.toString(),
                cacheDirectory.toString())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    // After SIGINT or SIGTERM, this JVM exits only when those processes have.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopScript(script)));
    try {
      return script.waitFor();
    } finally {
      stopScript(script);
    }
  }

  private static void stopScript(Process script) {
    // Sends SIGTERM, and closes the script's standard input.
    script.destroy();
    script.onExit().join();
  }
}
