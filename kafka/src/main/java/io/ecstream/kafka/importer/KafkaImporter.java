package io.ecstream.kafka.importer;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerOptions;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.BrokerProbe;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.Progress;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.kafka.loss.UncleanElectionCheck;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.kafka.sharing.ShardScheduler;
import io.ecstream.kafka.sharing.ShardedTask;
import io.ecstream.protocol.v1.JobDescription;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One process of an import, which sends the records of a topic as events, exactly once. Processes
 * with the same producer id share the shards of its {@link ImportCursors}.
 */
public final class KafkaImporter implements AutoCloseable {
  private static final long SHARD_WINDOW_BYTES = 16 << 20;

  private final KafkaClients kafka;
  private final ClientConfig cluster;
  private final ImportOptions options;
  private final ConnectorListener listener;
  private final Admin admin;
  private final BrokerPoller poller;
  private final ImportCursors cursors;
  private final ProducerInspector inspector;
  private final FetchCheck fetchCheck;
  private final Set<Producer> openProducers = ConcurrentHashMap.newKeySet();

  public KafkaImporter(
      KafkaClients kafka, ClientConfig cluster, ImportOptions options, ConnectorListener listener)
      throws InterruptedException {
    this.kafka = kafka;
    this.cluster = cluster;
    this.options = options;
    this.listener = listener;
    this.admin = kafka.createAdmin();
    this.poller = new BrokerPoller(kafka);
    try {
      this.cursors =
          new ImportCursors(
              cluster,
              TopicInspector.openVerified(admin, poller, options.topic()),
              options.producerId());
    } catch (RuntimeException | InterruptedException e) {
      admin.close(Duration.ZERO);
      poller.close();
      throw e;
    }
    this.inspector = new ProducerInspector(cluster);
    this.fetchCheck =
        new FetchCheck(
            inspector::fetchLatestJob,
            cursors.getTopic()::fetchPartitionCount,
            listener::onWarning);
  }

  /** Runs until the import fails or, if the options say so, has reached the end. */
  public void importTopic() throws InterruptedException {
    if (!options.allowsUncleanElection()) {
      UncleanElectionCheck.checkTopics(admin, List.of(options.topic()));
    }
    DeadLetters deadLetters =
        DeadLetters.openTopic(
            admin, options.deadLetterTopic(), List.of(options.topic()), kafka.getMaxCopyBytes());
    if (deadLetters != null && !options.allowsUncleanElection()) {
      UncleanElectionCheck.checkWrittenTopics(admin, List.of(deadLetters.topic()));
    }

    // Loads the consumer's classes before the other processes stop reading this one's shards.
    kafka.createConsumer().close();
    ClientConfig previousCluster = options.previousCluster();
    ImportOrigin origin =
        previousCluster == null
            ? cursors.prepareOrigin(kafka, options.start(), listener)
            : new ImportMove(previousCluster, cluster, options.producerId()).prepareOrigin(cursors);
    List<Long> endOffsets = options.stopsAtEnd() ? cursors.fetchEndOffsets() : List.of();
    new ShardScheduler(new Shards(origin, deadLetters, endOffsets), listener)
        .runShards(cluster, cursors.getGroupId(origin));
  }

  /** Returns the progress of all processes of the import. Thread-safe. */
  public Progress fetchProgress() throws InterruptedException {
    long position = cursors.fetchNextOffsets().stream().mapToLong(Long::longValue).sum();
    return new Progress(
        position, cursors.fetchEndOffsets().stream().mapToLong(Long::longValue).sum());
  }

  /** Returns what delays a producer, or the empty string. Thread-safe. */
  public String getProblem() {
    return openProducers.stream()
        .map(producer -> producer.getStatus().problem())
        .filter(problem -> !problem.isEmpty())
        .findAny()
        .orElse("");
  }

  @Override
  public void close() {
    try (poller;
        cursors;
        inspector) {
      admin.close(Duration.ZERO);
    }
  }

