package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/**
 * Copies invalid records to the dead-letter topic, if there is one. No transaction covers both that
 * and the input's position, so the copy comes first, and a kill can repeat it. Thread-safe.
 */
public final class DeadLetters implements AutoCloseable {
  /** An invalid record, with the bytes of its value. {@code problem} names it and its fault. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Letter(ConsumerRecord<byte[], ?> record, byte[] value, String problem) {}

  private static final int MAX_REFERENCE_ERROR_LENGTH = 1000;

  private record Destination(Producer<byte[], byte[]> producer, String topic) {}

  private final @Nullable Destination destination;

  private DeadLetters(@Nullable Destination destination) {
    this.destination = destination;
  }

  /**
   * Checks that {@code topic} exists.
   *
   * @param topic null to discard the records
   * @param otherTopics the topics that the command reads or writes otherwise
   */
  public static DeadLetters openTopic(
      KafkaClients kafka, Admin admin, @Nullable String topic, List<String> otherTopics)
      throws InterruptedException {
    if (topic == null) {
      return new DeadLetters(null);
    }
    if (otherTopics.contains(topic)) {
      throw new IllegalArgumentException(
          "--dead-letter-topic must differ from the command's other topics, found '%s'"
              .formatted(topic));
    }
    KafkaClients.describeTopic(admin, topic);
    return new DeadLetters(new Destination(kafka.createProducer(), topic));
  }

  /** Returns once Kafka has acknowledged every letter. */
  public void writeLetters(List<Letter> letters) throws InterruptedException {
    if (destination == null) {
      return;
    }
    for (int index = 0; index < letters.size(); ) {
      index += writeFirstLetters(destination, letters.subList(index, letters.size()));
    }
  }

  /** Returns how many of {@code letters} it has written, which is at least one. */
  private static int writeFirstLetters(Destination destination, List<Letter> letters)
      throws InterruptedException {
    List<Future<RecordMetadata>> outcomes = new ArrayList<>();
    for (Letter letter : letters) {
      outcomes.add(destination.producer.send(createRecord(destination.topic, letter)));
      // A send that has blocked for max.block.ms returns a failed future.
      if (outcomes.getLast().state() == Future.State.FAILED) {
        break;
      }
    }
    for (int index = 0; index < outcomes.size(); index++) {
      try {
        try {
          KafkaClients.awaitResult(outcomes.get(index));
        } catch (RecordTooLargeException _) {
          KafkaClients.awaitResult(
              destination.producer.send(createReference(destination.topic, letters.get(index))));
        }
      } catch (KafkaException e) {
        throw new KafkaException(
            "cannot write to --dead-letter-topic '%s' (%s) the invalid record at %s"
                .formatted(destination.topic, e.getMessage(), letters.get(index).problem),
            e);
      }
    }
    return outcomes.size();
  }

  @Override
  public void close() {
    if (destination != null) {
      destination.producer.close(Duration.ZERO);
    }
  }

  private static ProducerRecord<byte[], byte[]> createRecord(String topic, Letter letter) {
    ConsumerRecord<byte[], ?> source = letter.record;
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, source.key(), letter.value);
    source.headers().forEach(copy.headers()::add);
    addOrigin(copy, source, letter.problem);
    return copy;
  }

  /** Returns a record that only locates the invalid one, which exceeds the limit of the topic. */
  private static ProducerRecord<byte[], byte[]> createReference(String topic, Letter letter) {
    ProducerRecord<byte[], byte[]> reference =
        new ProducerRecord<>(topic, new byte[0], new byte[0]);
    reference.headers().add("ecstream.omitted", "true".getBytes(UTF_8));
    addOrigin(
        reference,
        letter.record,
        Ascii.truncate(letter.problem, MAX_REFERENCE_ERROR_LENGTH, "..."));
    return reference;
  }

  private static void addOrigin(
      ProducerRecord<byte[], byte[]> letter, ConsumerRecord<byte[], ?> source, String problem) {
    letter
        .headers()
        .add("ecstream.topic", source.topic().getBytes(UTF_8))
        .add("ecstream.partition", Integer.toString(source.partition()).getBytes(UTF_8))
        .add("ecstream.offset", Long.toString(source.offset()).getBytes(UTF_8))
        .add("ecstream.error", problem.getBytes(UTF_8));
  }
}
