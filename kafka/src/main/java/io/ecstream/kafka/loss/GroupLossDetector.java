package io.ecstream.kafka.loss;

import com.google.common.collect.Range;
import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Applies the import's checks for compaction and for a truncated backlog to a topic that a consumer
 * group reads. The backlog ends are stored as the offsets of a second group. Thread-safe.
 */
public final class GroupLossDetector implements AutoCloseable {
  public static final Duration REFRESH_INTERVAL = TopicInspector.REFRESH_INTERVAL;

  private final KafkaClients kafka;
  private final Admin admin;
  private final String groupId;
  private final String topic;
  private final Uuid topicId;
  private final TopicInspector inspector;
  private final GapInspector gapInspector;
  private final LossReporter losses;

  public GroupLossDetector(
      KafkaClients kafka, Admin admin, String groupId, String topic, LossReporter losses)
      throws InterruptedException {
    this.kafka = kafka;
    this.admin = admin;
    this.groupId = groupId;
    this.topic = topic;
    this.topicId = KafkaClients.describeTopic(admin, topic).topicId();
    this.inspector = new TopicInspector(admin, topic, topicId);
    this.gapInspector = new GapInspector(kafka, inspector);
    this.losses = losses;
  }

  /**
   * Checks the offsets below {@code endOffset} that a poll has passed without a record.
   *
   * @param readOffset the end of the previous poll, or negative. Another member may have read on
   * @param fetchGroupOffset returns the offset at which the group resumes the partition
   * @throws RetriableException if the partition's leader is unavailable
   */
  public void checkGaps(
      int partition,
      long readOffset,
      LongSupplier fetchGroupOffset,
      List<? extends ConsumerRecord<?, ?>> records,
      long endOffset)
      throws InterruptedException {
    if (readOffset >= 0
        && findCompactedGaps(partition, GapInspector.listGaps(readOffset, records, endOffset))
            .isEmpty()) {
      return;
    }
    long firstOffset = Math.max(readOffset, fetchGroupOffset.getAsLong());
    for (Range<Long> gap :
        findCompactedGaps(partition, GapInspector.listGaps(firstOffset, records, endOffset))) {
      losses.reportCompaction(partition, gap.lowerEndpoint(), gap.upperEndpoint());
    }
  }

  @Override
  public void close() {
    synchronized (gapInspector) {
      gapInspector.close();
    }
  }

  private List<Range<Long>> findCompactedGaps(int partition, List<Range<Long>> gaps)
      throws InterruptedException {
    if (gaps.isEmpty()) {
      return gaps;
    }
    synchronized (gapInspector) {
      return gapInspector.findCompactedGaps(partition, gaps);
    }
  }

  /** Checks a poll from the group's position {@code previous} to {@code next}. */
  public void checkEpoch(int partition, OffsetAndMetadata previous, OffsetAndMetadata next)
      throws InterruptedException {
    new EpochCheck(kafka, inspector, losses).checkEpoch(partition, previous, next);
  }

  /** Validates the stored backlog ends, and then replaces them with the current end offsets. */
  public void refreshBacklogEnds() throws InterruptedException {
    // A topic name has no colon, so this is not the default group id of another topic.
    String backlogGroupId = groupId + ":backlog-ends";
    int partitionCount = KafkaClients.describeTopic(admin, topic).partitions().size();
    TopicPosition position = new TopicPosition(topicId);
    while (position.getPartitionCount() < partitionCount) {
      position.addPartition(0);
    }
    fetchGroupOffsets(groupId, partitionCount).forEach(position::setNextOffset);
    fetchGroupOffsets(backlogGroupId, partitionCount).forEach(position::setBacklogEnd);
    Map<Integer, OffsetAndMetadata> endOffsets =
        KafkaClients.awaitResult(inspector.requestEndOffsets(IntStream.range(0, partitionCount)));
    BacklogCheck check = new BacklogCheck(kafka, inspector, position, losses);
    for (Map.Entry<Integer, OffsetAndMetadata> end : endOffsets.entrySet()) {
      check.checkBacklog(end.getKey(), end.getValue());
    }
    Map<TopicPartition, OffsetAndMetadata> update = new HashMap<>();
    endOffsets.forEach((partition, end) -> update.put(new TopicPartition(topic, partition), end));
    KafkaClients.awaitResult(admin.alterConsumerGroupOffsets(backlogGroupId, update).all());
  }

  private Map<Integer, OffsetAndMetadata> fetchGroupOffsets(String group, int partitionCount)
      throws InterruptedException {
    Map<Integer, OffsetAndMetadata> offsets = new HashMap<>();
    KafkaClients.awaitResult(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .forEach(
            (partition, offset) -> {
              if (offset != null
                  && partition.topic().equals(topic)
                  && partition.partition() < partitionCount) {
                offsets.put(partition.partition(), offset);
              }
            });
    return offsets;
  }
}
