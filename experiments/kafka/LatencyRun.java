import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ecstream.verify.workload.SyntheticData;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Writes events at a fixed rate, and times each from its scheduled send to the read_committed
 * receipt of its result. The rate rises linearly during the warm-up, which is not reported.
 */
final class LatencyRun {
  private static final int WARM_UP_SECONDS = 20;
  private static final int DRAIN_SECONDS = 20;
  private static final int PARTITION_COUNT = 8;
  private static final String ID_FIELD = "\"event_id\":";

  private final int rate;
  private final int warmUpCount;
  private final int threadCount;

  /** By event id; 0 until its result arrives. */
  private final int[] latencyMicros;

  private final LongAdder resultCount = new LongAdder();
  private long startNanos;

  LatencyRun(int rate, int seconds) {
    this.rate = rate;
    this.warmUpCount = rate * WARM_UP_SECONDS / 2;
    this.threadCount = rate > 100_000 ? 4 : 1;
    this.latencyMicros = new int[warmUpCount + rate * seconds];
  }

  void measureLatency(String eventsTopic, String resultsTopic) {
    var createEvent = KafkaLoad.prepareEvents(eventsTopic, SyntheticData.FREIGHT, 2);
    System.out.println("started");
    startNanos = System.nanoTime();
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index : IntStream.range(0, threadCount).toArray()) {
        executor.execute(() -> receiveResults(resultsTopic, index));
        executor.execute(() -> sendEvents(createEvent, index));
      }
    }
    long missingCount = Arrays.stream(latencyMicros).filter(micros -> micros == 0).count();
    System.out.printf(
        "%,d events, %,d results, %,d missing%nmaximum of each second, ms:",
        latencyMicros.length, resultCount.sum(), missingCount);
    for (int id = warmUpCount; id < latencyMicros.length; id += rate) {
      System.out.print(" " + Arrays.stream(latencyMicros, id, id + rate).max().orElseThrow() / 1000);
    }
    int[] sorted = Arrays.copyOfRange(latencyMicros, warmUpCount, latencyMicros.length);
    Arrays.parallelSort(sorted);
    System.out.println();
    for (double percent : new double[] {50, 99, 99.9, 100}) {
      int micros = sorted[(int) ((sorted.length - 1) * percent / 100)];
      System.out.printf("p%s %d ms; ", percent, micros / 1000);
    }
    System.out.println();
  }

  private long getScheduledNanos(int id) {
    double seconds =
        id < warmUpCount
            ? WARM_UP_SECONDS * Math.sqrt((double) id / warmUpCount)
            : WARM_UP_SECONDS + (double) (id - warmUpCount) / rate;
    return startNanos + (long) (seconds * 1e9);
  }

  private void sendEvents(IntFunction<ProducerRecord<byte[], byte[]>> createEvent, int firstId) {
    try (var producer = KafkaLoad.createProducer()) {
      for (int id = firstId; id < latencyMicros.length; id += threadCount) {
        while (getScheduledNanos(id) > System.nanoTime()) {
          LockSupport.parkNanos(200_000);
        }
        producer.send(createEvent.apply(id));
      }
    }
  }

  private void receiveResults(String topic, int threadIndex) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", KafkaLoad.BROKER,
            "isolation.level", "read_committed",
            "max.poll.records", 10_000,
            "max.partition.fetch.bytes", 8 << 20,
            "receive.buffer.bytes", -1,
            "auto.offset.reset", "earliest");
    List<TopicPartition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .filter(partition -> partition % threadCount == threadIndex)
            .mapToObj(partition -> new TopicPartition(topic, partition))
            .toList();
    long deadlineNanos = getScheduledNanos(latencyMicros.length) + DRAIN_SECONDS * 1_000_000_000L;
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(partitions);
      while (resultCount.sum() < latencyMicros.length && System.nanoTime() < deadlineNanos) {
        var records = consumer.poll(Duration.ofMillis(100));
        long nowNanos = System.nanoTime();
        for (var record : records) {
          String json = new String(record.value(), ISO_8859_1);
          int startIndex = json.indexOf(ID_FIELD) + ID_FIELD.length();
          int id = Integer.parseInt(json, startIndex, json.indexOf(',', startIndex), 10);
          latencyMicros[id] = (int) ((nowNanos - getScheduledNanos(id)) / 1000);
        }
        resultCount.add(records.count());
      }
    }
  }
}
