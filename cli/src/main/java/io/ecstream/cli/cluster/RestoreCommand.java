package io.ecstream.cli.cluster;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.backup.ClusterRestore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = {
      "Recreate a cluster's directories from a file of 'cluster backup', for 'cluster start'.",
      "The data directories must be empty or absent. An existing DIR/cluster.yaml with the same controllers, sources and sinks is kept."
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "BACKUP", description = "A file of 'cluster backup'.")
  private Path file;

  @Mixin private ClusterSelection selection;

  @Option(names = "--dry-run", description = "Verify the backup and DIR, and write nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    PrintWriter errors = spec.commandLine().getErr();
    try (ClusterRestore restore =
        new ClusterRestore(file, selection.directory, selection::selectLocalNodes)) {
      String description = BackupCommand.describeBackup(restore.getManifest());
      if (isDryRun) {
        errors.printf("%s is intact, and can be restored: %s.%n", file, description);
        return 0;
      }
      for (NodeConfig node : restore.writeDirectories()) {
        errors.printf("Restored %s in %s.%n", node.id(), node.dataDirectory());
      }
      provideCertificates(restore.getConfig(), errors);
      errors.printf(
          "The backup has %s. Start it with 'ecstream cluster start'%s.%n",
          description, selection.host == null ? "" : " once every host is restored");
    }
    return 0;
  }

  /** Each host would create a different authority, so only a cluster of one machine gets one. */
  private void provideCertificates(ClusterConfig config, PrintWriter errors) {
    Path tlsDirectory = config.tlsDirectory();
    if (tlsDirectory == null || Files.exists(tlsDirectory)) {
      return;
    }
    if (selection.host == null) {
      CertificateGenerator.writeCertificates(config);
      errors.printf(
          "A backup has no keys, so %s has a new authority; give the clients its files, or replace it with your copy.%n",
          tlsDirectory);
    } else {
      errors.printf(
          "warning: a backup has no keys; copy this host's certificates to %s, or create new ones for all hosts with 'ecstream cluster certificates'%n",
          tlsDirectory);
    }
  }
}
