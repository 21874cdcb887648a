import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.Result;
import io.ecstream.kafka.format.ResultJson;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;

/**
 * Times a running join, in rounds. A round writes events and their results as fast as it can, and
 * their labels once the join has stored them. The first rounds are the warm-up.
 */
record JoinRun(
    EventPool pool, ProcessHandle join, List<String> address, double share, int labelPercent) {
  private static final int PRODUCER_COUNT = 8;
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(60);

  /**
   * {@code arguments} are the join's process id, HTTP address and --share, the percentage of the
   * events that get a label, and the event count of each round.
   */
  static void measureJoin(String dataName, List<String> arguments) throws InterruptedException {
    JoinRun run =
        new JoinRun(
            new EventPool(dataName, 0),
            ProcessHandle.of(Long.parseLong(arguments.get(0))).orElseThrow(),
            List.of(arguments.get(1)),
            Double.parseDouble(arguments.get(2)),
            Integer.parseInt(arguments.get(3)));
    try (var output =
        KafkaLoad.createConsumer(
            "labelled", EventPool.ALL_PARTITIONS, IsolationLevel.READ_COMMITTED)) {
      int firstId = 0;
      for (String count : arguments.subList(4, arguments.size())) {
        int endId = firstId + Integer.parseInt(count);
        run.measureRound(firstId, endId, output);
        firstId = endId;
      }
    }
  }

  private void measureRound(int firstId, int endId, Consumer<byte[], byte[]> output)
      throws InterruptedException {
    long keptCount = IntStream.range(0, endId).filter(this::isKept).count();
    BitSet expectedIds = new BitSet();
    IntStream.range(firstId, endId)
        .filter(id -> hasLabel(id) && isKept(id))
        .forEach(expectedIds::set);
    int expectedCount = expectedIds.cardinality();
    Sample start = takeSample();
    sendRecords(
        firstId, endId, id -> List.of(pool.createRecord("events", id), createResultRecord(id)));
    Sample written = takeSample();
    ConnectorMetrics.waitUntil(address, sums -> sums.getValue("join_kept_events") >= keptCount);
    Sample kept = takeSample();
    sendRecords(firstId, endId, id -> hasLabel(id) ? List.of(createLabelRecord(id)) : List.of());
    int wrongCount = readOutput(output, expectedIds);
    System.out.printf(
        "%,d events and results: written in %.1f s, stored in %s; labels: %s;"
            + " %,d labelled, %d wrong, %d missing%n",
        endId - firstId,
        (written.nanos - start.nanos) / 1e9,
        kept.formatInterval(start),
        takeSample().formatInterval(kept),
        expectedCount,
        wrongCount,
        expectedIds.cardinality());
    if (wrongCount > 0 || !expectedIds.isEmpty()) {
      System.exit(1);
    }
  }

  private record Sample(long nanos, Duration cpuTime) {
    String formatInterval(Sample start) {
      return "%.1f s, %.1f CPU s"
          .formatted((nanos - start.nanos) / 1e9, cpuTime.minus(start.cpuTime).toMillis() / 1e3);
    }
  }

  private Sample takeSample() {
    return new Sample(System.nanoTime(), join.info().totalCpuDuration().orElseThrow());
  }

  /** Clears the ids of the labelled events, and returns the count of wrong or repeated ones. */
  private int readOutput(Consumer<byte[], byte[]> output, BitSet expectedIds) {
    int wrongCount = 0;
    long lastRecordNanos = System.nanoTime();
    while (!expectedIds.isEmpty()
        && System.nanoTime() - lastRecordNanos < OUTPUT_TIMEOUT.toNanos()) {
      for (var record : output.poll(KafkaLoad.POLL_INTERVAL)) {
        lastRecordNanos = System.nanoTime();
        String json = new String(record.value(), ISO_8859_1);
        int id = (int) KafkaLoad.parseField(json, "\"event_id\":");
        String event = new String(pool.encodeEvent(id), ISO_8859_1);
        String features = event.substring(event.indexOf("null,") + 5, event.length() - 1);
        boolean isRight =
            expectedIds.get(id)
                && json.contains(features)
                && KafkaLoad.parseField(json, "\"label\":") == computeLabel(id)
                && KafkaLoad.parseField(json, "\"served_prediction\":") == computePrediction(id);
        wrongCount += isRight ? 0 : 1;
        expectedIds.clear(id);
      }
    }
    return wrongCount;
  }

  private void sendRecords(
      int firstId, int endId, LongFunction<List<ProducerRecord<byte[], byte[]>>> createRecords) {
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        int ownFirstId = firstId + index;
        executor.execute(
            () -> {
              try (var producer = KafkaLoad.createProducer()) {
                for (long id = ownFirstId; id < endId; id += PRODUCER_COUNT) {
                  createRecords.apply(id).forEach(producer::send);
                }
              }
            });
      }
    }
  }

  private ProducerRecord<byte[], byte[]> createResultRecord(long id) {
    String stream = new String(pool.getKey(id), UTF_8);
    Result result =
        new Result(id, 0, 0, stream, id, Double.NaN, computePrediction(id), null, Double.NaN);
    return new ProducerRecord<>("results", pool.getKey(id), ResultJson.encodeResult(result));
  }

  private static ProducerRecord<byte[], byte[]> createLabelRecord(long id) {
    return KafkaLoad.createRecord(
        "labels", "" + id, "{\"event_id\":" + id + ",\"label\":" + computeLabel(id) + "}");
  }

  private boolean isKept(int id) {
    CRC32 checksum = new CRC32();
    checksum.update(Integer.toString(id).getBytes(UTF_8));
    return checksum.getValue() < share * (1L << 32);
  }

  private boolean hasLabel(long id) {
    return id % 100 < labelPercent;
  }

  private static long computeLabel(long id) {
    return id / 7 % 2;
  }

  private static double computePrediction(long id) {
    return 1.0 / (id + 3);
  }
}
