package io.ecstream.kafka.join;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.MapMaker;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.JobTracker;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.Progress;
import io.ecstream.kafka.loss.GroupLossDetector;
import io.ecstream.kafka.loss.LossReporter;
import io.ecstream.kafka.transaction.AbandonedTransactions;
import io.ecstream.kafka.transaction.GroupInputs;
import io.ecstream.kafka.transaction.GroupInputsTopic;
import io.ecstream.kafka.transaction.TransactionOutcomes;
import io.ecstream.kafka.transaction.WrittenTopics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;

/** One process of the label join. Processes with the same application id share its partitions. */
public final class LabelJoin {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration ABORT_DELAY = Duration.ofSeconds(3);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

  /** A task that runs repeatedly, and throws {@link RetriableException} during an outage. */
  private interface BackgroundStep {
    void runStep() throws InterruptedException;
  }

  private final KafkaClients kafka;
  private final String applicationId;
  private final Path stateDirectory;
  private final int threadCount;
  private final JoinCounters counters = new JoinCounters();
  private final AtomicBoolean hasPolledFirstPartition = new AtomicBoolean();
  private volatile @Nullable GroupInputs loadedInputs;

  public LabelJoin(KafkaClients kafka, String applicationId, Path stateDirectory, int threadCount) {
    this.kafka = JoinSettings.selectClassicProtocol(kafka);
    this.applicationId = applicationId;
    this.stateDirectory = stateDirectory.toAbsolutePath();
    this.threadCount = threadCount;
  }

  public JoinCounters getCounters() {
    return counters;
  }

  /** Returns the progress of all processes of the join. Thread-safe. */
  public Progress fetchProgress() throws InterruptedException {
    GroupInputs inputs = loadedInputs;
    if (inputs == null) {
      throw new KafkaException("the join has not read its inputs' metadata yet");
    }
    return inputs.fetchProgress(applicationId);
  }

  /**
   * Runs until the JVM shuts down, the join fails or the thread is interrupted. After an
   * interruption, it can be called again.
   *
   * @param deadLetterTopic gets the skipped invalid records, unless it is null
   */
  public void joinLabels(
      JobTracker jobs, JoinOptions options, @Nullable String deadLetterTopic, JoinListener listener)
      throws IOException, InterruptedException {
    Admin admin = kafka.createAdmin();
    try {
      runTopology(admin, jobs, options, deadLetterTopic, listener);
    } finally {
      admin.close(Duration.ZERO); // Does not wait for a request of a background step.
    }
  }

  private void runTopology(
      Admin admin,
      JobTracker jobs,
      JoinOptions options,
      @Nullable String deadLetterTopic,
      JoinListener listener)
      throws IOException, InterruptedException {
    int replicaCount =
        KafkaClients.countReplicas(KafkaClients.describeTopic(admin, options.topics().output()));
    StreamsConfig config =
        JoinSettings.createConfig(
            kafka,
            applicationId,
            stateDirectory,
            threadCount,
            replicaCount,
            options.allowsUncleanElection());
    List<String> topics = new ArrayList<>(options.topics().listInputs());
    topics.add(options.topics().output());
    DeadLetters deadLetters =
        DeadLetters.openTopic(
            admin, deadLetterTopic, topics, JoinSettings.getMaxRecordBytes(config));
    StartCheck startCheck = new StartCheck(kafka, admin, applicationId, options);
    if (!options.allowsUncleanElection()) {
      startCheck.checkUncleanElection(deadLetterTopic);
    }
    boolean isFirstStart = startCheck.checkTopics();
    GroupInputsTopic inputsTopic =
        new GroupInputsTopic(
            kafka, admin, applicationId, options.skipsDeletedRecords(), listener::onSkip);
    GroupInputs inputs =
        inputsTopic.loadInputs(
            options.topics().listInputs(),
            isFirstStart,
            config.getInt(StreamsConfig.REPLICATION_FACTOR_CONFIG).shortValue(),
            JoinSettings.getTopicSettings(config));
    loadedInputs = inputs;
    List<String> writtenNames = new ArrayList<>(JoinTopology.listInternalTopics(applicationId));
    writtenNames.add(options.topics().output());
    if (deadLetterTopic != null) {
      writtenNames.add(deadLetterTopic);
    }
    WrittenTopics writtenTopics = new WrittenTopics(admin, writtenNames, listener::onSkip);
    var outcomes =
        new TransactionOutcomes(inputsTopic, options.skipsDeletedRecords(), listener::onSkip);
    JoinClients clients =
        createClients(admin, writtenTopics, outcomes, inputs, jobs, options, listener);
    // By default RocksDB extracts its library to a temporary file, which each kill leaves behind.
    NativeLibraryLoader.getInstance()
        .loadLibrary(Files.createDirectories(stateDirectory).toString());
    BarrierSender barriers = new BarrierSender(kafka, admin, applicationId, inputs);
    JoinServices services =
        new JoinServices(
            jobs::getFormat,
            JoinSettings.getMaxRecordBytes(config),
            barriers::requestBarrier,
            counters,
            listener::onSkip,
            listener::onInvalidRecord,
            deadLetters,
            System::nanoTime);
    KafkaStreams streams =
        new KafkaStreams(
            JoinTopology.createTopology(applicationId, options, services), config, clients);
    var abandoned =
        new AbandonedTransactions(
            admin,
            writtenTopics,
            outcomes,
            applicationId,
            config.getProducerConfigs(applicationId + "-repair"));
    runStreams(streams, clients, barriers, abandoned, listener);
  }

