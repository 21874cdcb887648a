package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the last offsets of a partition, in which every result is aborted and has no committed
 * copy. A writer repeats an aborted result in the same partition, unless the partition count has
 * grown. So the suffix follows the last committed result, and the last result whose stream now has
 * another partition.
 */
final class AbortedSuffix implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long FIRST_WINDOW_OFFSETS = 1024;

  private final Consumer<byte[], byte[]> committedConsumer;
  private final Consumer<byte[], byte[]> uncommittedConsumer;
  private final int partitionCount;

  AbortedSuffix(KafkaClients kafka, int partitionCount) {
    this.committedConsumer = kafka.createSeekingConsumer();
    this.uncommittedConsumer = kafka.createUncommittedConsumer();
    this.partitionCount = partitionCount;
  }

  /** Returns the first offset of the suffix that ends at {@code stableOffset}. */
  long findStartOffset(TopicPartition partition, long stableOffset) {
    committedConsumer.assign(List.of(partition));
    uncommittedConsumer.assign(List.of(partition));
    committedConsumer.seekToBeginning(List.of(partition));
    long firstOffset = committedConsumer.position(partition);
    long committedEnd =
        findEndOfResults(committedConsumer, partition, firstOffset, stableOffset, _ -> true);
    return findEndOfResults(
        uncommittedConsumer,
        partition,
        committedEnd,
        stableOffset,
        key -> ParallelSender.computePartition(key, partitionCount) != partition.partition());
  }

  @Override
  public void close() {
    KafkaClients.closeConsumer(committedConsumer);
    KafkaClients.closeConsumer(uncommittedConsumer);
  }

  /**
   * Returns the offset after the last result below {@code endOffset} whose key passes {@code
   * keyFilter}, or else {@code startOffset}. It reads backwards, in windows that double in size.
   */
  private static long findEndOfResults(
      Consumer<byte[], byte[]> consumer,
      TopicPartition partition,
      long startOffset,
      long endOffset,
      Predicate<byte[]> keyFilter) {
    long resultEnd = startOffset;
    long windowEnd = endOffset;
    for (long windowOffsets = FIRST_WINDOW_OFFSETS;
        resultEnd == startOffset && windowEnd > startOffset;
        windowOffsets *= 2) {
      long windowStart = Math.max(startOffset, windowEnd - windowOffsets);
      consumer.seek(partition, windowStart);
      while (consumer.position(partition) < windowEnd) {
        for (ConsumerRecord<byte[], byte[]> record :
            KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
          if (record.offset() < windowEnd
              && record.key() != null
              && ResultJson.isResult(record.value())
              && keyFilter.test(record.key())) {
            resultEnd = record.offset() + 1;
          }
        }
      }
      windowEnd = windowStart;
    }
    return resultEnd;
  }
}
