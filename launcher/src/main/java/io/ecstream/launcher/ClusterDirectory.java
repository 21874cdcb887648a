package io.ecstream.launcher;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The layout of a cluster's directory.
 *
 * <pre>
 * cluster.yaml   the configuration
 * resize.json    the request of an incomplete resize
 * tls/           certificates and keys
 * data/ID/       the data directory of each node
 * logs/ID.log    standard output and error of each node
 * run/           pid files and lock files
 * </pre>
 */
public record ClusterDirectory(Path path) {

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public boolean hasConfigFile() {
    return Files.exists(getConfigFile());
  }

  public Path getConfigFile() {
    return path.resolve("cluster.yaml");
  }

  public Path getResizeFile() {
    return path.resolve("resize.json");
  }

  public Path getTlsDirectory() {
    return path.resolve("tls");
  }

  public Path getDataRoot() {
    return path.resolve("data");
  }

  public Path getLogFile(String nodeId) {
    return path.resolve("logs").resolve(nodeId + ".log");
  }

  Path getRunDirectory() {
    return path.resolve("run");
  }

  Path getPidFile(String nodeId) {
    return getRunDirectory().resolve(nodeId + ".pid");
  }

  Path getLockFile() {
    return getRunDirectory().resolve("launcher.lock");
  }
}
