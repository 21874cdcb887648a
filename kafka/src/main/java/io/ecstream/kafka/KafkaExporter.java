package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.OffsetReleasedException;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.sharing.DestinationConflictException;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.kafka.sharing.ShardScheduler;
import io.ecstream.kafka.sharing.ShardedTask;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/**
 * One process of an export. The processes with the same topic and subscription share the shards of
 * its {@link ExportPosition}, and each has one {@link ExportRun} for its share.
 */
public final class KafkaExporter implements AutoCloseable {
  private static final Duration PREPARATION_POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaClients kafka;
  private final ClientConfig cluster;
  private final ExportOptions options;
  private final SubscriptionSelector selector;
  private final ConnectorListener listener;
  private final Admin admin;
  private final AdminClient client;

  /**
   * {@code cluster} must have a cluster id. {@code adminConfig} is called only if the export must
   * create its subscription.
   */
  public KafkaExporter(
      KafkaClients kafka,
      ClientConfig cluster,
      Supplier<ClientConfig> adminConfig,
      ExportOptions options,
      ConnectorListener listener) {
    this.kafka = kafka;
    this.cluster = cluster;
    this.options = options;
    this.selector =
        new SubscriptionSelector(
            options, Objects.requireNonNull(cluster.clusterId()), adminConfig, listener);
    this.listener = listener;
    this.admin = kafka.createFencingAdmin();
    this.client = new AdminClient(cluster);
  }

  /** Returns once the results below the end offset are in Kafka. */
  public void exportResults() throws InterruptedException {
    KafkaClients.describeTopic(admin, options.topic());
    new CompactionCheck(admin, options.topic()).checkTopic();
    selector.getDefaultPositionTopic().prepareTopic(kafka, admin, listener);
    PositionTopic positionTopic =
        selector.selectPositionTopic(kafka, admin, client.listSubscriptions());
    // A running export continues if options.topic() is created again, so that topic's id can
    // change.
    String positionTopicName = positionTopic.getPartition().topic();
    Uuid topicId = KafkaClients.describeTopic(admin, positionTopicName).topicId();
    long token =
        Hashing.farmHashFingerprint64()
            .hashString(options.topic() + ":" + positionTopic.getName(), UTF_8)
            .asLong();
    GroupId group = new GroupId("kafka-export-" + options.topic(), token, encodeTopicId(topicId));
    try (PositionReader reader = new PositionReader(kafka, admin, positionTopic)) {
      ShardScheduler.checkDestination(cluster, group);
      ExportServices services =
          new ExportServices(
              kafka, admin, cluster, client, selector, positionTopic, reader, hasHeartbeat(group));
      prepareFirstRun(services);
      if (options.reconciles()) {
        try (ExportRun run = new ExportRun(services, Assignment.ALL)) {
          run.exportResults();
        }
      } else {
        new ShardScheduler(new Shards(services), listener).runShards(cluster, group);
      }
    } catch (DestinationConflictException _) {
      throw new IllegalArgumentException(
          "a running export writes to a topic '%s' of another Kafka cluster, or its position topic was deleted: the id of its '%s' is not %s. To write both topics, run 'ecstream subscription create NAME' and pass --subscription NAME; to move the export, stop all of its processes first"
              .formatted(options.topic(), positionTopicName, topicId));
    }
  }

  /** Returns the progress of all processes of the export. Thread-safe. */
  public Progress fetchProgress() throws InterruptedException {
    KafkaClients.describeTopic(admin, options.topic()); // Fails without a broker.
    ListSubscriptionsResponse listing = client.listSubscriptions();
    return new Progress(
        selector.findSubscription(listing).map(Subscription::getPosition).orElse(0L),
        listing.getNextOffset());
  }

  @Override
  public void close() {
    try (client) {
      admin.close(Duration.ZERO);
    }
  }

  /** Two Kafka clusters can have one cluster id, but a topic id is random. Zero means unknown. */
  private static ByteString encodeTopicId(Uuid topicId) {
    return topicId.equals(Uuid.ZERO_UUID)
        ? ByteString.EMPTY
        : ByteString.copyFrom(
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(topicId.getMostSignificantBits())
                .putLong(topicId.getLeastSignificantBits())
                .flip());
  }

  private boolean hasHeartbeat(GroupId group) throws InterruptedException {
    try (ProducerInspector inspector = new ProducerInspector(cluster)) {
      return !inspector.fetchState(group.getMemberProducerId(0)).cursor().isEmpty();
    }
  }

  /** Loads a run's classes before the other processes stop writing this one's shards. */
  private void prepareFirstRun(ExportServices services) throws InterruptedException {
    try (ExportRun run = new ExportRun(services, Assignment.ALL)) {
      ExportPosition position = services.positionReader().readStablePosition();
      if (!options.reconciles()) {
        // The first run would fence a running reconciliation before it checks this.
        PositionCheck.checkReconciliation(options.topic(), position);
      }
      run.loadMetadata();
    }
    Optional<Subscription> subscription = selector.findSubscription(client.listSubscriptions());
    if (subscription.isPresent()) {
      try (Subscriber subscriber = Subscriber.open(cluster, subscription.get().getName())) {
        new ResultRecords(
                subscriber,
                options.topic(),
                List.of(),
                Long.MAX_VALUE,
                ResultRecords.Filter.ALL,
                _ -> false)
            .pollRecords(PREPARATION_POLL_TIMEOUT);
      } catch (ClientException _) {
        // Another process has released the results, or the run reports the problem.
      }
    }
  }

  private final class Shards implements ShardedTask {
    /** An interrupted run can still use the {@link PositionReader} when the next one starts. */
    private final Lock runLock = new ReentrantLock();

    private final ExportServices services;
    private final BrokerProbe probe;
    private volatile Assignment lastShare = Assignment.ALL;
    private volatile boolean isComplete;

    Shards(ExportServices services) {
      this.services = services;
      this.probe =
          new BrokerProbe(
              admin, List.of(options.topic(), services.positionTopic().getPartition().topic()));
    }

    @Override
    public int getShardCount() {
      return ExportPosition.SHARD_COUNT;
    }

    /** One transaction covers all shards of a process. */
    @Override
    public List<Assignment> splitAssignment(Assignment assignment) {
      return List.of(assignment);
    }

    @Override
    public boolean runShards(Assignment share) throws InterruptedException {
      lastShare = share;
      try (ExportRun run = new ExportRun(services, share)) {
        runLock.lockInterruptibly();
        try {
          run.exportResults();
        } finally {
          runLock.unlock();
        }
        isComplete = true;
        return true;
      } catch (KafkaException | IllegalStateException | OffsetReleasedException e) {
        // A later run releases the results. If something else did, the next run reports that.
        if (!(e instanceof OffsetReleasedException) && !TransactionWriter.isFencing(e)) {
          throw e;
        }
        listener.onWarning("the export was fenced, and continues at its position in Kafka");
        return false;
      }
    }

    @Override
    public boolean probeConnections() throws InterruptedException {
      boolean reachesBrokers =
          probe.probeBrokers(List.of(services.positionTopic().getTransactionalId(lastShare)));
      try {
        client.listSubscriptions(); // A sink answers this.
        return reachesBrokers;
      } catch (ClientException _) {
        return false;
      }
    }

    /** A run returns only when the shards of all processes are complete. */
    @Override
    public boolean isShardComplete(int shard) {
      return isComplete;
    }
  }
}
