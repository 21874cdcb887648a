package io.ecstream.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands that manage a cluster's processes. */
@Command(
    name = "cluster",
    description = "Start, inspect, resize, back up and stop a cluster, or write its configuration.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      StartCommand.class,
      StatusCommand.class,
      ResizeCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      FinalizeUpgradeCommand.class,
      StopCommand.class,
      InitCommand.class,
      FormatCommand.class,
      ReplaceHostCommand.class,
      DeclareLostCommand.class,
      SkipLostCommand.class,
      CertificatesCommand.class,
      ClientCertificateCommand.class
    })
public final class ClusterCommand {}
