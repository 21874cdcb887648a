package io.ecstream.kafka.export;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.ecstream.kafka.TransactionalProducer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes the segments of open transactions. A segment has three phases:
 *
 * <ol>
 *   <li>It collects records until the earliest time for a write, and then polled ones until it has
 *       a record of each partition that needs a round.
 *   <li>It sends the rounds of the {@link PartitionRegistration}.
 *   <li>It sends the other polled records, and those of one more poll, up to the first one that
 *       needs a further round.
 * </ol>
 *
 * <p>No phase polls until the source is empty, which at a high rate it hardly ever is.
 */
final class SegmentWriter implements AutoCloseable {
  /** A sequence of records. One without a key only advances the position, and is not sent. */
  interface RecordSource {
    /** Returns whether there is a next record. Each poll waits up to {@code timeout}. */
    boolean pollRecords(Duration timeout) throws InterruptedException;

    /** Returns whether an earlier poll has received a next record. */
    boolean hasPolledRecord() throws InterruptedException;

    ProducerRecord<byte[], byte[]> peekRecord();

    ProducerRecord<byte[], byte[]> takeRecord();
  }

  /** The part of a transaction between two flushes of all its records. */
  static final class Segment {
    final long startNanos = System.nanoTime();
    int recordCount;
    long byteCount;
    byte[] lastResult = {};

    @CanIgnoreReturnValue
    private ProducerRecord<byte[], byte[]> takeRecord(RecordSource records) {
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

  private final Producer<byte[], byte[]> producer;
  private final ParallelSender sender;
  private final Duration roundTimeout;
  private long earliestWriteNanos = System.nanoTime();

  /** After {@code roundTimeout}, a slow broker no longer delays the rounds of the others. */
  SegmentWriter(Producer<byte[], byte[]> producer, int writerCount, Duration roundTimeout) {
    this.producer = producer;
    this.sender = new ParallelSender(producer, writerCount);
    this.roundTimeout = roundTimeout;
  }

  void delayNextWrite(Duration delay) {
    earliestWriteNanos = System.nanoTime() + delay.toNanos();
  }

  /**
   * Returns once the producer has accepted the segment, which has at least the next of {@code
   * records}, and ends with the one that reaches {@code maxBytes} at the latest.
   */
  Segment writeSegment(RecordSource records, PartitionRegistration registration, long maxBytes)
      throws InterruptedException {
    Segment segment = new Segment();
    do {
      collectRecord(segment.takeRecord(records), registration);
    } while (segment.byteCount < maxBytes && hasRecordToCollect(records, registration));
    TimeUnit.NANOSECONDS.sleep(earliestWriteNanos - System.nanoTime());
    sendRounds(registration);
    sender.startSends();
    addPolledRecords(segment, records, registration, maxBytes);
    if (segment.byteCount < maxBytes && records.pollRecords(Duration.ZERO)) {
      addPolledRecords(segment, records, registration, maxBytes);
    }
    sender.awaitSends();
    return segment;
  }

  @Override
  public void close() {
    sender.close();
  }

  private void collectRecord(
      ProducerRecord<byte[], byte[]> record, PartitionRegistration registration) {
    if (record.key() == null) {
      return;
    }
    int partition = registration.computePartition(record.key());
    if (registration.needsRound(partition)) {
      registration.addToRound(partition, record);
    } else {
      sender.addRecord(partition, record);
    }
  }

  private void addPolledRecords(
      Segment segment, RecordSource records, PartitionRegistration registration, long maxBytes)
      throws InterruptedException {
    while (segment.byteCount < maxBytes && records.hasPolledRecord()) {
      byte[] key = records.peekRecord().key();
      if (key == null) {
        segment.takeRecord(records);
        continue;
      }
      int partition = registration.computePartition(key);
      if (registration.needsRound(partition)) {
        return;
      }
      sender.addRecord(partition, segment.takeRecord(records));
    }
  }

  private void sendRounds(PartitionRegistration registration) throws InterruptedException {
    boolean isFlushed = true;
    for (List<ProducerRecord<byte[], byte[]>> round : registration.takeRounds()) {
      round.forEach(record -> TransactionalProducer.sendRecord(producer, record));
      // A flush has no timeout. The commit reports the failures of its records.
      isFlushed = isFlushed && Thread.startVirtualThread(producer::flush).join(roundTimeout);
    }
  }

  private boolean hasRecordToCollect(RecordSource records, PartitionRegistration registration)
      throws InterruptedException {
    long delayNanos = earliestWriteNanos - System.nanoTime();
    return delayNanos > 0
        ? records.pollRecords(Duration.ofNanos(delayNanos))
        : registration.hasPartitionWithoutRound() && records.hasPolledRecord();
  }
}
