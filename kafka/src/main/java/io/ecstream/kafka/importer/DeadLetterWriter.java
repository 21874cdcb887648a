package io.ecstream.kafka.importer;

import com.google.common.base.Throwables;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.DeadLetters.Letter;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TransactionalProducer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Copies the invalid records of one shard of an import, once for {@code read_committed} consumers.
 * The import's position is in the cluster and advances later, so each transaction also commits the
 * copied offsets to a consumer group, and a later run skips those. For one thread.
 */
final class DeadLetterWriter implements AutoCloseable {
  private final Function<String, Producer<byte[], byte[]>> createProducer;
  private final Function<String, Consumer<byte[], byte[]>> createConsumer;
  private final @Nullable DeadLetters deadLetters;

  /** The transactional id and the group id. */
  private final String id;

  private final long formatHash;
  private final Map<TopicPartition, CopiedRange> ranges = new HashMap<>();

  /** Of the first invalid record that this writer has got. */
  private final Map<TopicPartition, Long> firstOffsets = new HashMap<>();

  /** Created at the first letter, so that a takeover without one does not wait for them. */
  private @Nullable Producer<byte[], byte[]> producer;

  private @Nullable Consumer<byte[], byte[]> consumer;

  /**
   * @param deadLetters null to discard the records
   * @param formatHash identifies the job and the options that determine which records are invalid
   */
  DeadLetterWriter(
      Function<String, Producer<byte[], byte[]>> createProducer,
      Function<String, Consumer<byte[], byte[]>> createConsumer,
      @Nullable DeadLetters deadLetters,
      String shardProducerId,
      long formatHash) {
    this.createProducer = createProducer;
    this.createConsumer = createConsumer;
    this.deadLetters = deadLetters;
    this.id = "ecstream-import:" + shardProducerId;
    this.formatHash = formatHash;
  }

  /** Returns once every letter is committed. Each partition's letters must be in order. */
  void writeLetters(List<Letter> letters) {
    if (deadLetters == null || letters.isEmpty()) {
      return;
    }
    try {
      if (producer == null || consumer == null) {
        consumer = createConsumer.apply(id);
        producer = createProducer.apply(id);
        producer.initTransactions(); // The offsets are final once earlier writers are fenced.
      }
      loadRanges(consumer, letters);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      List<Future<RecordMetadata>> sends = new ArrayList<>();
      for (Letter letter : letters) {
        TopicPartition partition = getPartition(letter.record());
        CopiedRange range = ranges.getOrDefault(partition, CopiedRange.EMPTY);
        long firstOffset = firstOffsets.merge(partition, letter.record().offset(), Math::min);
        if (!range.containsRecord(letter.record())) {
          if (offsets.isEmpty()) {
            producer.beginTransaction();
          }
          sends.add(TransactionalProducer.sendRecord(producer, deadLetters.createRecord(letter)));
          range = range.extendTo(firstOffset, letter.record());
          ranges.put(partition, range);
          offsets.put(partition, range.encodeOffset(formatHash));
        }
      }
      if (!offsets.isEmpty()) {
        // After a fatal error of a send, Kafka's producer never completes a pending offset commit.
        // It records that error only after the flush has returned, so each send is checked.
        producer.flush();
        sends.forEach(TransactionalProducer::awaitSend);
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        producer.commitTransaction();
      }
    } catch (KafkaException | IllegalStateException e) {
      throw new KafkaException(
          "cannot write to --dead-letter-topic '%s', with the transactional id and group '%s' (%s), the invalid records from %s"
              .formatted(
                  deadLetters.topic(),
                  id,
                  Throwables.getRootCause(e).getMessage(),
                  letters.getFirst().problem()),
          e);
    }
  }

  @Override
  public void close() {
    if (consumer != null) {
      KafkaClients.closeConsumer(consumer);
    }
    if (producer != null) {
      KafkaClients.closeTransactionalProducer(producer);
    }
  }

  private void loadRanges(Consumer<?, ?> groupConsumer, List<Letter> letters) {
    Set<TopicPartition> partitions =
        letters.stream()
            .map(letter -> getPartition(letter.record()))
            .filter(partition -> !ranges.containsKey(partition))
            .collect(Collectors.toSet());
    if (!partitions.isEmpty()) {
      Map<TopicPartition, OffsetAndMetadata> offsets = groupConsumer.committed(partitions);
      for (TopicPartition partition : partitions) {
        ranges.put(partition, CopiedRange.decodeOffset(offsets.get(partition), formatHash));
      }
    }
  }

  private static TopicPartition getPartition(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }
}
