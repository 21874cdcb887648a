package io.ecstream.launcher.backup;

import com.google.common.io.MoreFiles;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.files.FileReplacement;
import io.ecstream.files.FileSync;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.server.restore.NodeRestorer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Recreates a cluster's configuration and data directories from a backup. It keeps an existing
 * {@code cluster.yaml}, which may have other addresses, paths, settings and processors.
 */
public final class ClusterRestore implements Closeable {
  private final ClusterDirectory directory;
  private final BackupFileReader reader;
  private final ClusterConfig config;
  private final List<NodeConfig> nodes;
  private final NodeRestorer restorer;

  /**
   * Verifies all of {@code file}, and that it can be restored. Writes nothing.
   *
   * @param selectNodes returns the nodes of a configuration that are on this machine
   */
  public ClusterRestore(
      Path file, Path clusterPath, Function<ClusterConfig, List<NodeConfig>> selectNodes)
      throws IOException {
    directory = new ClusterDirectory(clusterPath);
    reader = new BackupFileReader(file);
    try {
      Path configFile = directory.getConfigFile();
      ClusterConfig saved =
          ClusterConfigFile.parseText(reader.getManifest().getClusterFile(), configFile);
      config = directory.hasConfigFile() ? readExistingConfig(configFile, saved) : saved;
      nodes =
          selectNodes.apply(config).stream()
              .filter(node -> node.role() != NodeRole.PROCESSOR)
              .toList();
      for (NodeConfig node : nodes) {
        requireEmptyDirectory(node);
      }
      restorer = new NodeRestorer(reader.getManifest().getState(), config.clusterId());
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  public BackupManifest getManifest() {
    return reader.getManifest();
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Restores the backup, once. Returns the nodes whose data directories it has written. */
  public List<NodeConfig> writeDirectories() throws IOException {
    FileSync.createDirectories(directory.path().toAbsolutePath());
    if (getManifest().hasResizeFile()) {
      FileReplacement.replaceText(directory.getResizeFile(), getManifest().getResizeFile());
    } else {
      Files.deleteIfExists(directory.getResizeFile());
    }
    // Before the data, because 'cluster start' creates a new cluster where this file is absent.
    if (!directory.hasConfigFile()) {
      FileReplacement.replaceText(directory.getConfigFile(), getManifest().getClusterFile());
    }
    restorer.restoreDirectories(nodes, reader.iterateTables(), reader.iterateResults());
    return nodes;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static ClusterConfig readExistingConfig(Path configFile, ClusterConfig saved) {
    ClusterConfig existing = ClusterConfigFile.read(configFile);
    requireEqual(configFile, "cluster_id", existing.clusterId(), saved.clusterId());
    requireEqual(
        configFile,
        "job fingerprint",
        existing.job().computeFingerprint(),
        saved.job().computeFingerprint());
    for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.SOURCE, NodeRole.SINK)) {
      requireEqual(configFile, "nodes", existing.getNodeIds(role), saved.getNodeIds(role));
    }
    return existing;
  }

  private static void requireEqual(
      Path configFile, String description, Object existingValue, Object savedValue) {
    if (!existingValue.equals(savedValue)) {
      throw new ConfigException(
          "nothing was restored: %s has the %s %s, but the backup has %s; move that file away to use the backup's"
              .formatted(configFile, description, existingValue, savedValue));
    }
  }

  /** A node would read later files together with the backup's. */
  private static void requireEmptyDirectory(NodeConfig node) throws IOException {
    Path path = node.dataDirectory();
    // The root directory of an ext4 volume has lost+found.
    if (Files.exists(path)
        && !MoreFiles.listFiles(path).stream().allMatch(entry -> entry.endsWith("lost+found"))) {
      throw new IOException(
          "nothing was restored: the data_directory %s of %s is not empty; stop every node, and move their data away"
              .formatted(path, node.id()));
    }
  }
}
