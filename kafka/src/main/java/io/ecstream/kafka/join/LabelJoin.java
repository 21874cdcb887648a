package io.ecstream.kafka.join;

import io.ecstream.kafka.GroupLossDetector;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.LossReporter;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.processor.TaskId;
import org.rocksdb.NativeLibraryLoader;

/** One process of the label join. Processes with the same application id share its partitions. */
public final class LabelJoin {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

  private final KafkaClients kafka;
  private final String applicationId;
  private final Path stateDirectory;
  private final int threadCount;

  public LabelJoin(KafkaClients kafka, String applicationId, Path stateDirectory, int threadCount) {
    this.kafka = kafka;
    this.applicationId = applicationId;
    this.stateDirectory = stateDirectory.toAbsolutePath();
    this.threadCount = threadCount;
  }

  /** Runs until the JVM shuts down or the join fails. */
  public void joinLabels(JobDescription job, JoinOptions options, JoinListener listener)
      throws IOException, InterruptedException {
    Admin admin = kafka.createAdmin();
    try {
      runTopology(admin, job, options, listener);
    } finally {
      admin.close(Duration.ZERO); // Does not wait for a request of monitorBacklog.
    }
  }

  private void runTopology(
      Admin admin, JobDescription job, JoinOptions options, JoinListener listener)
      throws IOException, InterruptedException {
    JoinOptions.Topics topics = options.topics();
    int replicaCount =
        KafkaClients.countReplicas(KafkaClients.describeTopic(admin, topics.output()));
    new StartCheck(admin, applicationId, options).checkTopics();
    Function<String, LossReporter> lossesByTopic =
        topic -> new LossReporter(topic, options.skipsDeletedRecords(), listener::onSkip);
    Map<String, GroupLossDetector> detectors = new HashMap<>();
    for (String topic : List.of(topics.events(), topics.results(), topics.labels())) {
      GroupLossDetector detector =
          new GroupLossDetector(kafka, admin, applicationId, topic, lossesByTopic.apply(topic));
      detector.refreshBacklogEnds();
      detectors.put(topic, detector);
    }
    StreamsConfig config = new StreamsConfig(createSettings(replicaCount));
    // By default RocksDB extracts its library to a temporary file, which each kill leaves behind.
    NativeLibraryLoader.getInstance()
        .loadLibrary(Files.createDirectories(stateDirectory).toString());
    Map<TaskId, Map<JoinCounter, Long>> counters = new ConcurrentHashMap<>();
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    KafkaStreams streams =
        new KafkaStreams(
            JoinTopology.createTopology(job, options, listener::onSkip, counters),
            config,
            new JoinClients(lossesByTopic, detectors));
    streams.setUncaughtExceptionHandler(
        failure -> {
          failures.add(failure);
          return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
    Runtime.getRuntime().addShutdownHook(new Thread(() -> streams.close(CLOSE_TIMEOUT)));
    ExecutorService monitors =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("backlog-monitor").factory());
    try {
      streams.start();
      detectors
          .values()
          .forEach(detector -> monitors.execute(() -> monitorBacklog(detector, failures)));
      throw unwrapFailure(reportUntilFailure(counters, failures, listener));
    } finally {
      monitors.shutdownNow();
      streams.close(CLOSE_TIMEOUT);
    }
  }

  private static void monitorBacklog(
      GroupLossDetector detector, BlockingQueue<Throwable> failures) {
    while (true) {
      try {
        Thread.sleep(GroupLossDetector.REFRESH_INTERVAL);
        detector.refreshBacklogEnds();
      } catch (RetriableException _) {
        // The stored backlog ends remain, so the next refresh validates them.
      } catch (InterruptedException | RuntimeException e) {
        failures.add(e);
        return;
      }
    }
  }

  private Map<String, Object> createSettings(int replicaCount) {
    Map<String, Object> settings = kafka.copyProperties();
    settings.putIfAbsent(StreamsConfig.REPLICATION_FACTOR_CONFIG, replicaCount);
    // Otherwise every kill discards the local state, and the restart reads a whole window from
    // Kafka.
    settings.putIfAbsent(StreamsConfig.TRANSACTIONAL_STATE_STORES_CONFIG, true);
    settings.putIfAbsent(StreamsConfig.ROCKSDB_CONFIG_SETTER_CLASS_CONFIG, StoreSettings.class);
    settings.putIfAbsent(StreamsConfig.COMMIT_INTERVAL_MS_CONFIG, 500);
    // The partitions of a killed process are idle for this long; Kafka's default is 45 s.
    settings.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
    settings.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
    settings.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    // The join has no global store, but Kafka Streams warns about the default.
    settings.putIfAbsent("processing.exception.handler.global.enabled", true);
    settings.put(StreamsConfig.APPLICATION_ID_CONFIG, applicationId);
    settings.put(StreamsConfig.PROCESSING_GUARANTEE_CONFIG, StreamsConfig.EXACTLY_ONCE_V2);
    settings.put(StreamsConfig.STATE_DIR_CONFIG, stateDirectory.toString());
    settings.put(StreamsConfig.NUM_STREAM_THREADS_CONFIG, threadCount);
    settings.put(ProducerConfig.ACKS_CONFIG, "all");
    return settings;
  }

  private static Throwable reportUntilFailure(
      Map<TaskId, Map<JoinCounter, Long>> counters,
      BlockingQueue<Throwable> failures,
      JoinListener listener)
      throws InterruptedException {
    Map<TaskId, Map<JoinCounter, Long>> reported = Map.of();
    while (true) {
      Throwable failure = failures.poll(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (failure != null) {
        return failure;
      }
      if (!counters.equals(reported)) {
        reported = new HashMap<>(counters);
        Map<JoinCounter, Long> totals = new EnumMap<>(JoinCounter.class);
        for (Map<JoinCounter, Long> partition : reported.values()) {
          partition.forEach((counter, count) -> totals.merge(counter, count, Long::sum));
        }
        listener.onCounters(reported.size(), totals);
      }
    }
  }

  /** Kafka Streams wraps the failure of a processor, with a stack trace in the message. */
  private static KafkaException unwrapFailure(Throwable failure) {
    if (failure instanceof StreamsException && failure.getCause() instanceof KafkaException cause) {
      return unwrapFailure(cause);
    }
    return failure instanceof KafkaException exception ? exception : new KafkaException(failure);
  }
}
