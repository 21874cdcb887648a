package io.ecstream.client;

import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.OffsetRange;

/**
 * The next events have no results: they were lost, and {@code cluster skip-lost} has given them up.
 * Their streams are unknown, so this is also thrown under a stream filter. The subscriber stays
 * open, and its next poll continues at {@link #getEndOffset}.
 */
public final class EventsSkippedException extends ClientException {
  private static final long serialVersionUID = 1L;

  private final long firstOffset;
  private final long endOffset;

  EventsSkippedException(OffsetRange range) {
    super(SkippedOffsets.describeRange(range));
    firstOffset = range.getFirstOffset();
    endOffset = range.getEndOffset();
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  /** Returns the offset that follows the skipped ones. */
  public long getEndOffset() {
    return endOffset;
  }
}
