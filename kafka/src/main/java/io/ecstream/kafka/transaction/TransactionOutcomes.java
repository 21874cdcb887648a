package io.ecstream.kafka.transaction;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a join's transactions that lack a marker, stored in its {@link GroupInputsTopic}
 * until their repair ends. A repair must initialize the transactional id, after which the
 * coordinator no longer has the outcome. The topic also has the producer id of each transactional
 * id, which the coordinator forgets when it replaces one whose epoch is exhausted. Thread-safe.
 *
 * @param skipsLosses report a transaction that cannot be repaired and continue, instead of failing
 */
public record TransactionOutcomes(
    GroupInputsTopic topic, boolean skipsLosses, Consumer<String> onSkip) {
  /** No topic name contains a slash. */
  private static final String OUTCOME_PREFIX = "outcome/";

  private static final String PRODUCER_ID_PREFIX = "producer/";

  /** Returns, by transactional id, whether the transaction was committed. */
  Map<String, Boolean> readOutcomes() {
    return readValues(OUTCOME_PREFIX, value -> value.get() != 0);
  }

  /** Returns, by transactional id, the only producer id whose transaction can lack a marker. */
  Map<String, Long> readProducerIds() {
    return readValues(PRODUCER_ID_PREFIX, ByteBuffer::getLong);
  }

  void writeProducerId(String transactionalId, long producerId) throws InterruptedException {
    topic.writeValue(PRODUCER_ID_PREFIX + transactionalId, Longs.toByteArray(producerId));
  }

  /** Deletes the outcome if {@code isCommitted} is null. */
  void writeOutcome(String transactionalId, @Nullable Boolean isCommitted)
      throws InterruptedException {
    topic.writeValue(
        OUTCOME_PREFIX + transactionalId,
        isCommitted == null ? null : new byte[] {(byte) (isCommitted ? 1 : 0)});
  }

  /** Throws unless the join skips losses. */
  void reportLoss(String transactionalId, String consequence) {
    String problem =
        "Kafka lost a marker of the last transaction of '%s' (KAFKA-20734), and %s"
            .formatted(transactionalId, consequence);
    if (!skipsLosses) {
      throw new KafkaException(
          problem
              + "; to continue, although the events of that transaction can then be absent or repeated, pass --skip-deleted");
    }
    onSkip.accept(problem);
  }

  /** No request commits a transaction of a producer id that the coordinator has forgotten. */
  static KafkaException createReplacedIdException(String location, long producerId) {
    return new KafkaException(
        "Kafka lost the marker of the transaction %s (KAFKA-20734), and no longer knows its producer id %d, so the join cannot end it; abort it with kafka-transactions.sh, which loses its records"
            .formatted(location, producerId));
  }

  private <T> Map<String, T> readValues(String keyPrefix, Function<ByteBuffer, T> parser) {
    Map<String, T> values = new HashMap<>();
    topic
        .readValues()
        .forEach(
            (key, value) -> {
              if (key.startsWith(keyPrefix)) {
                values.put(key.substring(keyPrefix.length()), parser.apply(value));
              }
            });
    return values;
  }
}
