import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.ecstream.config.JobFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The plain Kafka clients of the measurements. */
final class KafkaLoad {
  static final String BROKER = System.getenv("BROKER");
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  static void main(String[] arguments) throws Exception {
    String name = arguments[1];
    switch (arguments[0]) {
      case "job" ->
          Files.writeString(
              Path.of(name), JobFile.format(EventPool.createJob(arguments[2])));
      case "create" -> createTopics(name.split(","), Integer.parseInt(arguments[2]));
      case "await" -> awaitTopics(List.of(name.split(",")), Integer.parseInt(arguments[2]));
      case "consume" -> consumeRecords(name, Integer.parseInt(arguments[2]));
      case "events" -> {
        EventPool pool = new EventPool(arguments[3], Integer.parseInt(arguments[4]));
        produceRecords(Integer.parseInt(arguments[2]), id -> pool.createRecord(name, id));
      }
      case "send-file" -> sendFile(name, Path.of(arguments[2]));
      case "print" -> printValues(name);
      case "latency" ->
          LatencyRun.measureLatency(name, List.of(arguments).subList(2, arguments.length));
      case "join" ->
          JoinRun.measureJoin(name, List.of(arguments).subList(2, arguments.length));
      case "results" -> {
        var records =
            IntStream.range(0, 1000)
                .mapToObj(index -> createRecord(name, "depot-" + index, "x".repeat(135)))
                .toList();
        produceRecords(Integer.parseInt(arguments[2]), id -> records.get(id % records.size()));
      }
      default -> throw new IllegalArgumentException("unknown action " + arguments[0]);
    }
  }

  /** Waits for the BROKER_COUNT brokers. A partition has REPLICA_COUNT replicas. */
  static void createTopics(String[] names, int partitionCount) throws Exception {
    int brokerCount = Integer.parseInt(System.getenv().getOrDefault("BROKER_COUNT", "1"));
    int replicaCount = Integer.parseInt(System.getenv().getOrDefault("REPLICA_COUNT", "1"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", BROKER))) {
      while (admin.describeCluster().nodes().get().size() < brokerCount) {
        Thread.sleep(POLL_INTERVAL);
      }
      // Spreads the partitions of each shard over the brokers, whose ids start at 1.
      Map<Integer, List<Integer>> replicas = new HashMap<>();
      for (int partition = 0; partition < partitionCount; partition++) {
        int firstIndex = partition + partition / 8;
        replicas.put(
            partition,
            IntStream.range(firstIndex, firstIndex + replicaCount)
                .mapToObj(index -> 1 + index % brokerCount)
                .toList());
      }
      var topics = Arrays.stream(names).map(name -> new NewTopic(name, replicas)).toList();
      admin.createTopics(topics).all().get();
    }
  }

  private static void awaitTopics(List<String> names, int timeoutSeconds) throws Exception {
    Instant deadline = Instant.now().plusSeconds(timeoutSeconds);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", BROKER))) {
      while (!admin.listTopics().names().get().containsAll(names)) {
        if (Instant.now().isAfter(deadline)) {
          throw new TimeoutException("no topics %s after %d s".formatted(names, timeoutSeconds));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  static ProducerRecord<byte[], byte[]> createRecord(String topic, String key, String value) {
    return new ProducerRecord<>(topic, key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  static KafkaProducer<byte[], byte[]> createProducer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", BROKER,
            "batch.size", 256 << 10,
            "compression.zstd.level", 1,
            "send.buffer.bytes", -1,
            "compression.type", System.getenv().getOrDefault("COMPRESSION", "none"));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private static void produceRecords(
      int count, IntFunction<ProducerRecord<byte[], byte[]>> createRecord) {
    long startNanos = System.nanoTime();
    try (var producer = createProducer()) {
      IntStream.range(0, count).forEach(id -> producer.send(createRecord.apply(id)));
    }
    printRate("producer, " + createRecord.apply(0).value().length + " bytes", count, startNanos);
  }

  /** Returns a consumer that starts at the first record of {@code partitions}. */
  static KafkaConsumer<byte[], byte[]> createConsumer(
      String topic, List<Integer> partitions, IsolationLevel isolation) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", BROKER,
            "isolation.level", isolation.toString(),
            "max.poll.records", 10_000,
            "max.partition.fetch.bytes", 8 << 20,
            "fetch.max.bytes", 8 << 20,
            "receive.buffer.bytes", -1,
            "auto.offset.reset", "earliest");
    var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.assign(partitions.stream().map(index -> new TopicPartition(topic, index)).toList());
    return consumer;
  }

  private static void consumeRecords(String topic, int count) {
    long startNanos = System.nanoTime();
    try (var consumer =
        createConsumer(topic, EventPool.ALL_PARTITIONS, IsolationLevel.READ_UNCOMMITTED)) {
      for (int readCount = 0; readCount < count; ) {
        readCount += consumer.poll(Duration.ofSeconds(1)).count();
      }
      printRate("consumer", count, startNanos);
    }
  }

  /** Sends each line of {@code file} as a record without a key. */
  private static void sendFile(String topic, Path file) throws IOException {
    try (var producer = createProducer();
        var lines = Files.lines(file)) {
      lines.forEach(line -> producer.send(new ProducerRecord<>(topic, line.getBytes(UTF_8))));
    }
  }

  /** Prints the value of each committed record of {@code topic}. */
  private static void printValues(String topic) throws IOException {
    try (var consumer =
            createConsumer(topic, EventPool.ALL_PARTITIONS, IsolationLevel.READ_COMMITTED);
        var output = new BufferedOutputStream(System.out)) {
      var endOffsets = consumer.endOffsets(consumer.assignment()).entrySet();
      while (endOffsets.stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        for (var record : consumer.poll(POLL_INTERVAL)) {
          output.write(record.value());
          output.write('\n');
        }
      }
    }
  }

  /** Returns the number that follows {@code name} in {@code json}, or NaN for null. */
  static double parseField(String json, String name) {
    int startIndex = json.indexOf(name) + name.length();
    int commaIndex = json.indexOf(',', startIndex);
    int endIndex = commaIndex < 0 ? json.length() - 1 : commaIndex;
    return json.charAt(startIndex) == 'n'
        ? Double.NaN
        : JavaDoubleParser.parseDouble(json, startIndex, endIndex - startIndex);
  }

  private static void printRate(String client, int count, long startNanos) {
    System.out.printf("plain %s: %,.0f/s%n", client, count * 1e9 / (System.nanoTime() - startNanos));
  }
}
