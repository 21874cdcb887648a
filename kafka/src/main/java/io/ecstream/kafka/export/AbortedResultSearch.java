package io.ecstream.kafka.export;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Searches a whole topic for the aborted results that have no committed copy. It keeps only those
 * in memory whose copy it has not read yet.
 *
 * <p>Such a result is lost, unless its event may have another record:
 *
 * <ul>
 *   <li>A committed result has its offset or its event, with other bytes. A restore causes that,
 *       and so do a second cluster and a repeated id.
 *   <li>Kafka has deleted records, and a result lies outside its key's partition. Otherwise a copy
 *       follows the aborted result in its partition, so that Kafka deletes it later.
 * </ul>
 */
final class AbortedResultSearch {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The aborted results without a committed copy. */
  record Findings(
      List<ConsumerRecord<byte[], byte[]>> lostResults,
      List<ConsumerRecord<byte[], byte[]>> uncertainResults) {}

  private final KafkaClients kafka;
  private final List<TopicPartition> partitions;
  private final Predicate<ConsumerRecord<byte[], byte[]>> isSearched;
  private final Map<ByteBuffer, ConsumerRecord<byte[], byte[]>> abortedByValue =
      new LinkedHashMap<>();
  private final Set<ByteBuffer> uncertainValues = new HashSet<>();
  private boolean isPartitionedByKey = true;

  /** {@code partitions} are all of the topic. Only results that pass {@code isSearched} count. */
  AbortedResultSearch(
      KafkaClients kafka,
      List<TopicPartition> partitions,
      Predicate<ConsumerRecord<byte[], byte[]>> isSearched) {
    this.kafka = kafka;
    this.partitions = partitions;
    this.isSearched = isSearched;
  }

  /** Reads the topic twice, and a third time if a result has no copy in its own partition. */
  Findings searchTopic() {
    boolean hasDeletedRecords;
    Consumer<byte[], byte[]> committed = kafka.createSeekingConsumer();
    Consumer<byte[], byte[]> uncommitted = kafka.createUncommittedConsumer();
    try {
      Map<TopicPartition, Long> endOffsets = uncommitted.endOffsets(partitions);
      endOffsets.forEach(
          (partition, end) ->
              collectAbortedResults(
                  iterateResults(committed, partition, end),
                  iterateResults(uncommitted, partition, end)));
      if (!abortedByValue.isEmpty()) {
        compareCommittedResults(committed, endOffsets);
      }
      hasDeletedRecords =
          committed.beginningOffsets(partitions).values().stream().anyMatch(offset -> offset > 0);
    } finally {
      KafkaClients.closeConsumer(committed);
      KafkaClients.closeConsumer(uncommitted);
    }
    if (hasDeletedRecords && !isPartitionedByKey) {
      uncertainValues.addAll(abortedByValue.keySet());
    }
    ImmutableListMultimap<Boolean, ConsumerRecord<byte[], byte[]>> byUncertainty =
        Multimaps.index(
            abortedByValue.values(), record -> uncertainValues.contains(viewValue(record)));
    return new Findings(byUncertainty.get(false), byUncertainty.get(true));
  }

  /** Both iterators have the results of one partition. */
  private void collectAbortedResults(
      Iterator<ConsumerRecord<byte[], byte[]>> committedResults,
      Iterator<ConsumerRecord<byte[], byte[]>> allResults) {
    long committedOffset = -1;
    while (allResults.hasNext()) {
      ConsumerRecord<byte[], byte[]> record = allResults.next();
      isPartitionedByKey &=
          ParallelSender.computePartition(record.key(), partitions.size()) == record.partition();
      // Kafka may have deleted records between the starts of the two iterators.
      while (committedOffset < record.offset()) {
        committedOffset =
            committedResults.hasNext() ? committedResults.next().offset() : Long.MAX_VALUE;
      }
      if (committedOffset == record.offset()) {
        abortedByValue.remove(viewValue(record));
      } else if (isSearched.test(record)) {
        abortedByValue.put(viewValue(record), record);
      }
    }
  }

  private void compareCommittedResults(
      Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets) {
    Multimap<Long, ByteBuffer> valuesByOffset = ArrayListMultimap.create();
    Multimap<ByteBuffer, ByteBuffer> valuesByEvent = ArrayListMultimap.create();
    abortedByValue.forEach(
        (value, record) -> {
          valuesByOffset.put(ResultJson.decodeOffset(record.value()), value);
          valuesByEvent.put(ResultJson.viewEventFields(record.value()), value);
        });
    endOffsets.forEach(
        (partition, end) ->
            iterateResults(consumer, partition, end)
                .forEachRemaining(
                    record -> {
                      byte[] result = record.value();
                      abortedByValue.remove(viewValue(record));
                      uncertainValues.addAll(valuesByOffset.get(ResultJson.decodeOffset(result)));
                      uncertainValues.addAll(valuesByEvent.get(ResultJson.viewEventFields(result)));
                    }));
  }

  private static ByteBuffer viewValue(ConsumerRecord<byte[], byte[]> record) {
    return ByteBuffer.wrap(record.value());
  }

  /** The consumer's start offset is fixed on return. */
  private static Iterator<ConsumerRecord<byte[], byte[]>> iterateResults(
      Consumer<byte[], byte[]> consumer, TopicPartition partition, long endOffset) {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    var _ = consumer.position(partition);
    Iterator<ConsumerRecord<byte[], byte[]>> records =
        new AbstractIterator<>() {
          private Iterator<ConsumerRecord<byte[], byte[]>> polled = Collections.emptyIterator();

          @Override
          protected @Nullable ConsumerRecord<byte[], byte[]> computeNext() {
            while (!polled.hasNext() && consumer.position(partition) < endOffset) {
              polled = KafkaClients.pollOrFail(consumer, POLL_TIMEOUT).iterator();
            }
            return polled.hasNext() ? polled.next() : endOfData();
          }
        };
    return Iterators.filter(
        records,
        record ->
            record.offset() < endOffset
                && record.key() != null
                && ResultJson.isResult(record.value()));
  }
}
