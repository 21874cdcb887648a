package io.ecstream.kafka.importer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.DeadLetters.Letter;
import io.ecstream.kafka.TransactionalProducer;
import java.util.List;
import java.util.Map;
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
