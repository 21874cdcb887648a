package io.ecstream.server.storage;

import io.ecstream.server.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The recovered logs of a source or sink.
 *
 * @param payloadLog micro-batch payloads
 * @param resultLog results. It may use disk space that {@code payloadLog} leaves free, so that
 *     accepted events can finish on a disk that is nearly full
 * @param historyLog a few small records that identify the metadata history that the node has seen
 * @param tableLog the tables of hashed weights
 * @param diskBytes the size of the file system, or 0 if it has no limit
 */
public record NodeStorage(
    RecordLog payloadLog,
    RecordLog resultLog,
    RecordLog historyLog,
    RecordLog tableLog,
    long diskBytes) {
  /**
   * Recovers the logs on {@code disk}. Blocks, so call it before the role thread starts.
   *
   * @throws UncheckedIOException if a segment cannot be opened or synced, or has an unknown format
   *     version
   */
  public static NodeStorage open(Environment environment, Disk disk) {
    try {
      long diskBytes = disk.getTotalBytes();
      return new NodeStorage(
          new SegmentedLog(environment, disk, LogLayout.forPayload(diskBytes)),
          new SegmentedLog(environment, disk, LogLayout.forResults(diskBytes)),
          new SegmentedLog(environment, disk, LogLayout.forHistory(diskBytes)),
          new SegmentedLog(environment, disk, LogLayout.forTables(diskBytes)),
          diskBytes);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot recover the logs in " + disk + ": " + e, e);
    }
  }

  /** Polls every log. */
  public void poll() {
    payloadLog.poll();
    resultLog.poll();
    historyLog.poll();
    tableLog.poll();
  }
}
