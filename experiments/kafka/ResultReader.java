import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.IsolationLevel;

/**
 * Reads the topic "results" at one isolation level. A key has the same partition in both topics, so
 * a result is wrong unless it has the id, key and label of its partition's next event.
 */
final class ResultReader {
  final IsolationLevel isolation;
  final Latencies received;

  /** Until the timestamp that the export's producer has set, by the clock of the export's host. */
  final Latencies written;

  private final EventPool pool;
  private final Schedule schedule;
  private final long[] digests = new long[EventPool.PARTITION_COUNT];
  private final AtomicLong resultCount = new AtomicLong();
  private final AtomicLong wrongCount = new AtomicLong();
  private final AtomicLong repeatedCount = new AtomicLong();
  private final AtomicLong missingCount = new AtomicLong();

  ResultReader(EventPool pool, Schedule schedule, IsolationLevel isolation) {
    this.pool = pool;
    this.schedule = schedule;
    this.isolation = isolation;
    this.received = new Latencies(schedule);
    this.written = new Latencies(schedule);
  }

  /** Several threads can each read other {@code partitions}. */
  void readResults(List<Integer> partitions, long deadlineNanos) {
    var ids = new EventPool.PartitionIds[EventPool.PARTITION_COUNT];
    long[] nextIds = new long[ids.length];
    long[] ownDigests = new long[ids.length];
    for (int partition : partitions) {
      ids[partition] = pool.listIds(List.of(partition));
      nextIds[partition] = ids[partition].takeId();
    }
    Latencies.Recorder receipts = received.createRecorder();
    Latencies.Recorder writes = written.createRecorder();
    try (var consumer = KafkaLoad.createConsumer("results", partitions, isolation)) {
      while (System.nanoTime() < deadlineNanos
          && partitions.stream().anyMatch(index -> nextIds[index] < schedule.getEventCount())) {
        var records = consumer.poll(KafkaLoad.POLL_INTERVAL);
        long nowNanos = System.nanoTime();
        resultCount.addAndGet(records.count());
        for (var record : records) {
          int partition = record.partition();
          String json = new String(record.value(), ISO_8859_1);
          long id = (long) KafkaLoad.parseField(json, "\"event_id\":");
          if (id < nextIds[partition]) {
            repeatedCount.incrementAndGet();
            continue;
          }
          if (id != nextIds[partition]
              || !Arrays.equals(record.key(), pool.getKey(id))
              || Double.compare(KafkaLoad.parseField(json, "\"label\":"), pool.getLabel(id)) != 0) {
            wrongCount.incrementAndGet();
          }
          ownDigests[partition] =
              PredictionCheck.extendDigest(
                  ownDigests[partition],
                  (long) KafkaLoad.parseField(json, "\"offset\":"),
                  KafkaLoad.parseField(json, "\"probability\":"));
          receipts.recordArrival(id, nowNanos);
          writes.recordArrival(id, schedule.convertEpochMillis(record.timestamp()));
          nextIds[partition] = ids[partition].takeId();
        }
      }
    }
    for (int partition : partitions) {
      digests[partition] = ownDigests[partition];
      for (long id = nextIds[partition]; id < schedule.getEventCount(); ) {
        missingCount.incrementAndGet();
        id = ids[partition].takeId();
      }
    }
  }

  /** Prints the counts. Only a read_uncommitted consumer may see a killed export's repeats. */
  boolean verifyResults(List<Integer> partitions, long[] expectedDigests) {
    long otherDigestCount =
        partitions.stream().filter(index -> digests[index] != expectedDigests[index]).count();
    System.out.printf(
        "%s: %,d results, %s wrong, %s missing, %s repeated, %d wrong digests%n",
        isolation, resultCount.get(), wrongCount, missingCount, repeatedCount, otherDigestCount);
    return wrongCount.get() + missingCount.get() + otherDigestCount == 0
        && (repeatedCount.get() == 0 || isolation == IsolationLevel.READ_UNCOMMITTED);
  }
}
