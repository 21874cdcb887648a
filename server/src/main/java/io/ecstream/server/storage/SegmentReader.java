package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a whole segment file at start-up, and skips the blocks that the disk cannot read. */
final class SegmentReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);

  /** The intact records of a file. */
  record Content(List<Frame> frames, boolean hasUnreadableBlocks) {}

  private SegmentReader() {}

  static Content readSegment(Disk disk, String fileName) throws IOException {
    int fileBytes = Math.toIntExact(disk.getFileBytes(fileName));
    ByteString bytes;
    try {
      bytes = disk.read(fileName, 0, fileBytes);
    } catch (IOException e) {
      return readEachBlock(disk, fileName, fileBytes);
    }
    return new Content(
        SegmentFormat.scanSegment(fileName, bytes), /* hasUnreadableBlocks= */ false);
  }

  private static Content readEachBlock(Disk disk, String fileName, int fileBytes)
      throws IOException {
    byte[] blocks = new byte[fileBytes];
    TreeMap<Integer, IOException> failuresByPosition = new TreeMap<>();
    for (int position = 0; position < fileBytes; position += Disk.BLOCK_BYTES) {
      try {
        disk.read(fileName, position, Math.min(Disk.BLOCK_BYTES, fileBytes - position))
            .copyTo(blocks, position);
      } catch (IOException e) {
        failuresByPosition.put(position, e);
      }
    }
    if (!failuresByPosition.isEmpty()) {
      LOGGER.error(
          "{} blocks of {}/{} are unreadable, the first at position {} ({}); fetching their records from the other copy. Check the disk, and delete the file at a stop after the repair",
          failuresByPosition.size(),
          disk,
          fileName,
          failuresByPosition.firstKey(),
          failuresByPosition.firstEntry().getValue().getMessage());
    }
    ByteString bytes = UnsafeByteOperations.unsafeWrap(blocks);
    return new Content(
        SegmentFormat.scanSegment(
            fileName,
            failuresByPosition.containsKey(0) ? SegmentFormat.rebuildHeaderBlock(bytes) : bytes),
        !failuresByPosition.isEmpty());
  }
}