  private final class Shards implements ShardedTask {
    private final BrokerProbe probe = new BrokerProbe(admin, List.of(options.topic()));
    private final ImportOrigin origin;
    private final @Nullable DeadLetters deadLetters;
    private final List<Long> initialEndOffsets;
    private final Set<String> reportedNotices = ConcurrentHashMap.newKeySet();

    Shards(ImportOrigin origin, @Nullable DeadLetters deadLetters, List<Long> initialEndOffsets) {
      this.origin = origin;
      this.deadLetters = deadLetters;
      this.initialEndOffsets = initialEndOffsets;
    }

    @Override
    public int getShardCount() {
      return ImportCursors.SHARD_COUNT;
    }

    /** Each shard runs by itself, so one that stays in this process is not interrupted. */
    @Override
    public List<Assignment> splitAssignment(Assignment assignment) {
      return assignment
          .listShards(getShardCount())
          .mapToObj(shard -> new Assignment(shard, getShardCount()))
          .toList();
    }

    /** Also returns false after a job update that changes the fields. */
    @Override
    public boolean runShards(Assignment part) throws InterruptedException {
      int shard = part.rank();
      List<JobDescription> jobs = inspector.fetchJobs();
      ProducerOptions producerOptions =
          ProducerOptions.DEFAULTS
              .withJobEpoch(jobs.getLast().getJobEpoch())
              .withMaxWindowBytes(SHARD_WINDOW_BYTES);
      String producerId = cursors.getGroupId(origin).getShardProducerId(shard);
      try (Producer producer = Producer.open(cluster, producerId, producerOptions)) {
        openProducers.add(producer);
        try {
          return sendShard(shard, producer, jobs);
        } finally {
          openProducers.remove(producer);
        }
      } catch (ProducerFencedException _) {
        return false;
      } catch (KafkaException e) {
        // Another run of the shard has written dead letters.
        if (!TransactionalProducer.isFencing(e)) {
          throw e;
        }
        return false;
      }
    }

    /** The heartbeats themselves need the sources. */
    @Override
    public boolean probeConnections() throws InterruptedException {
      return probe.probeBrokers(List.of());
    }

    @Override
    public boolean isShardComplete(int shard) throws InterruptedException {
      if (!options.stopsAtEnd()) {
        return false;
      }
      List<Long> nextOffsets = cursors.fetchNextOffsets();
      // A truncation lowers an end offset.
      List<Long> endOffsets = cursors.fetchEndOffsets();
      return IntStream.range(0, initialEndOffsets.size())
          .filter(partition -> partition % ImportCursors.SHARD_COUNT == shard)
          .allMatch(
              partition ->
                  nextOffsets.get(partition)
                      >= Math.min(initialEndOffsets.get(partition), endOffsets.get(partition)));
    }

    private boolean sendShard(int shard, Producer producer, List<JobDescription> jobs)
        throws InterruptedException {
      cursors.checkOrigin(origin);
      Optional<MovedCursor> moved = MovedCursor.parseCursor(producer.getCursor());
      if (moved.isPresent()) {
        throw moved.get().createException(options.producerId());
      }
      TopicPosition position = cursors.loadShardPosition(origin, producer.getCursor());
      position.retainShard(shard);
      EventFormat format = options.createFormat().apply(jobs);
      StepDecoder decoder = new StepDecoder(producer, format, options, listener, reportedNotices);
      DeadLetterWriter letterWriter =
          new DeadLetterWriter(
              kafka::createCopyingProducer,
              kafka::createOffsetConsumer,
              deadLetters,
              new GroupId(options.producerId(), origin.letterToken()).getShardProducerId(shard),
              format.computeHash());
      ImportServices services =
          new ImportServices(
              kafka, cursors.getTopic(), options, fetchCheck, letterWriter, listener);
      try (letterWriter;
          TopicReader reader =
              new TopicReader(services, shard, position, decoder, jobs.getLast())) {
        reader.startReaders();
        new StepSender(producer, position, listener).sendRecords(reader, options.stopsAtEnd());
        return !reader.isJobOutdated();
      }
    }
  }
}
