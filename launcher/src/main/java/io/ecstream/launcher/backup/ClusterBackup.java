package io.ecstream.launcher.backup;

import com.google.common.collect.Sets;
import io.ecstream.client.BackupReader;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.Members;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Writes a backup of a running cluster to one file. It includes no certificate or key. */
public final class ClusterBackup {
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  private ClusterBackup() {}

  /** {@code scoringTimeout} limits the wait until the acknowledged events are scored. */
  public static BackupManifest writeBackup(Path clusterPath, Path file, Duration scoringTimeout)
      throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(clusterPath);
    ClusterConfig config = LocalCluster.open(clusterPath).getConfig();
    BackupManifest configFiles = readConfigFiles(directory);
    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      BackupManifest manifest;
      // The lease ends before the final sync, and before the close of a file whose disk hangs.
      try (BackupReader reader = new BackupReader(ClientConfigs.createAdmin(config))) {
        BackupState state = reader.readState(scoringTimeout);
        FileCallTimeout timeout = new FileCallTimeout(WRITE_TIMEOUT);
        timeout.runCall(clusterPath, () -> requireUnchangedConfig(directory, configFiles));
        requireMatchingConfig(state, config, directory.getConfigFile());
        manifest =
            configFiles.toBuilder()
                .setState(state)
                .setTimeMillis(System.currentTimeMillis())
                .build();
        timeout.runCall(file, () -> writer.appendManifest(manifest));
        for (long tableId : state.getTableIdsList()) {
          BackupTable table = reader.readTable(tableId);
          timeout.runCall(file, () -> writer.appendMessage(table));
        }
        for (Optional<BackupResults> next = reader.readResults();
            next.isPresent();
            next = reader.readResults()) {
          BackupResults results = next.get();
          timeout.runCall(file, () -> writer.appendMessage(results));
        }
      }
      writer.commitFile();
      return manifest;
    }
  }

  private static void requireUnchangedConfig(ClusterDirectory directory, BackupManifest configFiles)
      throws IOException {
    if (!readConfigFiles(directory).equals(configFiles)) {
      throw new IOException(
          "the configuration in %s changed during the backup, as in a resize; repeat the backup"
              .formatted(directory.path()));
    }
  }

  /** Throws unless a cluster with {@code config} can start from {@code state}. */
  private static void requireMatchingConfig(
      BackupState state, ClusterConfig config, Path configFile) {
    if (!config.job().computeFingerprint().equals(state.getJobFingerprint())) {
      throw new ConfigException(
          "the job in %s is not the job that the cluster recorded at its first start"
              .formatted(configFile));
    }
    Set<String> missingIds =
        Sets.difference(new TreeSet<>(state.getMemberIdsList()), listMemberIds(config));
    if (!missingIds.isEmpty()) {
      throw new ConfigException(
          "%s lacks the sources and sinks %s of the cluster; use the file that 'ecstream cluster resize' wrote"
              .formatted(configFile, missingIds));
    }
  }

  private static Set<String> listMemberIds(ClusterConfig config) {
    return Members.listMembers(config).stream().map(Member::getId).collect(Collectors.toSet());
  }

  private static BackupManifest readConfigFiles(ClusterDirectory directory) throws IOException {
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder().setClusterFile(Files.readString(directory.getConfigFile()));
    if (Files.exists(directory.getResizeFile())) {
      manifest.setResizeFile(Files.readString(directory.getResizeFile()));
    }
    return manifest.build();
  }
}
