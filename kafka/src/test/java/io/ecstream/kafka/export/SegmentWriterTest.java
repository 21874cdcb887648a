package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.kafka.export.SegmentWriter.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker b leads the partitions b and b + 3, and broker 0 also the position topic. */
@Timeout(60)
class SegmentWriterTest {
  private static final int PARTITION_COUNT = 6;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final Queue<ProducerRecord<byte[], byte[]>> queue = new ConcurrentLinkedQueue<>();
  private final List<Integer> sentCountsAtFlush = new CopyOnWriteArrayList<>();
  private Runnable onFlush = () -> {};
  private Runnable onPoll = () -> {};

  private final MockProducer<byte[], byte[]> producer =
      new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // A real flush blocks no send.
        public void flush() {
          sentCountsAtFlush.add(history().size());
          onFlush.run();
        }
      };

  @Test
  void registersThePartitionsOfOneBrokerAtATime() throws InterruptedException {
    IntStream.range(0, 3 * PARTITION_COUNT).forEach(index -> addRecord(index % PARTITION_COUNT));

    writeSegment(3, Long.MAX_VALUE, LONG_TIMEOUT);

    assertThat(sentCountsAtFlush).containsExactly(2, 4);
    assertThat(listSentPartitions().subList(0, 4)).containsExactly(1, 4, 2, 5);
  }

  @Test
  void sendsEachRecordOnceInTheOrderOfItsKey() throws InterruptedException {
    IntStream.range(0, 20_000).forEach(index -> addRecord(index * index % 7 % PARTITION_COUNT));
    onFlush = () -> IntStream.range(0, 5000).forEach(index -> addRecord(index % 3));
    List<ProducerRecord<byte[], byte[]>> expected = new ArrayList<>();

    Segment segment = writeSegment(3, Long.MAX_VALUE, LONG_TIMEOUT, expected);

    assertThat(segment.recordCount).isEqualTo(30_000);
    assertThat(groupByPartition(producer.history())).isEqualTo(groupByPartition(expected));
  }

  @Test
  void needsNoRoundWithOneBroker() throws InterruptedException {
    IntStream.range(0, PARTITION_COUNT).forEach(this::addRecord);

    writeSegment(1, Long.MAX_VALUE, LONG_TIMEOUT);

    assertThat(sentCountsAtFlush).isEmpty();
    assertThat(producer.history()).hasSize(PARTITION_COUNT);
  }

  @Test
  void endsBeforeALateRecordThatNeedsAnotherRound() throws InterruptedException {
    addRecord(1);
    onFlush = () -> List.of(1, 3, 2, 1).forEach(this::addRecord);

    Segment segment = writeSegment(3, Long.MAX_VALUE, LONG_TIMEOUT);

    assertThat(listSentPartitions()).containsExactlyInAnyOrder(1, 1, 3);
    assertThat(new String(segment.lastResult, UTF_8)).isEqualTo("3");
    assertThat(queue).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void endsAlthoughEveryPollHasNewRecords(int brokerCount) throws InterruptedException {
    IntStream.range(0, 10).forEach(index -> addRecord(index % 2));
    onPoll = () -> addRecord(1);

    writeSegment(brokerCount, 1 << 20, LONG_TIMEOUT);

    assertThat(producer.history()).hasSize(11);
  }

  @Test
  void startsItsWritesBeforeItHasCollectedABacklog() throws InterruptedException {
    IntStream.range(0, 1000).forEach(index -> addRecord(index % PARTITION_COUNT));
    List<Integer> queuedCountsAtFlush = new CopyOnWriteArrayList<>();
    onFlush = () -> queuedCountsAtFlush.add(queue.size());

    writeSegment(3, Long.MAX_VALUE, LONG_TIMEOUT);

    assertThat(queuedCountsAtFlush).containsExactly(1000 - PARTITION_COUNT, 1000 - PARTITION_COUNT);
    assertThat(producer.history()).hasSize(1000);
  }

  @Test
  void endsAtTheSizeLimitAndSendsNoRecordWithoutAKey() throws InterruptedException {
    addRecord(0);
    queue.add(new ProducerRecord<>("results", new byte[1000]));
    addRecord(0);

    Segment segment = writeSegment(3, 1000, LONG_TIMEOUT);

    assertThat(producer.history()).hasSize(1);
    assertThat(segment.recordCount).isEqualTo(1);
    assertThat(segment.lastResult).hasSize(1000);
    assertThat(queue).hasSize(1);
  }

  @Test
  void sendsEveryRecordWhileABrokerDoesNotAnswer() throws InterruptedException {
    IntStream.range(0, PARTITION_COUNT).forEach(this::addRecord);
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    onFlush = answer::join;

    writeSegment(3, Long.MAX_VALUE, Duration.ofMillis(1));

    answer.complete(true);
    assertThat(producer.history()).hasSize(PARTITION_COUNT);
  }

  private Segment writeSegment(int brokerCount, long maxBytes, Duration roundTimeout)
      throws InterruptedException {
    return writeSegment(brokerCount, maxBytes, roundTimeout, new ArrayList<>());
  }

  private Segment writeSegment(
      int brokerCount,
      long maxBytes,
      Duration roundTimeout,
      List<ProducerRecord<byte[], byte[]>> takenRecords)
      throws InterruptedException {
    List<PartitionInfo> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                index ->
                    new PartitionInfo(
                        "results", index, createNode(index % brokerCount), null, null))
            .toList();
    SegmentWriter.RecordSource records =
        new SegmentWriter.RecordSource() {
          private int polledCount = queue.size();

          @Override
          public boolean pollRecords(Duration timeout) {
            onPoll.run();
            polledCount = queue.size();
            return hasPolledRecord();
          }

          @Override
          public boolean hasPolledRecord() {
            return polledCount > 0;
          }

          @Override
          public ProducerRecord<byte[], byte[]> peekRecord() {
            return queue.element();
          }

          @Override
          public ProducerRecord<byte[], byte[]> takeRecord() {
            takenRecords.add(queue.element());
            polledCount--;
            return queue.remove();
          }
        };
    try (SegmentWriter writer = new SegmentWriter(producer, 1, roundTimeout)) {
      return writer.writeSegment(
          records, new PartitionRegistration(partitions.reversed(), createNode(0)), maxBytes);
    }
  }

  /** The record's value is its partition. Records are equal only if they share the arrays. */
  private void addRecord(int partition) {
    byte[] key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> ("stream-" + index).getBytes(UTF_8))
            .filter(name -> ParallelSender.computePartition(name, PARTITION_COUNT) == partition)
            .findFirst()
            .orElseThrow();
    queue.add(new ProducerRecord<>("results", key, Integer.toString(partition).getBytes(UTF_8)));
  }

  private List<Integer> listSentPartitions() {
    return producer.history().stream().map(SegmentWriterTest::getPartition).toList();
  }

  private static Map<Integer, List<ProducerRecord<byte[], byte[]>>> groupByPartition(
      List<ProducerRecord<byte[], byte[]>> records) {
    return records.stream().collect(Collectors.groupingBy(SegmentWriterTest::getPartition));
  }

  private static int getPartition(ProducerRecord<byte[], byte[]> record) {
    return Integer.parseInt(new String(record.value(), UTF_8));
  }

  private static Node createNode(int id) {
    return new Node(id, "broker-" + id, 9092);
  }
}
