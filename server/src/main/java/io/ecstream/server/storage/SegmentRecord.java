package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.io.IOException;

/** The location of a synced record. */
final class SegmentRecord implements StoredRecord {
  private final Segment segment;
  private final long generation;
  private final int position;
  private final ByteString key;
  private final int valueBytes;
  private boolean isReleased;

  SegmentRecord(Segment segment, Frame frame) {
    this.segment = segment;
    generation = frame.generation();
    position = frame.position();
    // A copy, because a recovered key shares its array with the whole segment.
    key = ByteString.copyFrom(frame.key().asReadOnlyByteBuffer());
    valueBytes = frame.value().size();
  }

  @Override
  public ByteString getKey() {
    return key;
  }

  @Override
  public int getValueBytes() {
    return valueBytes;
  }

  @Override
  public boolean isRecoverable() {
    return !segment.isHeaderLost;
  }

  /** Returns the segment, which holds this record only until it is released. */
  Segment getSegment() {
    if (isReleased) {
      throw new IllegalStateException("The " + this + " is used after its release");
    }
    return segment;
  }

  long getGeneration() {
    return generation;
  }

  void markReleased() {
    isReleased = true;
  }

  int getPosition() {
    return position;
  }

  int getEndPosition() {
    return position + SegmentFormat.computeRecordBytes(key.size(), valueBytes);
  }

  /** Verifies and returns the value. {@code bytes} were read from {@link #getPosition} on. */
  ByteString decodeValue(ByteString bytes) throws IOException {
    return SegmentFormat.decodeRecord(bytes, generation, position)
        .orElseThrow(() -> new IOException("Checksum mismatch in the " + this))
        .value();
  }

  @Override
  public String toString() {
    return "record at position " + position + " of " + segment.fileName;
  }
}
