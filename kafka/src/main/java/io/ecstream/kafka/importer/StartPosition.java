package io.ecstream.kafka.importer;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicInspector;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Where the first import of a producer id starts. */
public final class StartPosition {
  public static final StartPosition EARLIEST =
      new StartPosition((_, topic, count) -> topic.fetchOffsets(count, OffsetSpec.earliest()));

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private interface Lookup {
    List<Long> fetchOffsets(KafkaClients kafka, TopicInspector topic, int partitionCount)
        throws InterruptedException;
  }

  private final Lookup lookup;

  private StartPosition(Lookup lookup) {
    this.lookup = lookup;
  }

  /**
   * Parses "earliest", "latest", a time with its UTC offset, or the result of {@link
   * #formatOffsets}.
   *
   * @throws IllegalArgumentException for any other text
   */
  public static StartPosition parseText(String text) {
    String normalized = text.strip().toUpperCase(Locale.ROOT);
    if (normalized.equals("EARLIEST")) {
      return EARLIEST;
    }
    if (normalized.equals("LATEST")) {
      return new StartPosition((_, topic, count) -> topic.fetchOffsets(count, OffsetSpec.latest()));
    }
    if (normalized.matches("[0-9:,\\s]+")) {
      SortedMap<Integer, Long> offsets = parseOffsets(normalized);
      return new StartPosition((_, topic, count) -> checkOffsets(topic, count, offsets));
    }
    try {
      Instant time = OffsetDateTime.parse(normalized.replaceFirst(" ", "T")).toInstant();
      return new StartPosition((kafka, topic, count) -> findOffsets(kafka, topic, count, time));
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected earliest, latest, a time with its UTC offset such as 2027-01-08T13:00:00Z, or offsets such as 0:15,1:20; found '%s'"
              .formatted(text),
          e);
    }
  }

  public static String formatOffsets(List<Long> offsets) {
    return IntStream.range(0, offsets.size())
        .mapToObj(partition -> partition + ":" + offsets.get(partition))
        .collect(Collectors.joining(","));
  }

  List<Long> fetchOffsets(KafkaClients kafka, TopicInspector topic, int partitionCount)
      throws InterruptedException {
    return lookup.fetchOffsets(kafka, topic, partitionCount);
  }

  private static SortedMap<Integer, Long> parseOffsets(String text) {
    SortedMap<Integer, Long> offsets = new TreeMap<>();
    for (String entry : text.split("\\s*,\\s*|\\s+", -1)) {
      String[] numbers = entry.split(":", -1);
      if (!entry.matches("[0-9]{1,9}:[0-9]{1,18}")
          || offsets.put(Integer.valueOf(numbers[0]), Long.valueOf(numbers[1])) != null) {
        throw new IllegalArgumentException(
            "expected PARTITION:OFFSET once for each partition, such as 0:15,1:20; found '%s'"
                .formatted(entry));
      }
    }
    return offsets;
  }

  private static List<Long> checkOffsets(
      TopicInspector topic, int partitionCount, SortedMap<Integer, Long> offsets)
      throws InterruptedException {
    if (offsets.size() != partitionCount || offsets.lastKey() != partitionCount - 1) {
      throw new IllegalArgumentException(
          "--from must have an offset for each of the partitions 0 to %d, found %s"
              .formatted(partitionCount - 1, offsets.keySet()));
    }
    List<Long> endOffsets = topic.fetchOffsets(partitionCount, OffsetSpec.latest());
    offsets.forEach(
        (partition, offset) -> {
          if (offset > endOffsets.get(partition)) {
            throw new IllegalArgumentException(
                "--from has offset %d for partition %d, which ends at offset %d"
                    .formatted(offset, partition, endOffsets.get(partition)));
          }
        });
    return List.copyOf(offsets.values());
  }

  private static List<Long> findOffsets(
      KafkaClients kafka, TopicInspector topic, int partitionCount, Instant time)
      throws InterruptedException {
    if (time.isAfter(Instant.now()) || time.isBefore(Instant.EPOCH)) {
      throw new IllegalArgumentException("--from must be between 1970 and now, found " + time);
    }
    // Requested first, so that no record falls between the two answers.
    List<Long> endOffsets = topic.fetchOffsets(partitionCount, OffsetSpec.latest());
    List<Long> found =
        topic.fetchOffsets(partitionCount, OffsetSpec.forTimestamp(time.toEpochMilli()));
    // The broker's search also matches aborted records, and transaction markers, which have its own
    // time. So the first committed record with that timestamp can be any later one.
    List<Long> offsets = new ArrayList<>(endOffsets);
    Set<TopicPartition> pending =
        IntStream.range(0, partitionCount)
            .filter(index -> found.get(index) >= 0)
            .mapToObj(index -> new TopicPartition(topic.getName(), index))
            .collect(Collectors.toCollection(HashSet::new));
    try (Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
      consumer.assign(pending);
      pending.forEach(partition -> consumer.seek(partition, found.get(partition.partition())));
      while (!pending.isEmpty()) {
        ConsumerRecords<byte[], byte[]> records = KafkaClients.pollOrFail(consumer, POLL_TIMEOUT);
        for (TopicPartition partition : List.copyOf(pending)) {
          Optional<Long> offset =
              records.records(partition).stream()
                  .filter(record -> record.timestamp() >= time.toEpochMilli())
                  .map(ConsumerRecord::offset)
                  .findFirst();
          offset.ifPresent(value -> offsets.set(partition.partition(), value));
          if (offset.isPresent()
              || consumer.position(partition) >= endOffsets.get(partition.partition())) {
            pending.remove(partition);
            consumer.pause(List.of(partition));
          }
        }
      }
    }
    return offsets;
  }
}
