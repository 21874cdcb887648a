package io.ecstream.cli.run;

import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.file.PathUtils;

/** A local cluster that is stopped and deleted on close, or when this JVM is terminated. */
public final class TemporaryCluster implements Closeable {
  private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final LocalCluster cluster;
  private boolean isClosed;

  private TemporaryCluster(Path directory, LocalCluster cluster) {
    this.directory = directory;
    this.cluster = cluster;
  }

  /** Returns once the cluster serves. */
  public static TemporaryCluster start(ClusterSpec spec) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("ecstream-");
    TemporaryCluster temporary =
        new TemporaryCluster(directory, LocalCluster.create(directory, spec));
    Runtime.getRuntime().addShutdownHook(new Thread(temporary::closeAtExit));
    try {
      temporary.startNodes();
      temporary.cluster.waitUntilServing(SERVING_TIMEOUT);
      return temporary;
    } catch (IOException | InterruptedException | RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      cluster.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted; run 'ecstream cluster stop %s'".formatted(directory), e);
    }
    PathUtils.deleteDirectory(directory);
  }

  /** Synchronized, so that no node starts after the shutdown hook has stopped the others. */
  private synchronized void startNodes() throws IOException, InterruptedException {
    if (!isClosed) {
      cluster.startStoppedNodes();
    }
  }

  private void closeAtExit() {
    try {
      close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
