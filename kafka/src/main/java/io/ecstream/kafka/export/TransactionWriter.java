package io.ecstream.kafka.export;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.ConnectorStage;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.sharing.Assignment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
  private static final Duration MIN_WRITE_DELAY = Duration.ofMillis(Integer.getInteger("x.delay", 5));

  /** After this time, a slow broker's registration no longer delays those of the others. */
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
  private final ParallelSender sender;
  private final String topic;
  private final Assignment share;
  private final PositionTopic positionTopic;
  private final TransactionLimit limit;
  private long earliestWriteNanos = System.nanoTime();

  TransactionWriter(
      KafkaClients kafka, TopicDescription topic, Assignment share, PositionTopic positionTopic) {
    this.limit = new TransactionLimit(kafka.getTransactionTimeout());
    this.producer = kafka.createTransactionalProducer(positionTopic.getTransactionalId(share));
    this.sender = new ParallelSender(producer, share.memberCount());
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
      Segment segment = writeSegment(records, registration);
      while (limit.allowsFurtherSegment(segment.byteCount, System.nanoTime() - startNanos)
          && records.pollRecords(Duration.ZERO)) {
        producer.flush();
        limit.recordSegment(segment.byteCount, System.nanoTime() - segment.startNanos);
        recordCount += segment.recordCount;
        segment = writeSegment(records, registration);
      }
      sendPositions(createPositions.apply(segment.lastResult));
      long writtenNanos = System.nanoTime();
      commitUninterruptibly();
      long committedNanos = System.nanoTime();
      earliestWriteNanos = committedNanos + MIN_WRITE_DELAY.toNanos();
      limit.recordSegment(segment.byteCount, System.nanoTime() - segment.startNanos);
      return new Transaction(recordCount + segment.recordCount, segment.lastResult, writtenNanos - startNanos, committedNanos - writtenNanos);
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

  /**
   * Returns once the producer has accepted records up to the size limit. It collects the first of
   * them until the earliest write, registers their partitions, and then adds the results that
   * arrive while they are sent, up to one that needs a further registration.
   */
  private Segment writeSegment(ResultRecords records, PartitionRegistration registration)
      throws InterruptedException {
    Segment segment = new Segment();
    do {
      ProducerRecord<byte[], byte[]> record = segment.takeRecord(records);
      if (record.key() != null) {
        int partition = registration.computePartition(record.key());
        if (registration.needsRound(partition)) {
          registration.addToRound(partition, record);
        } else {
          sender.addRecord(partition, record);
        }
      }
    } while (segment.byteCount < limit.getMaxBytes() && awaitRecord(records));
    TimeUnit.NANOSECONDS.sleep(earliestWriteNanos - System.nanoTime());
    sendRounds(registration);
    sender.startSends();
    while (segment.byteCount < limit.getMaxBytes() && records.pollRecords(Duration.ZERO)) {
      byte[] key = records.peekRecord().key();
      if (key == null) {
        segment.takeRecord(records);
        continue;
      }
      int partition = registration.computePartition(key);
      if (registration.needsRound(partition)) {
        break;
      }
      sender.addRecord(partition, segment.takeRecord(records));
    }
    sender.awaitSends();
    return segment;
  }

  private void sendRounds(PartitionRegistration registration) throws InterruptedException {
    boolean isFlushed = true;
    for (List<ProducerRecord<byte[], byte[]>> round : registration.takeRounds()) {
      round.forEach(record -> TransactionalProducer.sendRecord(producer, record));
      // A flush has no timeout, and the commit reports the failures.
      isFlushed = isFlushed && Thread.startVirtualThread(producer::flush).join(ROUND_TIMEOUT);
    }
  }

  /** Waits until the earliest write. A record that is already there needs no clock reading. */
  private boolean awaitRecord(ResultRecords records) throws InterruptedException {
    return records.pollRecords(Duration.ZERO)
        || records.pollRecords(
            Duration.ofNanos(Math.max(0, earliestWriteNanos - System.nanoTime())));
  }

  @Override
  public void close() {
    sender.close();
    KafkaClients.closeTransactionalProducer(producer);
  }

  /** The part of a transaction between two flushes. */
  private static final class Segment {
    private final long startNanos = System.nanoTime();
    private int recordCount;
    private long byteCount;
    private byte[] lastResult = {};

    @CanIgnoreReturnValue
    ProducerRecord<byte[], byte[]> takeRecord(ResultRecords records) {
      ProducerRecord<byte[], byte[]> record = records.takeRecord();
      lastResult = record.value();
      byteCount += lastResult.length;
      if (record.key() != null) {
        recordCount++;
        byteCount += record.key().length;
      }
      return record;
    }
  }
}
