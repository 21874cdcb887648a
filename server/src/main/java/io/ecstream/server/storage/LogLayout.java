package io.ecstream.server.storage;

/**
 * The sizes of one {@link SegmentedLog}.
 *
 * @param name the prefix of its file names
 * @param segmentBytes the capacity of a segment, which only a single larger record exceeds
 * @param spareSegmentCount the free segments that an idle log keeps ready
 * @param maxConcurrentWrites the number of segments that are written at once
 * @param reservedBytes the free disk space that the log leaves to others
 */
record LogLayout(
    String name,
    int segmentBytes,
    int spareSegmentCount,
    int maxConcurrentWrites,
    long reservedBytes) {
  private static final int MIN_SEGMENT_BYTES = 4 * Disk.BLOCK_BYTES;

  /** Keeps the open and spare segments of all logs well below the reserve on a small disk. */
  private static final int MIN_SEGMENTS_PER_DISK = 512;

  /** Stops growing first, so that accepted events can finish. */
  static LogLayout forPayload(long diskBytes) {
    long reservedBytes = Math.min(2L << 30, diskBytes / 8);
    return new LogLayout("payload", limitSegmentBytes(8 << 20, diskBytes), 2, 8, reservedBytes);
  }

  /** Leaves space for the history log and for a controller on the same disk. */
  static LogLayout forResults(long diskBytes) {
    long reservedBytes = Math.min(256L << 20, diskBytes / 32);
    return new LogLayout("result", limitSegmentBytes(4 << 20, diskBytes), 1, 2, reservedBytes);
  }

  /** Stops growing last of the large logs, because a table's copy releases payload. */
  static LogLayout forTables(long diskBytes) {
    long reservedBytes = Math.min(128L << 20, diskBytes / 64);
    return new LogLayout("table", limitSegmentBytes(2 << 20, diskBytes), 0, 1, reservedBytes);
  }

  static LogLayout forHistory(long diskBytes) {
    return new LogLayout("history", limitSegmentBytes(256 << 10, diskBytes), 1, 1, 0);
  }

  String formatFileName(long fileNumber) {
    return name + "-" + fileNumber + ".segment";
  }

  private static int limitSegmentBytes(int preferredBytes, long diskBytes) {
    // A file system without a size limit reports 0.
    long limitBytes = diskBytes == 0 ? preferredBytes : diskBytes / MIN_SEGMENTS_PER_DISK;
    return Disk.roundUpToBlock(Math.clamp(limitBytes, MIN_SEGMENT_BYTES, preferredBytes));
  }
}
