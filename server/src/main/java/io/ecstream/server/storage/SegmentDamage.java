package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.util.List;
import java.util.Optional;

/**
 * The first range of a segment that holds neither an intact record nor the padding of a write.
 *
 * @param wasSynced whether an intact later write follows it. Otherwise it may be a torn write
 */
record SegmentDamage(int position, boolean wasSynced) {
  /** {@code frames} are the intact records that a scan of {@code content} returned. */
  static Optional<SegmentDamage> findDamage(
      ByteString content, List<Frame> frames, long generation) {
    int damagePosition = -1;
    int endPosition = SegmentFormat.FIRST_RECORD_POSITION;
    for (Frame frame : frames) {
      if (damagePosition < 0
          && frame.position() != endPosition
          && frame.position() != skipPadding(content, endPosition)) {
        damagePosition = skipPadding(content, endPosition);
      }
      // A write ends with zeros up to a block boundary, and the next starts only after its sync.
      if (damagePosition >= 0
          && frame.position() % Disk.BLOCK_BYTES == 0
          && frame.position() != endPosition
          && content
                  .substring(frame.position() - Long.BYTES, frame.position())
                  .asReadOnlyByteBuffer()
                  .getLong()
              == 0) {
        return Optional.of(new SegmentDamage(damagePosition, /* wasSynced= */ true));
      }
      endPosition =
          frame.position()
              + SegmentFormat.computeRecordBytes(frame.key().size(), frame.value().size());
    }
    int nextPosition = skipPadding(content, endPosition);
    if (damagePosition < 0 && SegmentFormat.hasMarker(content, nextPosition, generation)) {
      damagePosition = nextPosition;
    }
    return damagePosition < 0
        ? Optional.empty()
        : Optional.of(new SegmentDamage(damagePosition, /* wasSynced= */ false));
  }

  /** Returns the next block boundary if only zeros precede it, and otherwise {@code position}. */
  private static int skipPadding(ByteString content, int position) {
    int boundary = Disk.roundUpToBlock(position);
    for (int index = position; index < Math.min(boundary, content.size()); index++) {
      if (content.byteAt(index) != 0) {
        return position;
      }
    }
    return boundary;
  }
}
