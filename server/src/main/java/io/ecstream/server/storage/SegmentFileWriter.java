package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Writes the segment files of a {@link SegmentedLog} that does not exist yet. Methods block. */
public final class SegmentFileWriter {
  private final Disk disk;
  private final LogLayout layout;
  private final RandomGenerator random;
  private final int minFileBytes;
  private final List<ByteString> parts = new ArrayList<>();
  private long generation;
  private int position;
  private int fileCount;

  private SegmentFileWriter(Disk disk, LogLayout layout, int minFileBytes, RandomGenerator random) {
    this.minFileBytes = minFileBytes;
    this.disk = disk;
    this.layout = layout;
    this.random = random;
  }

  public static SegmentFileWriter createForResults(Disk disk, RandomGenerator random)
      throws IOException {
    return new SegmentFileWriter(disk, LogLayout.forResults(disk.getTotalBytes()), 0, random);
  }

  public static SegmentFileWriter createForHistory(Disk disk, RandomGenerator random)
      throws IOException {
    LogLayout layout = LogLayout.forHistory(disk.getTotalBytes());
    // The log reuses this file, also on a full disk, where it could not grow.
    return new SegmentFileWriter(disk, layout, layout.segmentBytes(), random);
  }

  public static SegmentFileWriter createForTables(Disk disk, RandomGenerator random)
      throws IOException {
    return new SegmentFileWriter(disk, LogLayout.forTables(disk.getTotalBytes()), 0, random);
  }

  public void appendRecord(ByteString key, ByteString value) throws IOException {
    int recordBytes = SegmentFormat.computeRecordBytes(key.size(), value.size());
    if (position + recordBytes > layout.segmentBytes()) {
      syncRecords();
    }
    if (parts.isEmpty()) {
      generation = random.nextLong() | 1;
      position = SegmentFormat.FIRST_RECORD_POSITION;
      parts.add(SegmentFormat.encodeHeaderBlock(generation));
    }
    parts.addAll(SegmentFormat.encodeRecord(new Frame(generation, position, key, value)));
    position += recordBytes;
  }

  /** Makes the appended records durable. A later record starts another file. */
  public void syncRecords() throws IOException {
    if (parts.isEmpty()) {
      return;
    }
    String fileName = layout.formatFileName(fileCount++);
    parts.add(ByteString.copyFrom(new byte[Math.max(0, minFileBytes - position)]));
    disk.createFile(fileName);
    disk.write(fileName, 0, parts);
    disk.syncFile(fileName);
    disk.syncDirectory();
    parts.clear();
  }
}
