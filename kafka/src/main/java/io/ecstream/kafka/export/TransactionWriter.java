package io.ecstream.kafka.export;

import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.ConnectorStage;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.export.SegmentWriter.Segment;
import io.ecstream.kafka.sharing.Assignment;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;

/** Writes results to a topic in transactions, each with its record in the {@link PositionTopic}. */
final class TransactionWriter implements AutoCloseable {
  /**
   * The least time from a commit to the next write. A commit returns before the brokers have
   * written its markers, and by default they delay a write that arrives meanwhile by 20 ms.
   */
  private static final Duration MIN_WRITE_DELAY = Duration.ofMillis(5);

  private static final Duration ROUND_TIMEOUT = Duration.ofMillis(100);

  @SuppressWarnings("ArrayRecordComponent")
  record Transaction(int recordCount, byte[] lastResult, long writeNanos, long commitNanos) {
    void reportCommit(ConnectorListener listener) {
      listener.onStageEnd(ConnectorStage.WRITE, writeNanos);
      listener.onStageEnd(ConnectorStage.COMMIT, commitNanos);
      listener.onCommit(recordCount);
    }
  }

  private final Producer<byte[], byte[]> producer;
  private final SegmentWriter segments;
  private final String topic;
  private final Assignment share;
  private final PositionTopic positionTopic;
  private final TransactionLimit limit;

  TransactionWriter(
      KafkaClients kafka, TopicDescription topic, Assignment share, PositionTopic positionTopic) {
    this.limit = new TransactionLimit(kafka.getTransactionTimeout());
    this.producer =
        kafka.createTransactionalProducer(
            positionTopic.getTransactionalId(share), topic.partitions().size());
    this.segments = new SegmentWriter(producer, share.memberCount(), ROUND_TIMEOUT);
    this.share = share;
    this.topic = topic.name();
    this.positionTopic = positionTopic;
  }

  Assignment getShare() {
    return share;
  }

  /** Loads the metadata that the first transaction would wait for. */
  void loadMetadata() {
    producer.partitionsFor(topic);
    producer.partitionsFor(positionTopic.getPartition().topic());
  }

  /** Also completes or aborts their last transaction. */
  void fenceEarlierWriters() {
    producer.initTransactions();
  }

  /**
   * Commits at least one of {@code records}. A commit stalls the writes for far longer than a flush
   * does, so a fast transaction has several segments while there is a backlog.
   */
  Transaction writeTransaction(
      ResultRecords records, Function<byte[], List<PositionRecord>> createPositions)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int recordCount = 0;
    try {
      producer.beginTransaction();
      PartitionRegistration registration =
          new PartitionRegistration(
              producer.partitionsFor(topic),
              producer.partitionsFor(positionTopic.getPartition().topic()).getFirst().leader());
      Segment segment = segments.writeSegment(records, registration, limit.getMaxBytes());
      while (limit.allowsFurtherSegment(segment.byteCount, System.nanoTime() - startNanos)
          && records.pollRecords(Duration.ZERO)) {
        producer.flush();
        limit.recordSegment(segment.byteCount, System.nanoTime() - segment.startNanos);
        recordCount += segment.recordCount;
        segment = segments.writeSegment(records, registration, limit.getMaxBytes());
      }
      sendPositions(createPositions.apply(segment.lastResult));
      long writtenNanos = System.nanoTime();
      commitUninterruptibly();
      long committedNanos = System.nanoTime();
      segments.delayNextWrite(MIN_WRITE_DELAY);
      limit.recordSegment(segment.byteCount, System.nanoTime() - segment.startNanos);
      return new Transaction(
          recordCount + segment.recordCount,
          segment.lastResult,
          writtenNanos - startNanos,
          committedNanos - writtenNanos);
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "a transaction on topic '%s' timed out; check that the brokers are reachable and that the topic exists"
              .formatted(topic),
          e);
    }
  }

  /** Commits {@code records}, which all have the same writer limit, in one transaction. */
  void writePositions(List<PositionRecord> records) {
    producer.beginTransaction();
    if (share.equals(Assignment.ALL) && records.getFirst().writerLimit() > 1) {
      TransactionalProducer.sendRecord(producer, positionTopic.createSharedRecord());
    }
    sendPositions(records);
    producer.commitTransaction();
  }

  /** Commits {@code records} in one transaction, without a position. */
  void writeRecords(List<ProducerRecord<byte[], byte[]>> records) {
    producer.beginTransaction();
    records.forEach(record -> TransactionalProducer.sendRecord(producer, record));
    commitUninterruptibly();
  }

  /** Throws if a later writer has fenced this one. It changes nothing that is committed. */
  void checkFencing() throws InterruptedException {
    writeMarker(positionTopic.getPartition(), false);
  }

  /**
   * Makes the coordinator write a commit or abort marker of this transactional id to {@code
   * partition}. A transaction covers only the partitions that it writes, so it has a tombstone.
   */
  void writeMarker(TopicPartition partition, boolean isCommit) throws InterruptedException {
    producer.beginTransaction();
    KafkaClients.awaitResult(
        producer.send(
            new ProducerRecord<>(partition.topic(), partition.partition(), new byte[0], null)));
    if (isCommit) {
      commitUninterruptibly();
    } else {
      producer.abortTransaction();
    }
  }

  /** The producer completes an interrupted commit, so the caller must still learn its outcome. */
  private void commitUninterruptibly() {
    try {
      producer.commitTransaction();
    } catch (InterruptException _) {
      Thread.interrupted();
      try {
        producer.commitTransaction();
      } finally {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void sendPositions(List<PositionRecord> records) {
    records.forEach(
        record -> TransactionalProducer.sendRecord(producer, positionTopic.encodeRecord(record)));
  }

  @Override
  public void close() {
    segments.close();
    KafkaClients.closeTransactionalProducer(producer);
  }
}
