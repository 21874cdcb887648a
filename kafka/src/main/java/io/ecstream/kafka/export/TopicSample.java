package io.ecstream.kafka.export;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.loss.TopicPosition;

/**
 * Offsets of an export's topic, with the leader epochs at their time. Each is empty or the cursor
 * of a {@link TopicPosition}.
 *
 * @param stableOffsets earlier end offsets, below which the writer has no open transaction
 */
record TopicSample(ByteString endOffsets, ByteString stableOffsets) {
  static final TopicSample EMPTY = new TopicSample(ByteString.EMPTY, ByteString.EMPTY);

  /** Bounds the two varints of a partition in a {@link TopicPosition}, and its partition count. */
  private static final int MAX_PARTITION_BYTES = 20;

  static ByteString encodeOffsets(TopicPosition offsets) {
    return offsets.toCursor(
        TopicPosition.HEADER_BYTES + MAX_PARTITION_BYTES * offsets.getPartitionCount());
  }

  /** For a writer that verifies its markers itself, and leaves none to {@link AbortedResults}. */
  TopicSample omitStableOffsets() {
    return new TopicSample(endOffsets, ByteString.EMPTY);
  }
}
