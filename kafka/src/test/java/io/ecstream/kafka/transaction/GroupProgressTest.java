package io.ecstream.kafka.transaction;

import static org.apache.kafka.common.KafkaFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.internals.CoordinatorKey;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupProgressTest {
  private static final String TOPIC = "results";
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, 88).mapToObj(index -> new TopicPartition(TOPIC, index)).toList();
  private static final TopicPartition LAST_PARTITION = PARTITIONS.getLast();
  private static final long END_OFFSET = 3;

  /** The offsets that have no transaction marker. */
  private final Map<TopicPartition, Long> recordOffsets = new HashMap<>();

  private final Map<TopicPartition, Long> openTransactionOffsets = new HashMap<>();
  private long logStartOffset;
  private int pollCount;
  private int checkCount;

  @Test
  void readsTheMarkersOfAllPartitionsInTheSamePolls() throws Exception {
    waitUntilConsumed(_ -> Map.of());

    assertThat(pollCount).isEqualTo(END_OFFSET);
    assertThat(checkCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, END_OFFSET - 1})
  void waitsForTheCommitOfARecordBetweenMarkers(long offset) throws Exception {
    recordOffsets.put(LAST_PARTITION, offset);

    waitUntilConsumed(count -> count < 3 ? Map.of() : Map.of(LAST_PARTITION, offset + 1));

    assertThat(checkCount).isEqualTo(3);
  }

  @Test
  void waitsForTheEndOfAnOpenTransaction() throws Exception {
    openTransactionOffsets.put(LAST_PARTITION, 1L);

    waitUntilConsumed(
        count -> {
          if (count == 3) {
            openTransactionOffsets.clear();
          }
          return Map.of();
        });

    assertThat(checkCount).isEqualTo(3);
  }

  @Test
  void waitsForARecordThatFollowsDeletedOffsets() throws Exception {
    logStartOffset = 1;
    recordOffsets.put(LAST_PARTITION, 2L);

    waitUntilConsumed(count -> count < 3 ? Map.of() : Map.of(LAST_PARTITION, END_OFFSET));

    assertThat(checkCount).isEqualTo(3);
  }

  /** {@code getCommittedOffsets} gets the number of its call, from 1. */
  private void waitUntilConsumed(IntFunction<Map<TopicPartition, Long>> getCommittedOffsets)
      throws InterruptedException {
    Admin admin =
        Reflection.newProxy(
            Admin.class, (_, _, _) -> listGroupOffsets(getCommittedOffsets.apply(++checkCount)));
    var inputs = new GroupInputs(admin, "join", Map.of());
    try (var progress = new GroupProgress(new LogConsumer(), admin, "join", inputs)) {
      while (progress.hasUnconsumedRecord(Maps.toMap(PARTITIONS, _ -> END_OFFSET))) {
        assertThat(checkCount).isLessThan(1_000);
      }
    }
  }

  private static ListConsumerGroupOffsetsResult listGroupOffsets(Map<TopicPartition, Long> offsets)
      throws ReflectiveOperationException {
    var constructor = ListConsumerGroupOffsetsResult.class.getDeclaredConstructor(Map.class);
    constructor.setAccessible(true);
    return constructor.newInstance(
        Map.of(
            CoordinatorKey.byGroupId("join"),
            completedFuture(Maps.transformValues(offsets, OffsetAndMetadata::new))));
  }

  /** Each poll reads one offset of every assigned partition. */
  private final class LogConsumer extends MockConsumer<byte[], byte[]> {
    LogConsumer() {
      super("none");
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      pollCount++;
      Map<TopicPartition, Long> positions = Maps.toMap(assignment(), this::position);
      var deletedOffsets = Maps.filterValues(positions, offset -> offset < logStartOffset);
      if (!deletedOffsets.isEmpty()) {
        throw new OffsetOutOfRangeException(deletedOffsets);
      }
      Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
      positions.forEach(
          (partition, offset) -> {
            if (Objects.equals(offset, recordOffsets.get(partition))) {
              records.put(
                  partition,
                  List.of(new ConsumerRecord<>(TOPIC, partition.partition(), offset, null, null)));
            }
            if (offset < openTransactionOffsets.getOrDefault(partition, END_OFFSET)) {
              seek(partition, offset + 1);
            }
          });
      return new ConsumerRecords<>(
          records, Maps.toMap(records.keySet(), key -> new OffsetAndMetadata(position(key))));
    }

    @Override
    public synchronized Map<TopicPartition, Long> beginningOffsets(
        Collection<TopicPartition> partitions) {
      return Maps.toMap(partitions, _ -> logStartOffset);
    }
  }
}