  private JoinClients createClients(
      Admin admin,
      WrittenTopics writtenTopics,
      TransactionOutcomes outcomes,
      GroupInputs inputs,
      JobTracker jobs,
      JoinOptions options,
      JoinListener listener)
      throws InterruptedException {
    Function<String, LossReporter> lossesByTopic =
        topic -> new LossReporter(topic, options.skipsDeletedRecords(), listener::onSkip);
    Map<String, GroupLossDetector> detectors = new HashMap<>();
    for (String topic : options.topics().listInputs()) {
      GroupLossDetector detector =
          new GroupLossDetector(kafka, admin, applicationId, topic, lossesByTopic.apply(topic));
      detector.refreshBacklogEnds();
      detectors.put(topic, detector);
    }
    TopicPartition firstPartition =
        new TopicPartition(JoinTopology.getRepartitionTopic(applicationId), 0);
    return new JoinClients(
        kafka,
        admin,
        writtenTopics,
        outcomes,
        ConcurrentHashMultiset.create(),
        partitions ->
            hasPolledFirstPartition.compareAndSet(false, partitions.contains(firstPartition)),
        inputs,
        jobs,
        lossesByTopic,
        detectors,
        Collections.newSetFromMap(new MapMaker().weakKeys().makeMap()));
  }

  private void runStreams(
      KafkaStreams streams,
      JoinClients clients,
      BarrierSender barriers,
      AbandonedTransactions abandoned,
      JoinListener listener)
      throws InterruptedException {
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    streams.setUncaughtExceptionHandler(
        failure -> {
          failures.add(failure);
          return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
    Runtime.getRuntime().addShutdownHook(new Thread(() -> streams.close(CLOSE_TIMEOUT)));
    ExecutorService background =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("join-background-", 0).factory());
    try {
      // Nothing shows whether a store has the changelog's history, which a restore of Kafka
      // replaces, or whether its files survived a failed sync.
      streams.cleanUp();
      streams.start();
      background.execute(
          () -> {
            try (barriers) {
              repeatStep(failures, barriers::sendBarriers);
            }
          });
      background.execute(() -> repeatStep(failures, () -> endAbandonedTransactions(abandoned)));
      for (GroupLossDetector detector : clients.detectorsByTopic().values()) {
        background.execute(
            () ->
                repeatStep(
                    failures,
                    () -> {
                      Thread.sleep(GroupLossDetector.REFRESH_INTERVAL);
                      detector.refreshBacklogEnds();
                    }));
      }
      throw unwrapFailure(reportUntilFailure(failures, listener));
    } catch (InterruptedException e) {
      // A write to a former leader never ends, and its thread keeps the state directory locked.
      if (!streams.close(ABORT_DELAY)) {
        clients.abortRequests();
      }
      throw e;
    } finally {
      background.shutdownNow();
      streams.close(CLOSE_TIMEOUT);
      clients.detectorsByTopic().values().forEach(GroupLossDetector::close);
    }
  }

  /** Two processes would abort each other's repair, so only the owner of partition 0 runs it. */
  private void endAbandonedTransactions(AbandonedTransactions abandoned)
      throws InterruptedException {
    Thread.sleep(AbandonedTransactions.CHECK_INTERVAL);
    if (hasPolledFirstPartition.getAndSet(false)) {
      abandoned.endTransactions();
    }
  }

  private static void repeatStep(BlockingQueue<Throwable> failures, BackgroundStep step) {
    while (true) {
      try {
        step.runStep();
      } catch (RetriableException _) {
        // The next step continues the work of this one.
      } catch (InterruptedException | RuntimeException e) {
        failures.add(e);
        return;
      }
    }
  }

  private Throwable reportUntilFailure(BlockingQueue<Throwable> failures, JoinListener listener)
      throws InterruptedException {
    JoinCounters.Totals reported = new JoinCounters.Totals(0, Map.of());
    while (true) {
      Throwable failure = failures.poll(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (failure != null) {
        return failure;
      }
      JoinCounters.Totals totals = counters.getTotals();
      if (!totals.equals(reported)) {
        reported = totals;
        listener.onCounters(totals);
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
