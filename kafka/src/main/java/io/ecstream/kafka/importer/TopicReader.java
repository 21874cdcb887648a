package io.ecstream.kafka.importer;

import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.JobTracker;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.importer.PartitionReader.Assignment;
import io.ecstream.kafka.importer.StepQueue.PendingStep;
import io.ecstream.kafka.loss.BacklogCheck;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.protocol.v1.JobDescription;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the partitions of one shard from a {@link TopicPosition}. No stored state depends on how
 * they are distributed over its {@link PartitionReader}s.
 */
final class TopicReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaClients kafka;
  private final TopicInspector topic;
  private final ImportOptions options;
  private final DeadLetterWriter deadLetters;
  private final int shard;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private final FetchCheck fetchCheck;
  private final JobDescription job;
  private final StepQueue queue;
  private final LossReporter losses;
  private final BacklogCheck backlogCheck;
  private final EndOffsetSampler sampler;
  private final Map<Integer, PartitionReader> readers = new HashMap<>();

  /** The initial end offset of each partition that no step has brought there yet. */
  private final Map<Integer, Long> unreachedEndOffsets = new HashMap<>();

  private boolean isJobOutdated;
  private long describedNanos = System.nanoTime();
  private volatile int sampledPartitionCount;

  TopicReader(
      ImportServices services,
      int shard,
      TopicPosition position,
      StepDecoder decoder,
      JobDescription job) {
    this.kafka = services.kafka();
    this.topic = services.topic();
    this.options = services.options();
    this.deadLetters = services.deadLetters();
    this.listener = services.listener();
    this.shard = shard;
    this.position = position;
    this.fetchCheck = services.fetchCheck();
    this.job = job;
    this.queue = new StepQueue(decoder, listener);
    this.losses =
        new LossReporter(options.topic(), options.skipsDeletedRecords(), listener::onSkip);
    this.backlogCheck = new BacklogCheck(kafka, topic, position, losses);
    this.sampler =
        new EndOffsetSampler(
            () -> topic.requestEndOffsets(listPartitions(0, sampledPartitionCount)),
            TopicInspector.REFRESH_INTERVAL);
  }

  void startReaders() throws InterruptedException {
    int partitionCount = fetchPartitionCount();
    Map<Integer, OffsetAndMetadata> endOffsets =
        KafkaClients.awaitResult(topic.requestEndOffsets(listPartitions(0, partitionCount)));
    endOffsets.forEach(this::checkLeaderEpoch);
    endOffsets.forEach((partition, end) -> unreachedEndOffsets.put(partition, end.offset()));
    position.addMissingEpochs(endOffsets);
    assignPartitions(0, partitionCount);
    for (Map.Entry<Integer, OffsetAndMetadata> end : endOffsets.entrySet()) {
      recordBacklogEnd(end.getKey(), end.getValue());
    }
    if (options.stopsAtEnd() && !endOffsets.isEmpty()) {
      reportOpenTransactions(partitionCount, endOffsets);
    }
  }

  /** Returns whether the position has passed the records that the topic had at the start. */
  boolean hasReachedInitialEnd() {
    return unreachedEndOffsets.isEmpty();
  }

  /** Returns whether the records after the position need the decoder of a newer job. */
  boolean isJobOutdated() {
    return isJobOutdated;
  }

  /** Returns the next step, if one arrives soon, and advances the position past it. */
  Optional<ImportStep> pollStep() throws InterruptedException {
    Optional<PendingStep> pending = takeVerifiedStep();
    refreshBacklogEnds();
    if (pending.isEmpty()) {
      return Optional.empty();
    }
    ImportStep step = queue.awaitStep(pending.get());
    for (Map.Entry<Integer, OffsetAndMetadata> next : step.nextOffsets().entrySet()) {
      backlogCheck.checkBacklog(next.getKey(), next.getValue());
    }
    deadLetters.writeLetters(step.skippedRecords());
    step.nextOffsets()
        .forEach(
            (partition, next) -> {
              position.setNextOffset(partition, next);
              unreachedEndOffsets.computeIfPresent(
                  partition, (_, end) -> next.offset() < end ? end : null);
            });
    step.lastRecords().forEach(position::setLastRecord);
    return Optional.of(step);
  }

  /** Runs the {@link FetchCheck} of the next step while that is decoded. */
  private Optional<PendingStep> takeVerifiedStep() throws InterruptedException {
    Optional<PendingStep> pending = queue.takeStep(POLL_TIMEOUT);
    if (pending.isEmpty()) {
      if (System.nanoTime() - describedNanos > TopicInspector.REFRESH_INTERVAL.toNanos()) {
        assignPartitions(position.getPartitionCount(), fetchPartitionCount());
      }
      return pending;
    }
    FetchCheck.Outcome outcome = fetchCheck.checkFetch(pending.get().fetchedNanos());
    isJobOutdated = !JobTracker.hasSameFormat(outcome.latestJob(), job);
    if (isJobOutdated) {
      return Optional.empty();
    }
    if (outcome.partitionCount() > position.getPartitionCount()) {
      assignPartitions(position.getPartitionCount(), outcome.partitionCount());
    }
    describedNanos = System.nanoTime();
    return pending;
  }

  private void refreshBacklogEnds() throws InterruptedException {
    List<EndOffsetSampler.Sample> samples = sampler.takeSamples();
    if (!samples.isEmpty()) {
      topic.describeSameTopic();
      for (EndOffsetSampler.Sample sample : samples) {
        recordBacklogEnd(sample.partition(), sample.end());
      }
    }
  }

  /** Throws if {@code end}, which was requested after the position, is that of a former leader. */
  private void checkLeaderEpoch(int partition, OffsetAndMetadata end) {
    if (partition < position.getPartitionCount() && end.leaderEpoch().isPresent()) {
      int positionEpoch = TopicPosition.getEpoch(position.getNextOffset(partition));
      if (TopicPosition.getEpoch(end) < positionEpoch) {
        throw LossReporter.createUnknownEpochException(
            new TopicPartition(options.topic(), partition),
            "it lacks leader epoch %d, which the import has reached".formatted(positionEpoch));
      }
    }
  }

  private void recordBacklogEnd(int partition, OffsetAndMetadata end) throws InterruptedException {
    backlogCheck.checkBacklog(partition, end);
    position.setBacklogEnd(partition, end);
    // After a truncation, the log may never reach its initial end again.
    if (end.offset() < unreachedEndOffsets.getOrDefault(partition, 0L)) {
      unreachedEndOffsets.put(partition, end.offset());
      unreachedEndOffsets.remove(partition, position.getNextOffset(partition).offset());
    }
  }

  private int fetchPartitionCount() throws InterruptedException {
    int partitionCount = topic.fetchPartitionCount();
    describedNanos = System.nanoTime();
    return Math.max(partitionCount, position.getPartitionCount());
  }

  private void assignPartitions(int firstPartition, int partitionCount) {
    while (position.getPartitionCount() < partitionCount) {
      // Every record of a partition that is newer than the first import must be imported.
      position.addPartition(0);
    }
    sampledPartitionCount = partitionCount;
    int readerCount = Math.ceilDiv(options.threadCount(), ImportCursors.SHARD_COUNT);
    listPartitions(firstPartition, partitionCount)
        .mapToObj(this::createAssignment)
        .collect(
            Collectors.groupingBy(
                assignment ->
                    assignment.partition().partition() / ImportCursors.SHARD_COUNT % readerCount))
        .forEach(this::assignToReader);
  }

  private IntStream listPartitions(int firstPartition, int partitionCount) {
    return IntStream.range(firstPartition, partitionCount)
        .filter(partition -> partition % ImportCursors.SHARD_COUNT == shard);
  }

  private Assignment createAssignment(int partition) {
    return new Assignment(
        new TopicPartition(options.topic(), partition),
        position.getNextOffset(partition),
        position.getLastRecord(partition),
        unreachedEndOffsets.getOrDefault(partition, Long.MAX_VALUE));
  }

  private void assignToReader(int readerIndex, List<Assignment> assignments) {
    PartitionReader reader = readers.get(readerIndex);
    if (reader != null) {
      reader.addPartitions(assignments);
    } else {
      readers.put(readerIndex, new PartitionReader(kafka, topic, losses, queue, assignments));
    }
  }

  private void reportOpenTransactions(
      int partitionCount, Map<Integer, OffsetAndMetadata> endOffsets) throws InterruptedException {
    List<Long> stableOffsets = topic.fetchStableOffsets(partitionCount);
    for (int partition : endOffsets.keySet()) {
      if (stableOffsets.get(partition)
          < Objects.requireNonNull(endOffsets.get(partition)).offset()) {
        listener.onWarning(
            "topic '%s', partition %d has an open transaction at offset %d; the import waits until it ends"
                .formatted(options.topic(), partition, stableOffsets.get(partition)));
      }
    }
  }

  @Override
  public void close() {
    sampler.close();
    readers.values().forEach(PartitionReader::close);
  }
}
