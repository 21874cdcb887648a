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
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
  /** The results that the reconciliation would write. */
  interface UnmatchedResults {
    void forEachKey(Consumer<byte[]> action) throws InterruptedException;
  }

  private final PositionCheck check;
  private final PositionTopic positionTopic;
  private final OwnResults ownResults;
  private final long firstOffset;

  /** By shard, the topic's last sampled end offsets before the shard passed firstOffset. */
  private final ByteString[] earlierEndOffsets = new ByteString[ExportPosition.SHARD_COUNT];

  /** By partition, the shards with a retained result below firstOffset. */
  private final SetMultimap<Integer, Integer> earlierShards = HashMultimap.create();

  /** Bit N is set if the topic has a result with offset firstOffset + N. */
  private final BitSet retainedOffsets = new BitSet();

  private long exportedEndOffset;

  /** Without a position, only retained results show how far the export came. */
  private boolean hasPosition;

  private boolean hasSeveralWriters;

  /** A retained result is not in its stream's current partition. */
  private boolean hasAddedPartitions;

  RetentionCheck(PositionCheck check, PositionTopic positionTopic, OwnResults ownResults) {
    this.ownResults = ownResults;
    this.check = check;
    this.positionTopic = positionTopic;
    this.firstOffset = check.getCommittedOffset();
    // The writers of a deleted position or of another subscription are unknown.
    this.hasSeveralWriters =
        check.subscription().getShardsCount() > 0 || check.position().isEmpty();
    Arrays.fill(earlierEndOffsets, ByteString.EMPTY);
  }

  /** Applies the next record of the position topic. */
  void applyPosition(ConsumerRecord<byte[], byte[]> record) {
    PositionRecord position = positionTopic.decodeRecord(record).orElse(null);
    hasPosition |= position != null || ResultJson.isResult(record.value());
    // A position need not have a result. Only a subscription without a position continues the
    // results of the other subscriptions.
    if ((position == null || !check.owner().equals(position.owner()))
        && ((position == null && !check.position().isEmpty())
            || !ownResults.includesRecord(record))) {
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
  void applyResult(ConsumerRecord<byte[], byte[]> record, int partitionCount) {
    if (record.key() == null || !ownResults.includesRecord(record)) {
      return;
    }
    long offset = ResultJson.decodeOffset(record.value());
    hasAddedPartitions |=
        ParallelSender.computePartition(record.key(), partitionCount) != record.partition();
    if (offset >= firstOffset && offset - firstOffset < Integer.MAX_VALUE) {
      retainedOffsets.set((int) (offset - firstOffset));
    }
    if (check.position().isEmpty() || positionTopic.isNamedBy(record.headers(), true)) {
      exportedEndOffset = Math.max(exportedEndOffset, offset + 1);
      if (offset < firstOffset) {
        earlierShards.put(record.partition(), ExportPosition.computeShard(record.key()));
      }
    }
  }

  /** Throws IllegalArgumentException unless the applied records exclude such a deletion. */
  void checkTopic(Admin admin, UnmatchedResults unmatchedResults) throws InterruptedException {
    if (hasPosition && firstOffset + retainedOffsets.nextClearBit(0) >= exportedEndOffset) {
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
    // Bit N is set if shard N has an unmatched result that may have been in the partition.
    int[] shardMasks = new int[partitionCount];
    if (hasSeveralWriters && startOffsets.stream().anyMatch(offset -> offset > 0)) {
      unmatchedResults.forEachKey(
          key ->
              shardMasks[ParallelSender.computePartition(key, partitionCount)] |=
                  1 << ExportPosition.computeShard(key));
    }
    if (hasAddedPartitions) {
      Arrays.fill(
          shardMasks, Arrays.stream(shardMasks).reduce(0, (first, second) -> first | second));
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      long startOffset = startOffsets.get(partition);
      if (!isDeletionHarmless(partition, startOffset, samples, shardMasks[partition])) {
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

  /**
   * Each writer writes its results in the order of their offsets, but one can lag behind another.
   * So each shard of {@code shardMask} needs evidence of its own.
   */
  private boolean isDeletionHarmless(
      int partition, long startOffset, List<TopicPosition> samples, int shardMask) {
    if (startOffset <= findLowestOffset(samples, partition)) {
      return true;
    }
    return earlierShards.containsKey(partition)
        && IntStream.range(0, ExportPosition.SHARD_COUNT)
            .filter(shard -> (shardMask >> shard & 1) == 1)
            .allMatch(
                shard ->
                    earlierShards.containsEntry(partition, shard)
                        || startOffset <= samples.get(shard).getNextOffset(partition).offset());
  }

  private static long findLowestOffset(List<TopicPosition> samples, int partition) {
    return samples.stream()
        .mapToLong(sample -> sample.getNextOffset(partition).offset())
        .min()
        .orElseThrow();
  }
}
