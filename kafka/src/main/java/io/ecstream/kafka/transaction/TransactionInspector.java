package io.ecstream.kafka.transaction;

import io.ecstream.kafka.KafkaClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Finds the open transactions that a topic had when this object was created. */
public final class TransactionInspector {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

  static final Set<TransactionState> ENDED_STATES =
      Set.of(
          TransactionState.EMPTY,
          TransactionState.COMPLETE_ABORT,
          TransactionState.COMPLETE_COMMIT);

  /**
   * A transaction whose records lie between {@code startOffset} and {@code endOffset}.
   *
   * @param isHanging its coordinator has ended it, so its marker will never arrive
   */
  public record OpenTransaction(
      String transactionalId,
      TopicPartition partition,
      long startOffset,
      long endOffset,
      boolean isHanging) {}

  record TransactionStart(TopicPartition partition, long producerId, long offset) {
    String describeLocation() {
      return "at offset %d of partition %s".formatted(offset, partition);
    }
  }

  private final Admin admin;
  private final String topic;
  private final List<Long> endOffsets;
  private final long startNanos;
  private long fetchNanos;

  /** Waits until every partition has a leader. */
  public TransactionInspector(Admin admin, String topic, int partitionCount)
      throws InterruptedException {
    this.admin = admin;
    this.topic = topic;
    this.endOffsets = fetchLatestOffsets(partitionCount, IsolationLevel.READ_UNCOMMITTED);
    this.startNanos = System.nanoTime();
  }

  public static TransactionInspector inspectTopic(Admin admin, String topic)
      throws InterruptedException {
    return new TransactionInspector(
        admin, topic, KafkaClients.describeTopic(admin, topic).partitions().size());
  }

  /** Returns the partitions with an open transaction of any producer. Needs only Describe. */
  public List<TopicPartition> fetchBlockedPartitions() throws InterruptedException {
    fetchNanos = System.nanoTime();
    List<Long> stableOffsets = fetchLatestOffsets(endOffsets.size(), IsolationLevel.READ_COMMITTED);
    return IntStream.range(0, endOffsets.size())
        .filter(index -> stableOffsets.get(index) < endOffsets.get(index))
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }

  /**
   * Waits for the markers of all producers. Without Read on the topic, only this shows that a
   * writer's own markers are not lost.
   */
  public void waitForMarkers(Duration timeout) throws InterruptedException {
    for (List<TopicPartition> partitions = fetchBlockedPartitions();
        !partitions.isEmpty();
        partitions = fetchBlockedPartitions()) {
      waitBeforeRetry(partitions, timeout);
    }
  }

  /** Returns those {@code partitions} that are still blocked {@code timeout} after the start. */
  public List<TopicPartition> findBlockedPartitions(
      Set<TopicPartition> partitions, Duration timeout) throws InterruptedException {
    while (true) {
      List<TopicPartition> blocked =
          fetchBlockedPartitions().stream().filter(partitions::contains).toList();
      if (blocked.isEmpty() || fetchNanos - startNanos > timeout.toNanos()) {
        return blocked;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /**
   * Throws if the last fetch found {@code blockedPartitions} over {@code timeout} after the start.
   */
  public void waitBeforeRetry(List<TopicPartition> blockedPartitions, Duration timeout)
      throws InterruptedException {
    if (fetchNanos - startNanos > timeout.toNanos()) {
      throw new KafkaException(
          "the partitions %s have had an open transaction for %d s, whose marker Kafka may have lost; this command needs Read on topic '%s' to end one of its own"
              .formatted(blockedPartitions, timeout.toSeconds(), topic));
    }
    Thread.sleep(RETRY_INTERVAL);
  }

  /** Needs Read on the topic. Each of {@code transactionalIds} must have been initialized. */
  public List<OpenTransaction> fetchOpenTransactions(
      List<TopicPartition> partitions, Collection<String> transactionalIds)
      throws InterruptedException {
    Map<Long, String> idsByProducerId = new HashMap<>();
    Set<String> endedIds = new HashSet<>();
    KafkaClients.awaitResult(admin.describeTransactions(transactionalIds).all())
        .forEach(
            (id, description) -> {
              idsByProducerId.put(description.producerId(), id);
              if (ENDED_STATES.contains(description.state())) {
                endedIds.add(id);
              }
            });
    // Each of these began before the coordinator's answer, and is still open after it.
    List<OpenTransaction> transactions = new ArrayList<>();
    for (TransactionStart start : fetchTransactionStarts(admin, partitions)) {
      String id = idsByProducerId.get(start.producerId);
      long endOffset = endOffsets.get(start.partition.partition());
      if (id != null && start.offset < endOffset) {
        transactions.add(
            new OpenTransaction(
                id, start.partition, start.offset, endOffset, endedIds.contains(id)));
      }
    }
    return transactions;
  }

  static List<TransactionStart> fetchTransactionStarts(
      Admin admin, Collection<TopicPartition> partitions) throws InterruptedException {
    List<TransactionStart> starts = new ArrayList<>();
    KafkaClients.awaitResult(admin.describeProducers(partitions).all())
        .forEach(
            (partition, state) -> {
              for (ProducerState producer : state.activeProducers()) {
                producer
                    .currentTransactionStartOffset()
                    .ifPresent(
                        offset ->
                            starts.add(
                                new TransactionStart(partition, producer.producerId(), offset)));
              }
            });
    return starts;
  }

  private List<Long> fetchLatestOffsets(int partitionCount, IsolationLevel isolation)
      throws InterruptedException {
    return KafkaClients.fetchOffsets(admin, topic, partitionCount, OffsetSpec.latest(), isolation);
  }
}
