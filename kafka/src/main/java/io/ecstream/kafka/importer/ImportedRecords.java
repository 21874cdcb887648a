package io.ecstream.kafka.importer;

import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the records that an import has passed and that Kafka still retains. */
public final class ImportedRecords implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final String topic;
  private final List<Long> startOffsets;
  private final List<Long> endOffsets;
  private final Consumer<byte[], byte[]> consumer;

  public ImportedRecords(KafkaClients kafka, ImportCursors cursors) throws InterruptedException {
    this.topic = cursors.getTopic().getName();
    this.endOffsets = cursors.fetchNextOffsets();
    this.startOffsets = cursors.fetchStartOffsets(endOffsets.size());
    this.consumer = kafka.createConsumer();
  }

  public int getPartitionCount() {
    return endOffsets.size();
  }

  /**
   * Passes the key and value of each record to {@code action} in order, and returns how many
   * offsets Kafka has deleted.
   */
  public long readPartition(int index, BiConsumer<byte @Nullable [], byte @Nullable []> action) {
    TopicPartition partition = new TopicPartition(topic, index);
    long startOffset = startOffsets.get(index);
    long endOffset = endOffsets.get(index);
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    long firstOffset = Math.max(startOffset, consumer.position(partition));
    consumer.seek(partition, firstOffset);
    while (consumer.position(partition) < endOffset) {
      for (ConsumerRecord<byte[], byte[]> record :
          KafkaClients.pollOrFail(consumer, POLL_TIMEOUT)) {
        if (record.offset() < endOffset) {
          action.accept(record.key(), record.value());
        }
      }
    }
    return Math.max(0, Math.min(firstOffset, endOffset) - startOffset);
  }

  @Override
  public void close() {
    KafkaClients.closeConsumer(consumer);
  }
}
