package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Reads a whole segment file at start-up, and skips the blocks that the disk cannot read. */
final class SegmentReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentReader.class);

  /**
   * The intact records of a file.
   *
   * @param isDamaged whether synced bytes have changed or are unreadable
   */
  record Content(List<Frame> frames, boolean hasUnreadableBlocks, boolean isDamaged) {}

  private SegmentReader() {}

  static Content readSegment(Disk disk, String fileName) throws IOException {
    int fileBytes = Math.toIntExact(disk.getFileBytes(fileName));
    ByteString bytes;
    try {
      bytes = disk.read(fileName, 0, fileBytes);
    } catch (IOException e) {
      return readEachBlock(disk, fileName, fileBytes);
    }
    return scanContent(disk, fileName, bytes);
  }

  private static Content scanContent(Disk disk, String fileName, ByteString bytes)
      throws IOException {
    // The scrub reads only records, so these must survive the loss of both header copies.
    ByteString content =
        SegmentFormat.decodeGenerations(fileName, bytes).isEmpty()
            ? SegmentFormat.rebuildHeaderBlock(bytes)
            : bytes;
    List<Frame> frames = SegmentFormat.scanSegment(fileName, content);
    List<Long> generations = SegmentFormat.decodeGenerations(fileName, content);
    // With two generations, the first write was torn, and the segment has no synced record.
    Optional<SegmentDamage> damage =
        generations.size() == 1
            ? SegmentDamage.findDamage(content, frames, generations.getFirst())
            : Optional.empty();
    damage.ifPresent(
        found ->
            LOGGER
                .atLevel(found.wasSynced() ? Level.ERROR : Level.WARN)
                .log(
                    "The record at position {} of {}/{} is {}; fetching the other copy if it is retained",
                    found.position(),
                    disk,
                    fileName,
                    found.wasSynced() ? "damaged" : "damaged, or its write was interrupted"));
    return new Content(
        frames,
        /* hasUnreadableBlocks= */ false,
        damage.filter(SegmentDamage::wasSynced).isPresent());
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
    ByteString bytes = UnsafeByteOperations.unsafeWrap(blocks);
    if (failuresByPosition.isEmpty()) {
      return scanContent(disk, fileName, bytes);
    }
    LOGGER.error(
        "{} blocks of {}/{} are unreadable, the first at position {} ({}); fetching their records from the other copy. Check the disk, and delete the file at a stop after the repair",
        failuresByPosition.size(),
        disk,
        fileName,
        failuresByPosition.firstKey(),
        failuresByPosition.firstEntry().getValue().getMessage());
    return new Content(
        SegmentFormat.scanSegment(
            fileName,
            failuresByPosition.containsKey(0) ? SegmentFormat.rebuildHeaderBlock(bytes) : bytes),
        /* hasUnreadableBlocks= */ true,
        /* isDamaged= */ true);
  }
}
