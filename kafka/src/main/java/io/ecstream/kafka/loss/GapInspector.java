package io.ecstream.kafka.loss;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.BatchFetcher.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Classifies gaps, which are offsets for which a consumer returned no record. The log still has a
 * transaction marker or an aborted record at its offset, and nothing at that of a compacted record.
 * A committed record in a gap was compacted at the replica that the consumer read. The topic's
 * cleanup.policy would not tell, since it can have changed. For one thread.
 */
public final class GapInspector implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final KafkaClients kafka;
  private final TopicInspector topic;
  private final Map<Integer, Node> leaders = new HashMap<>();

  /** Created at the first gap. */
  private @Nullable BatchFetcher fetcher;

  public GapInspector(KafkaClients kafka, TopicInspector topic) {
    this.kafka = kafka;
    this.topic = topic;
  }

  /** Returns the gaps of a poll that has passed {@code firstOffset} up to {@code endOffset}. */
  public static List<Range<Long>> listGaps(
      long firstOffset, List<? extends ConsumerRecord<?, ?>> records, long endOffset) {
    List<Range<Long>> gaps = new ArrayList<>();
    long nextOffset = firstOffset;
    for (ConsumerRecord<?, ?> record : records) {
      if (record.offset() > nextOffset) {
        gaps.add(Range.closedOpen(nextOffset, record.offset()));
      }
      nextOffset = record.offset() + 1;
    }
    if (endOffset > nextOffset) {
      gaps.add(Range.closedOpen(nextOffset, endOffset));
    }
    return gaps;
  }

  /**
   * Returns those {@code gaps} from which Kafka has removed a record.
   *
   * @throws RetriableException after a delay, if the partition's leader does not serve the offsets
   */
  public List<Range<Long>> findCompactedGaps(int partition, List<Range<Long>> gaps)
      throws InterruptedException {
    RangeSet<Long> presentOffsets = TreeRangeSet.create();
    long fetchedEndOffset = 0;
    for (Range<Long> gap : gaps) {
      while (fetchedEndOffset < gap.upperEndpoint()) {
        List<Batch> batches =
            fetchBatches(
                partition,
                Math.max(fetchedEndOffset, gap.lowerEndpoint()),
                IsolationLevel.READ_COMMITTED);
        if (batches.isEmpty()) {
          break; // A gap that Kafka has deleted since the poll cannot be verified.
        }
        batches.stream()
            .filter(Batch::isOmitted)
            .forEach(batch -> addPresentOffsets(batch.records(), presentOffsets));
        fetchedEndOffset = batches.getLast().records().nextOffset();
      }
    }
    return gaps.stream().filter(gap -> !presentOffsets.encloses(gap)).toList();
  }

  /**
   * Returns whether the log has a different record or a marker at the offset of {@code expected}.
   * Throws like {@link #findCompactedGaps}.
   */
  public boolean hasOtherRecord(int partition, RecordFingerprint expected)
      throws InterruptedException {
    return fetchFingerprint(partition, expected.offset())
        .filter(found -> !found.equals(expected))
        .isPresent();
  }

  /**
   * Returns the fingerprint of the record or marker at {@code offset}, unless Kafka has removed it.
   * Throws like {@link #findCompactedGaps}.
   */
  public Optional<RecordFingerprint> fetchFingerprint(int partition, long offset)
      throws InterruptedException {
    // A check follows a change of brokers, and a fetch from a silent one blocks until its timeout.
    leaders.remove(partition);
    return fetchBatches(partition, offset, IsolationLevel.READ_UNCOMMITTED).stream()
        .limit(1)
        .map(Batch::records)
        .flatMap(Streams::stream)
        .filter(record -> record.offset() == offset)
        .map(RecordFingerprint::hashRecord)
        .findAny();
  }

  /** Returns whether {@code offset} precedes the start of the log. */
  public boolean isDeleted(int partition, long offset) throws InterruptedException {
    return topic.fetchFirstOffset(partition) > offset;
  }

  /**
   * Returns whether the log has only markers and aborted records below {@code endOffset}. Throws
   * like {@link #findCompactedGaps}.
   */
  public boolean lacksCommittedRecordBelow(int partition, long endOffset)
      throws InterruptedException {
    long firstOffset = topic.fetchFirstOffset(partition);
    return firstOffset >= endOffset
        || findCompactedGaps(partition, List.of(Range.closedOpen(firstOffset, endOffset)))
            .isEmpty();
  }

  @Override
  public void close() {
    if (fetcher != null) {
      fetcher.close();
    }
  }

  private void prepareRetry() throws InterruptedException {
    leaders.clear();
    Thread.sleep(RETRY_DELAY);
  }

  private static void addPresentOffsets(RecordBatch batch, RangeSet<Long> presentOffsets) {
    // Compaction keeps the first and last offset in the header of a batch.
    Integer recordCount = batch.countOrNull();
    if (recordCount != null && recordCount == batch.nextOffset() - batch.baseOffset()) {
      presentOffsets.add(Range.closedOpen(batch.baseOffset(), batch.nextOffset()));
    }
  }

  /** Returns the batches of one fetch, and none only if Kafka has deleted {@code firstOffset}. */
  private List<Batch> fetchBatches(int partition, long firstOffset, IsolationLevel isolation)
      throws InterruptedException {
    try {
      return fetchFromLeader(partition, firstOffset, isolation);
    } catch (OffsetOutOfRangeException e) {
      if (isDeleted(partition, firstOffset)) {
        return List.of();
      }
      // A former leader still serves fetches, and its log can end before firstOffset.
      prepareRetry();
      throw new NotLeaderOrFollowerException(e);
    } catch (RetriableException e) {
      prepareRetry();
      throw e;
    }
  }

  private List<Batch> fetchFromLeader(int partition, long firstOffset, IsolationLevel isolation)
      throws InterruptedException {
    if (!leaders.containsKey(partition)) {
      leaders.putAll(KafkaClients.findLeaders(topic.describeSameTopic()));
    }
    Node leader = leaders.get(partition);
    if (leader == null) {
      throw new LeaderNotAvailableException("partition %d has no leader".formatted(partition));
    }
    if (fetcher == null) {
      fetcher = new BatchFetcher(kafka);
    }
    var source = new TopicIdPartition(topic.getTopicId(), partition, topic.getName());
    List<Batch> batches = fetcher.fetchBatches(leader, source, firstOffset, isolation);
    if (batches.isEmpty() || batches.getLast().records().nextOffset() <= firstOffset) {
      throw new OffsetNotAvailableException(
          "the fetch at offset %d of %s was empty".formatted(firstOffset, source));
    }
    return batches;
  }
}
