package io.ecstream.kafka.importer;

import io.ecstream.kafka.loss.TopicPosition;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of an input partition whose invalid records the dead-letter topic has.
 *
 * @param leaderEpoch that of the last copied record, or -1. After a truncation, the records that
 *     reuse the offsets have a later one
 */
record CopiedRange(long firstOffset, long endOffset, int leaderEpoch) {
  static final CopiedRange EMPTY = new CopiedRange(Long.MAX_VALUE, 0, -1);

  /** Under another {@code formatHash} other records are invalid, so the range is then empty. */
  static CopiedRange decodeOffset(@Nullable OffsetAndMetadata offset, long formatHash) {
    String prefix = createPrefix(formatHash);
    if (offset == null || !offset.metadata().startsWith(prefix)) {
      return EMPTY;
    }
    return new CopiedRange(
        Long.parseLong(offset.metadata().substring(prefix.length())),
        offset.offset(),
        TopicPosition.getEpoch(offset));
  }

  OffsetAndMetadata encodeOffset(long formatHash) {
    return new OffsetAndMetadata(
        endOffset,
        leaderEpoch < 0 ? Optional.empty() : Optional.of(leaderEpoch),
        createPrefix(formatHash) + firstOffset);
  }

  boolean containsRecord(ConsumerRecord<?, ?> record) {
    return record.offset() >= firstOffset
        && record.offset() < endOffset
        && record.leaderEpoch().orElse(-1) <= leaderEpoch;
  }

  CopiedRange extendTo(ConsumerRecord<?, ?> record) {
    return new CopiedRange(
        Math.min(firstOffset, record.offset()),
        record.offset() + 1,
        record.leaderEpoch().orElse(-1));
  }

  private static String createPrefix(long formatHash) {
    return "%016x:".formatted(formatHash);
  }
}
