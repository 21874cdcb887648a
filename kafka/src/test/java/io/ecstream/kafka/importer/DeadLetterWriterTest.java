package io.ecstream.kafka.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.DeadLetters.Letter;
import io.ecstream.kafka.TransactionalProducer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class DeadLetterWriterTest {
  /**
   * Has an expired transactional id, so each send fails with a fatal error. Kafka's producer
   * completes the send before it records that error, and lets a commit of offsets in between time
   * out.
   */
  private static final class ExpiredProducer extends MockProducer<byte[], byte[]> {
    ExpiredProducer() {
      super(false, null, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public synchronized void flush() {
      errorNext(new InvalidPidMappingException("expiry"));
    }

    @Override
    public void sendOffsetsToTransaction(
        Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
      throw new TimeoutException("queued");
    }
  }

  /**
   * A run with other options has accepted offset 5, and a restore makes the import read it again.
   */
  @Test
  void copiesARecordBetweenThoseOfTwoEarlierRuns() {
    Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
    assertThat(countCopies(groupOffsets, 1, 3)).isEqualTo(2);
    assertThat(countCopies(groupOffsets, 9)).isEqualTo(1);

    assertThat(countCopies(groupOffsets, 1, 3, 5)).isEqualTo(1);

    assertThat(countCopies(groupOffsets, 1, 3, 5, 9)).isZero();
  }

  /** Runs a new writer on the invalid records at {@code offsets}. */
  private static int countCopies(
      Map<TopicPartition, OffsetAndMetadata> groupOffsets, long... offsets) {
    var producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    var consumer =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
              Set<TopicPartition> partitions) {
            return groupOffsets;
          }
        };
    try (var writer =
        new DeadLetterWriter(
            _ -> producer, _ -> consumer, new DeadLetters("invalid", 1 << 20), "shard", 0)) {
      writer.writeLetters(
          LongStream.of(offsets)
              .mapToObj(offset -> new ConsumerRecord<>("events", 0, offset, new byte[0], "invalid"))
              .map(record -> new Letter(record, new byte[0], "problem"))
              .toList());
    }
    producer
        .consumerGroupOffsetsHistory()
        .forEach(groups -> groups.values().forEach(groupOffsets::putAll));
    return producer.history().size();
  }

  @Test
  void reportsAnExpiredTransactionalIdAsAFencing() {
    var record = new ConsumerRecord<>("events", 0, 0, new byte[0], "invalid");
    List<Letter> letters = List.of(new Letter(record, new byte[0], "problem"));

    try (var writer =
        new DeadLetterWriter(
            _ -> new ExpiredProducer(),
            _ -> new MockConsumer<>("none"),
            new DeadLetters("invalid", 1 << 20),
            "shard",
            0)) {
      assertThatThrownBy(() -> writer.writeLetters(letters))
          .matches(TransactionalProducer::isFencing);
    }
  }
}
