package io.ecstream.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/**
 * A local cluster in a new directory, which is stopped and deleted when it is closed or this JVM
 * exits. The logs remain unless {@link #discardLogs} was called.
 */
public final class TemporaryCluster implements AutoCloseable {

  private final Path directory;
  private final LocalCluster cluster;
  private final Consumer<String> progress;
  private final Thread shutdownHook = new Thread(this::removeCluster);
  private volatile boolean keepsLogs = true;

  /** Writes the configuration in a new subdirectory of {@code parentDirectory}. Starts no node. */
  public TemporaryCluster(Path parentDirectory, ClusterSpec spec, Consumer<String> progress)
      throws IOException {
    this.progress = progress;
    Files.createDirectories(parentDirectory);
    directory = Files.createTempDirectory(parentDirectory, "ecstream-");
    try {
      cluster = LocalCluster.create(directory, spec);
    } catch (IOException | RuntimeException e) {
      PathUtils.deleteDirectory(directory);
      throw e;
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  public void startNodes() throws IOException, InterruptedException {
    progress.accept("starting " + cluster.getConfig().nodes().size() + " nodes in " + directory);
    cluster.startStoppedNodes(progress);
    cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, progress);
  }

  public void discardLogs() {
    keepsLogs = false;
  }

  @Override
  public void close() {
    removeCluster();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void removeCluster() {
    try {
      cluster.stop();
      Path logDirectory = Objects.requireNonNull(cluster.getLogFile("source-0").getParent());
      if (keepsLogs && Files.exists(logDirectory)) {
        try (var entries =
            Files.newDirectoryStream(
                directory, path -> !path.endsWith(logDirectory.getFileName()))) {
          for (Path entry : entries) {
            PathUtils.delete(entry);
          }
        }
        progress.accept("the nodes' logs are in " + logDirectory);
      } else {
        PathUtils.deleteDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
