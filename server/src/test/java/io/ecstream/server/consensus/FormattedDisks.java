package io.ecstream.server.consensus;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Formats the simulated disks of new clusters. */
public final class FormattedDisks {
  private FormattedDisks() {}

  /** Uses a fixed token, so it draws no number from a simulation's random generator. */
  public static void formatDisk(Disk disk, ClusterConfig config) {
    try {
      new LogFiles(disk, config.clusterId()).formatLog(/* randomToken= */ 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
