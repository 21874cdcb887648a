package io.ecstream.kafka.export;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads an export's position from its {@link PositionTopic}, for one run at a time. */
final class PositionReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long FIRST_SCAN_OFFSET_COUNT = 100;

  private final Admin admin;
  private final Consumer<byte[], byte[]> consumer;
  private final PositionTopic topic;
  private final TopicPartition partition;

  PositionReader(KafkaClients kafka, Admin admin, PositionTopic topic) {
    this.admin = admin;
    this.consumer = kafka.createSeekingConsumer();
    this.topic = topic;
    this.partition = topic.getPartition();
    consumer.assign(List.of(partition));
  }

  /** Reads up to the first open transaction, so the position can be outdated or lack shards. */
  ExportPosition readStablePosition() {
    return readPosition(fetchFirstOffset(), fetchStableOffset());
  }

  /**
   * Returns the candidate with the last record, before any open transaction, that passes {@code
   * filter}. All {@code candidates} are names in this reader's topic.
   */
  Optional<PositionTopic> findLastWritten(
      List<PositionTopic> candidates, Predicate<PositionRecord> filter) {
    AtomicReference<@Nullable PositionTopic> found = new AtomicReference<>();
    scanBackwards(
        fetchFirstOffset(),
        fetchStableOffset(),
        (rangeStart, rangeEnd) -> {
          scanRecords(
              rangeStart,
              rangeEnd,
              record -> {
                for (PositionTopic candidate : candidates) {
                  candidate
                      .decodeRecord(record)
                      .filter(filter)
                      .ifPresent(_ -> found.set(candidate));
                }
              });
          return found.get() != null;
        });
    return Optional.ofNullable(found.get());
  }

  /** Waits for the open transactions. A shard's position is final once its writers are fenced. */
  ExportPosition readFinalPosition() throws InterruptedException {
    return readFinalPosition(
        KafkaClients.fetchOffsets(
                admin, partition.topic(), 1, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED)
            .getFirst());
  }

  /** Like {@link #readFinalPosition()}, after a {@link LeaderCheck} with {@code writer}. */
  ExportPosition readVerifiedPosition(TransactionWriter writer) throws InterruptedException {
    return readFinalPosition(LeaderCheck.seekToVerifiedEnd(admin, writer, consumer, partition));
  }

  private ExportPosition readFinalPosition(long endOffset) {
    long firstOffset = fetchFirstOffset();
    ExportPosition position = readPosition(firstOffset, endOffset);
    // Compaction never advances the first offset.
    if (!position.hasEveryShard() && firstOffset > 0) {
      throw new KafkaException(
          "Kafka deleted offsets 0 to %d of topic '%s', which may have held the export's position; delete '%2$s', and run the export once with --reconcile"
              .formatted(firstOffset - 1, partition.topic()));
    }
    return position;
  }

  @Override
  public void close() {
    KafkaClients.closeConsumer(consumer);
  }

  /** Unlike an administrative call, this waits until a new topic is known to the brokers. */
  private long fetchFirstOffset() {
    consumer.seekToBeginning(List.of(partition));
    return consumer.position(partition);
  }

  private long fetchStableOffset() {
    consumer.seekToEnd(List.of(partition));
    return consumer.position(partition);
  }

  private ExportPosition readPosition(long firstOffset, long endOffset) {
    ExportPosition position = new ExportPosition();
    scanBackwards(
        firstOffset,
        endOffset,
        (rangeStart, rangeEnd) -> {
          ExportPosition earlier = new ExportPosition();
          scanRecords(rangeStart, rangeEnd, record -> applyRecord(record, earlier));
          position.addEarlierRecords(earlier);
          return position.hasEveryShard();
        });
    return position;
  }

  /**
   * Kafka does not compact the active segment, of up to 1 GiB, so a scan starts at the end. {@code
   * scanRange} gets the start and the end of each range, and returns whether the scan is complete.
   */
  private static void scanBackwards(
      long firstOffset, long endOffset, BiPredicate<Long, Long> scanRange) {
    for (long offsetCount = FIRST_SCAN_OFFSET_COUNT; endOffset > firstOffset; offsetCount *= 10) {
      long startOffset = Math.max(firstOffset, endOffset - offsetCount);
      if (scanRange.test(startOffset, endOffset)) {
        return;
      }
      endOffset = startOffset;
    }
  }

  private void scanRecords(
      long startOffset,
      long endOffset,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    consumer.seek(partition, startOffset);
    while (consumer.position(partition) < endOffset) {
      KafkaClients.pollOrFail(consumer, POLL_TIMEOUT).forEach(action);
    }
  }

  private void applyRecord(ConsumerRecord<byte[], byte[]> record, ExportPosition position) {
    var decoded = topic.decodeRecord(record);
    if (decoded.isPresent()) {
      position.applyRecord(decoded.get());
      return;
    }
    StreamClaim.decodeRecord(record).ifPresent(position::applyClaim);
    if (ResultJson.isResult(record.value())) {
      position.applyOtherResult(record.value());
    }
  }
}
