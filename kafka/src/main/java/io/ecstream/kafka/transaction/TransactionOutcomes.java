package io.ecstream.kafka.transaction;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a join's transactions that lack a marker, stored in its {@link GroupInputsTopic}
 * until their repair ends. A repair must initialize the transactional id, after which the
 * coordinator no longer has the outcome. Thread-safe.
 *
 * @param skipsLosses report a transaction that cannot be repaired and continue, instead of failing
 */
public record TransactionOutcomes(
    GroupInputsTopic topic, boolean skipsLosses, Consumer<String> onSkip) {
  /** No topic name contains a slash. */
  private static final String KEY_PREFIX = "outcome/";

  /** Returns, by transactional id, whether the transaction was committed. */
  Map<String, Boolean> readOutcomes() {
    Map<String, Boolean> outcomes = new HashMap<>();
    topic
        .readValues()
        .forEach(
            (key, value) -> {
              if (key.startsWith(KEY_PREFIX)) {
                outcomes.put(key.substring(KEY_PREFIX.length()), value.get() != 0);
              }
            });
    return outcomes;
  }

  /** Deletes the outcome if {@code isCommitted} is null. */
  void writeOutcome(String transactionalId, @Nullable Boolean isCommitted)
      throws InterruptedException {
    topic.writeValue(
        KEY_PREFIX + transactionalId,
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
}
