package io.ecstream.kafka.export;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;

/**
 * Verifies that Kafka has deleted no exported result from the subscription's committed offset on,
 * which a {@link Reconciler} would write again. Either the topic has every such offset, or each
 * partition's deleted records precede those results.
 */
final class RetentionCheck {
  private final PositionCheck check;
  private final PositionTopic positionTopic;
  private final OwnResults ownResults;
  private final long firstOffset;

  /** By shard, the topic's last sampled end offsets before the shard passed firstOffset. */
  private final ByteString[] earlierEndOffsets = new ByteString[ExportPosition.SHARD_COUNT];

  /** By partition, the shards with a retained result below firstOffset. */
  private final SetMultimap<Integer, Integer> earlierShards = HashMultimap.create();

  /** By partition, the shards with a retained result from firstOffset on. */
  private final SetMultimap<Integer, Integer> laterShards = HashMultimap.create();

  /** Bit N is set if the topic has a result with offset firstOffset + N. */
  private final BitSet retainedOffsets = new BitSet();

  private long exportedEndOffset;
  private boolean hasSeveralWriters;

  RetentionCheck(PositionCheck check, PositionTopic positionTopic, OwnResults ownResults) {
    this.ownResults = ownResults;
    this.check = check;
    this.positionTopic = positionTopic;
    this.firstOffset = check.getCommittedOffset();
    Arrays.fill(earlierEndOffsets, ByteString.EMPTY);
  }

  /** Applies the next record of the position topic. */
  void applyPosition(ConsumerRecord<byte[], byte[]> record) {
    PositionRecord position = positionTopic.decodeRecord(record).orElse(null);
    // Only a subscription without a position continues the results of the other subscriptions.
    if ((position == null && !check.position().isEmpty()) || !ownResults.includesRecord(record)) {
      return;
    }
    long nextOffset = ResultJson.decodeOffset(record.value()) + 1;
    exportedEndOffset = Math.max(exportedEndOffset, nextOffset);
    if (position == null) {
      return;
    }
    hasSeveralWriters |= position.writerLimit() > 1;
    ByteString endOffsets = position.history().sample().endOffsets();
    if (nextOffset <= firstOffset && !endOffsets.isEmpty()) {
      position.listShards().forEach(shard -> earlierEndOffsets[shard] = endOffsets);
    }
  }

  /** Applies a record of the result topic. */
  void applyResult(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null || !ownResults.includesRecord(record)) {
      return;
    }
    long offset = ResultJson.decodeOffset(record.value());
    if (offset >= firstOffset && offset - firstOffset < Integer.MAX_VALUE) {
      retainedOffsets.set((int) (offset - firstOffset));
    }
    if (check.position().isEmpty() || positionTopic.isNamedBy(record.headers(), true)) {
      exportedEndOffset = Math.max(exportedEndOffset, offset + 1);
      (offset < firstOffset ? earlierShards : laterShards)
          .put(record.partition(), ExportPosition.computeShard(record.key()));
    }
  }

  /** Throws IllegalArgumentException unless the applied records exclude such a deletion. */
  void checkTopic(Admin admin) throws InterruptedException {
    if (firstOffset + retainedOffsets.nextClearBit(0) >= exportedEndOffset) {
      return;
    }
    var description = KafkaClients.describeTopic(admin, check.topic());
    int partitionCount = description.partitions().size();
    TopicInspector inspector = new TopicInspector(admin, check.topic(), description.topicId());
    List<TopicPosition> samples =
        Stream.of(earlierEndOffsets)
            .map(cursor -> TruncationMonitor.loadOffsets(inspector, cursor, partitionCount))
            .toList();
    List<Long> startOffsets =
        KafkaClients.fetchOffsets(
            admin,
            check.topic(),
            partitionCount,
            OffsetSpec.earliest(),
            IsolationLevel.READ_UNCOMMITTED);
    for (int partition = 0; partition < partitionCount; partition++) {
      long startOffset = startOffsets.get(partition);
      if (startOffset > findLowestOffset(samples, partition) && !hasEarlierResults(partition)) {
        throw new IllegalArgumentException(
            "topic '%s', partition %d: Kafka has deleted the records below offset %d, which may include results of subscription '%s' from its offset %d on, so --reconcile could repeat them and has written nothing. To continue without the unconsumed results, save them with 'ecstream consume --subscription %4$s --count %d --output FILE' while no events arrive, once for each --shard if it has shards, and run --reconcile --abandon-lost-events. To export all of them, pass a new --topic and --subscription %4$s, the first time with --move"
                .formatted(
                    check.topic(),
                    partition,
                    startOffset,
                    check.owner().subscription(),
                    firstOffset,
                    check.resultCount()));
      }
    }
  }

  /** Each writer writes its results in the order of their offsets. */
  private boolean hasEarlierResults(int partition) {
    return earlierShards.containsKey(partition)
        && (!hasSeveralWriters
            || earlierShards.get(partition).containsAll(laterShards.get(partition)));
  }

  private static long findLowestOffset(List<TopicPosition> samples, int partition) {
    return samples.stream()
        .mapToLong(sample -> sample.getNextOffset(partition).offset())
        .min()
        .orElseThrow();
  }
}
