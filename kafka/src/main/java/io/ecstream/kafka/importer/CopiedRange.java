package io.ecstream.kafka.importer;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.ecstream.kafka.loss.TopicPosition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of an input partition whose invalid records the dead-letter topic has. Each run adds
 * only offsets that it has read itself, because a run in between may have had other options.
 *
 * @param leaderEpoch the latest of a copied record, or -1. After a truncation, the records that
 *     reuse the offsets have a later one
 */
record CopiedRange(ImmutableRangeSet<Long> offsets, int leaderEpoch) {
  static final CopiedRange EMPTY = new CopiedRange(ImmutableRangeSet.of(), -1);

  /**
   * Fits Kafka's default of 4,096 characters of metadata. A restore can repeat the records of
   * earlier ranges.
   */
  private static final int MAX_RANGE_COUNT = 96;

  /** Under another {@code formatHash} other records are invalid, so the range is then empty. */
  static CopiedRange decodeOffset(@Nullable OffsetAndMetadata offset, long formatHash) {
    String prefix = createPrefix(formatHash);
    if (offset == null || !offset.metadata().startsWith(prefix)) {
      return EMPTY;
    }
    List<Long> bounds =
        Splitter.on(',')
            .splitToStream(offset.metadata().substring(prefix.length()) + "," + offset.offset())
            .map(Long::valueOf)
            .toList();
    return new CopiedRange(
        ImmutableRangeSet.unionOf(
            Lists.partition(bounds, 2).stream()
                .map(pair -> Range.closedOpen(pair.getFirst(), pair.getLast()))
                .toList()),
        TopicPosition.getEpoch(offset));
  }

  OffsetAndMetadata encodeOffset(long formatHash) {
    List<Long> bounds =
        offsets.asRanges().stream()
            .skip(Math.max(0, offsets.asRanges().size() - MAX_RANGE_COUNT))
            .flatMap(range -> Stream.of(range.lowerEndpoint(), range.upperEndpoint()))
            .toList();
    return new OffsetAndMetadata(
        bounds.getLast(),
        leaderEpoch < 0 ? Optional.empty() : Optional.of(leaderEpoch),
        createPrefix(formatHash) + Joiner.on(',').join(bounds.subList(0, bounds.size() - 1)));
  }

  boolean containsRecord(ConsumerRecord<?, ?> record) {
    return offsets.contains(record.offset()) && record.leaderEpoch().orElse(-1) <= leaderEpoch;
  }

  /** Adds the offsets from {@code firstOffset}, the run's first invalid one, to {@code record}. */
  CopiedRange extendTo(long firstOffset, ConsumerRecord<?, ?> record) {
    int epoch = record.leaderEpoch().orElse(-1);
    ImmutableRangeSet<Long> kept =
        epoch > leaderEpoch ? offsets.subRangeSet(Range.lessThan(record.offset())) : offsets;
    return new CopiedRange(
        kept.union(ImmutableRangeSet.of(Range.closedOpen(firstOffset, record.offset() + 1))),
        Math.max(epoch, leaderEpoch));
  }

  private static String createPrefix(long formatHash) {
    return "%016x:".formatted(formatHash);
  }
}
