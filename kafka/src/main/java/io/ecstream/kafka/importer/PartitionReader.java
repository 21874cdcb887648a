package io.ecstream.kafka.importer;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.EpochCheck;
import io.ecstream.kafka.loss.GapInspector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.loss.RecordFingerprint;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** A thread that reads some partitions into a {@link StepQueue}, and never skips silently. */
final class PartitionReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * A partition to read. Its log was truncated if {@code nextOffset} is above {@code endOffset}.
   */
  record Assignment(
      TopicPartition partition,
      OffsetAndMetadata nextOffset,
      @Nullable RecordFingerprint lastRecord,
      long endOffset) {}

  private final Consumer<byte[], ByteBuffer> consumer;
  private final TopicInspector topic;
  private final LossReporter losses;
  private final EpochCheck epochCheck;
  private final GapInspector gapInspector;
  private final ReplacementCheck replacementCheck;
  private final StepQueue queue;
  private final int maxPollRecordCount;
  private final Queue<List<Assignment>> newAssignments = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("kafka-reader").factory());

  /** The position after the queued steps. */
  private final long[] nextOffsets = new long[TopicPosition.MAX_PARTITION_COUNT];

  /** The position before the next poll. */
  private final Map<TopicPartition, OffsetAndMetadata> pollPositions = new HashMap<>();

  /** The gaps of the last poll from which Kafka has removed a record, by partition. */
  private final SetMultimap<Integer, Range<Long>> compactedGaps = HashMultimap.create();

  /** Starts the thread. */
  PartitionReader(
      KafkaClients kafka,
      TopicInspector topic,
      LossReporter losses,
      StepQueue queue,
      List<Assignment> assignments) {
    this.consumer = kafka.createImportConsumer();
    this.topic = topic;
    this.losses = losses;
    this.epochCheck = new EpochCheck(kafka, topic, losses);
    this.gapInspector = new GapInspector(kafka, topic);
    this.replacementCheck = new ReplacementCheck(consumer, gapInspector);
    this.queue = queue;
    this.maxPollRecordCount = kafka.getImportPollRecordCount();
    newAssignments.add(assignments);
    executor.execute(this::readRecords);
  }

  /** The queue gets at least one step for each partition, once its position is validated. */
  void addPartitions(List<Assignment> assignments) {
    newAssignments.add(assignments);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    gapInspector.close();
    KafkaClients.closeConsumer(consumer);
  }

  private void readRecords() {
    try {
      while (true) {
        while (!newAssignments.isEmpty()) {
          assignPartitions(newAssignments.remove());
        }
        try {
          queueRecords(inspectGaps(consumer.poll(POLL_TIMEOUT)));
        } catch (OffsetOutOfRangeException e) {
          handleMissingOffsets(e);
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      queue.addFailure(e instanceof KafkaException failure ? failure : new KafkaException(e));
    }
  }

  private void assignPartitions(List<Assignment> assignments) throws InterruptedException {
    List<TopicPartition> partitions = assignments.stream().map(Assignment::partition).toList();
    consumer.assign(Stream.concat(consumer.assignment().stream(), partitions.stream()).toList());
    KafkaClients.loadLeaders(consumer, partitions);
    for (Assignment assignment : assignments) {
      consumer.seek(assignment.partition(), assignment.nextOffset());
      if (assignment.lastRecord() != null) {
        replacementCheck.setLastRecord(assignment.partition().partition(), assignment.lastRecord());
      }
    }
    for (Assignment assignment : assignments) {
      long nextOffset = awaitValidatedOffset(assignment.partition());
      if (nextOffset > assignment.endOffset()) {
        throw losses.createTruncationException(assignment.partition().partition(), nextOffset);
      }
      // Otherwise handleMissingOffsets has queued the offset of the divergence.
      if (nextOffset == assignment.nextOffset().offset()) {
        if (assignment.lastRecord() == null && nextOffset > 0) {
          queuePrecedingRecord(assignment.partition().partition(), nextOffset);
        }
        queueNextOffset(assignment.partition(), assignment.nextOffset());
      }
    }
  }

  /** Gives the {@link ReplacementCheck} a record to compare before the first one is read. */
  private void queuePrecedingRecord(int partition, long nextOffset) throws InterruptedException {
    while (true) {
      try {
        Optional<RecordFingerprint> record =
            gapInspector.fetchFingerprint(partition, nextOffset - 1);
        if (record.isEmpty() && gapInspector.isDeleted(partition, nextOffset - 1)) {
          record = Optional.of(RecordFingerprint.createDeleted(nextOffset - 1));
        }
        if (record.isPresent()) {
          replacementCheck.setLastRecord(partition, record.get());
          queue.addStep(ImportStep.createFingerprint(partition, record.get()));
        }
        return;
      } catch (RetriableException _) {
        // The inspector has waited, and the connection probe reports an outage.
      }
    }
  }

  /** Returns the partitions that could be verified. The consumer fetches the others again. */
  private ConsumerRecords<byte[], ByteBuffer> inspectGaps(
      ConsumerRecords<byte[], ByteBuffer> polled) throws InterruptedException {
    compactedGaps.clear();
    Map<TopicPartition, List<ConsumerRecord<byte[], ByteBuffer>>> records = new HashMap<>();
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next : polled.nextOffsets().entrySet()) {
      TopicPartition partition = next.getKey();
      int index = partition.partition();
      List<Range<Long>> gaps =
          GapInspector.listGaps(
              nextOffsets[index], polled.records(partition), next.getValue().offset());
      try {
        if (next.getValue().offset() > nextOffsets[index]) {
          ReplacementCheck.Verdict verdict =
              replacementCheck.checkPoll(
                  index,
                  nextOffsets[index],
                  polled.records(partition),
                  polled.count() >= maxPollRecordCount);
          if (verdict.isLastRecordReplaced()) {
            losses.reportReplacement(index, nextOffsets[index]);
          }
          if (verdict.isLastRecordRemoved()) {
            losses.reportUnverifiedPosition(index, nextOffsets[index]);
          }
          if (verdict.needsRefetch()) {
            discardFetchedRecords(partition);
            continue;
          }
        }
        compactedGaps.putAll(index, gapInspector.findCompactedGaps(index, gaps));
        records.put(partition, polled.records(partition));
      } catch (RetriableException _) {
        discardFetchedRecords(partition);
      }
    }
    return new ConsumerRecords<>(
        records, Maps.filterKeys(polled.nextOffsets(), records::containsKey));
  }

  /** The consumer drops a buffered fetch that does not continue at its position. */
  private void discardFetchedRecords(TopicPartition partition) {
    consumer.seek(partition, Objects.requireNonNull(pollPositions.get(partition)));
  }

  private void queueRecords(ConsumerRecords<byte[], ByteBuffer> polled)
      throws InterruptedException {
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next :
        KafkaClients.findReadOffsets(polled).entrySet()) {
      OffsetAndMetadata previous =
          pollPositions.put(next.getKey(), TopicPosition.markAsRead(next.getValue()));
      if (previous != null && TopicPosition.isRead(previous)) {
        epochCheck.checkEpoch(next.getKey().partition(), previous, next.getValue());
      }
    }
    for (TopicPartition partition : polled.partitions()) {
      List<ConsumerRecord<byte[], ByteBuffer>> partitionRecords = polled.records(partition);
      if (!partitionRecords.isEmpty()) {
        replacementCheck.setLastRecord(
            partition.partition(), RecordFingerprint.hashRecord(partitionRecords.getLast()));
      }
    }
    List<ConsumerRecord<byte[], ByteBuffer>> records = new ArrayList<>(polled.count());
    try {
      for (ConsumerRecord<byte[], ByteBuffer> record : polled) {
        checkGap(record.partition(), record.offset());
        records.add(record);
        nextOffsets[record.partition()] = record.offset() + 1;
      }
    } finally {
      // The records before a loss are imported too.
      queue.addRecords(records);
    }
    // These also pass transaction markers and aborted records.
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next : polled.nextOffsets().entrySet()) {
      if (next.getValue().offset() != nextOffsets[next.getKey().partition()]) {
        checkGap(next.getKey().partition(), next.getValue().offset());
        queueNextOffset(next.getKey(), TopicPosition.markAsRead(next.getValue()));
      }
    }
  }

  private void queueNextOffset(TopicPartition partition, OffsetAndMetadata next)
      throws InterruptedException {
    nextOffsets[partition.partition()] = next.offset();
    pollPositions.put(partition, next);
    replacementCheck.setNextOffset(partition.partition(), next.offset());
    queue.addStep(ImportStep.createAdvance(partition.partition(), next));
  }

  /**
   * Checks the offsets from the position to {@code endOffset}, for which the poll has no record.
   */
  private void checkGap(int partition, long endOffset) {
    if (nextOffsets[partition] < endOffset
        && compactedGaps.containsEntry(
            partition, Range.closedOpen(nextOffsets[partition], endOffset))) {
      losses.reportCompaction(partition, nextOffsets[partition], endOffset);
    }
  }

  private long awaitValidatedOffset(TopicPartition partition) throws InterruptedException {
    while (true) {
      try {
        return consumer.position(partition);
      } catch (LogTruncationException e) {
        handleMissingOffsets(e);
      }
    }
  }

  private void handleMissingOffsets(OffsetOutOfRangeException failure) throws InterruptedException {
    topic.describeSameTopic();
    for (TopicPartition partition : failure.partitions()) {
      OffsetAndMetadata offset = losses.reportMissingOffset(consumer, partition, failure);
      var ends =
          KafkaClients.awaitResult(topic.requestEndOffsets(IntStream.of(partition.partition())));
      OffsetAndMetadata next =
          TopicPosition.addMissingEpoch(
              offset, Objects.requireNonNull(ends.get(partition.partition())));
      consumer.seek(partition, next);
      queueNextOffset(partition, next);
    }
  }
}
