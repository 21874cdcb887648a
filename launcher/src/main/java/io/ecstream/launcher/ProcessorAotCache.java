package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ProcessSet;
import io.ecstream.launcher.process.Signal;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The JDK's ahead-of-time cache of a processor's loaded classes and method profiles, which halves
 * its start time (journal/jvm-options.md). It lies beside the jars, and its name depends on
 * everything that would invalidate it.
 */
record ProcessorAotCache(Path file) {
  /** Time for the other nodes to connect, so that the cache includes the transport's classes. */
  private static final Duration TRAINING_DURATION = Duration.ofSeconds(1);

  private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(2);

  /** Returns empty unless the class path consists of jars, as the JDK requires. */
  static Optional<ProcessorAotCache> locate(ClusterConfig config) {
    List<Long> jarTimes =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(jar -> new File(jar).lastModified())
            .toList();
    int key =
        List.of(
                Installation.getJavaExecutable().toString(),
                Runtime.version().toString(),
                System.getProperty("java.class.path"),
                jarTimes,
                JvmOptions.getOverrides(NodeRole.PROCESSOR),
                config.tlsDirectory() != null)
            .hashCode();
    return Installation.findLibraryDirectory()
        .map(
            directory ->
                new ProcessorAotCache(directory.resolve("processor-%08x.aot".formatted(key))));
  }

  boolean isMissingAndWritable() {
    return !Files.exists(file) && Files.isWritable(file.getParent());
  }

  List<String> getUsageOptions() {
    return Files.exists(file) ? List.of("-XX:AOTCache=" + file) : List.of();
  }

  /** Returns the options under which a processor writes the cache when it is terminated. */
  List<String> getTrainingOptions() {
    return List.of("-XX:AOTCacheOutput=" + getTemporaryFile());
  }

  /** Terminates {@code processor}, which has the training options, and publishes its output. */
  void finishTraining(DetachedProcess processor) throws IOException, InterruptedException {
    Thread.sleep(TRAINING_DURATION);
    processor.sendSignal(Signal.TERM);
    ProcessSet processes = new ProcessSet(List.of(processor));
    if (processes.waitForExit(CREATION_TIMEOUT) && Files.exists(getTemporaryFile())) {
      Files.move(getTemporaryFile(), file, StandardCopyOption.ATOMIC_MOVE);
    }
    processes.kill();
  }

  private Path getTemporaryFile() {
    return Path.of(file + "." + ProcessHandle.current().pid() + ".tmp");
  }
}
