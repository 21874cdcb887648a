package io.ecstream.kafka.export;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.OffsetReleasedException;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriberFencedException;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.kafka.BrokerProbe;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.Progress;
import io.ecstream.kafka.TransactionalProducer;
import io.ecstream.kafka.loss.UncleanElectionCheck;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.kafka.sharing.ShardScheduler;
import io.ecstream.kafka.sharing.ShardedTask;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;

/**
 * One process of an export. The processes with the same topic and subscription share the shards of
 * its {@link ExportPosition}, and each has one {@link ExportRun} for its share.
 */
public final class KafkaExporter implements AutoCloseable {
  private static final Duration PREPARATION_POLL_TIMEOUT = Duration.ofMillis(100);

  private interface Task<T> {
    void runTask(T argument) throws InterruptedException;
  }

  private final KafkaClients kafka;
  private final ClientConfig cluster;
  private final ExportOptions options;
  private final ExportSubscription subscription;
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
    this.listener = listener;
    this.admin = kafka.createFencingAdmin();
    this.client = new AdminClient(cluster);
    this.subscription = new ExportSubscription(options, client, adminConfig);
  }

  /** Returns once the action of the options is complete. */
  public void runAction() throws InterruptedException {
    TopicDescription topic = KafkaClients.describeTopic(admin, options.topic());
    new CompactionCheck(admin, options.topic()).checkTopic();
    if (!options.allowsUncleanElection()) {
      UncleanElectionCheck.checkWrittenTopics(admin, List.of(options.topic()));
    }
    try (DestinationBinding binding = new DestinationBinding(cluster, topic)) {
      switch (options.action()) {
        case ExportOptions.Move _ ->
            binding.moveSubscription(subscription.getValidSubscription(client.listSubscriptions()));
        case ExportOptions.Export export ->
            runWithServices(binding, services -> shareExport(services, export.endOffset()));
        case ExportOptions.Migrate _ ->
            runWithServices(
                binding, services -> runAsSoleWriter(services, ExportRun::migratePosition));
        case ExportOptions.Reconcile action ->
            runWithServices(binding, services -> reconcileTopic(services, action));
      }
    }
  }

  /** Returns the progress of all processes of the export. Thread-safe. */
  public Progress fetchProgress() throws InterruptedException {
    KafkaClients.describeTopic(admin, options.topic()); // Fails without a broker.
    ListSubscriptionsResponse listing = client.listSubscriptions();
    return new Progress(
        subscription.findSubscription(listing).map(Subscription::getPosition).orElse(0L),
        listing.getNextOffset());
  }

  @Override
  public void close() {
    try (client) {
      admin.close(Duration.ZERO);
    }
  }

  /** Checks the destination and the position's owner before {@code task} fences any writer. */
  private void runWithServices(DestinationBinding binding, Task<ExportServices> task)
      throws InterruptedException {
    ListSubscriptionsResponse listing = client.listSubscriptions();
    if (subscription.findSubscription(listing).isPresent()) {
      Subscription current = subscription.getValidSubscription(listing);
      if (!(options.reconciles() && binding.isReplaced(current))) {
        binding.checkBinding(current);
      }
    }
    PositionOwner owner =
        new PositionOwner(Objects.requireNonNull(cluster.clusterId()), options.subscription());
    PositionTopic positionTopic = PositionTopic.openTopic(kafka, admin, options, owner, listener);
    try (PositionReader reader = new PositionReader(kafka, admin, positionTopic)) {
      ExportServices services =
          new ExportServices(
              kafka,
              admin,
              cluster,
              options,
              listener,
              owner,
              subscription,
              binding,
              positionTopic,
              reader);
      ExportPosition position = reader.readStablePosition();
      PositionCheck.checkOwner(services, position);
      if (!options.reconciles()) {
        PositionCheck.checkReconciliation(options.topic(), position);
      }
      task.runTask(services);
    }
  }

  private static void reconcileTopic(ExportServices services, ExportOptions.Reconcile action)
      throws InterruptedException {
    SubscriptionReplacement replacement = new SubscriptionReplacement(services);
    replacement.replaceOtherSubscriptions();
    try {
      runAsSoleWriter(services, run -> run.reconcileTopic(action, replacement::confirmReplacement));
    } catch (IllegalArgumentException refusal) {
      replacement.revertUnconfirmedReplacement();
      throw refusal;
    }
  }

  private static void runAsSoleWriter(ExportServices services, Task<ExportRun> task)
      throws InterruptedException {
    try (ExportRun run = new ExportRun(services, Assignment.ALL)) {
      task.runTask(run);
    }
  }

  /** The group includes the topic id, since fencing does not reach another Kafka cluster. */
  private void shareExport(ExportServices services, long endOffset) throws InterruptedException {
    prepareFirstRun(services);
    GroupId group =
        GroupId.deriveId(
            "kafka-export-" + options.topic(),
            String.join(
                ":",
                options.topic(),
                services.positionTopic().getName(),
                services.binding().getDestination().topicId().toString()));
    new ShardScheduler(new Shards(services, endOffset), listener).runShards(cluster, group);
  }

  /** Loads a run's classes before the other processes stop writing this one's shards. */
  private void prepareFirstRun(ExportServices services) throws InterruptedException {
    try (ExportRun run = new ExportRun(services, Assignment.ALL)) {
      run.loadMetadata();
    }
    Subscription current = subscription.findSubscription(client.listSubscriptions()).orElse(null);
    if (current != null) {
      try (Subscriber subscriber =
          Subscriber.seekToOffset(
              cluster, ExportSubscription.selectForInspection(current), current.getPosition())) {
        new ResultRecords(
                subscriber,
                options.topic(),
                List.of(),
                Long.MAX_VALUE,
                ResultRecords.Filter.ALL,
                _ -> false,
                _ -> {})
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
    private final long endOffset;
    private final BrokerProbe probe;
    private volatile Assignment lastShare = Assignment.ALL;
    private volatile boolean isComplete;

    Shards(ExportServices services, long endOffset) {
      this.endOffset = endOffset;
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
      boolean wasDivided = subscription.hasShards();
      try (ExportRun run = new ExportRun(services, share)) {
        runLock.lockInterruptibly();
        try {
          run.exportResults(endOffset);
        } finally {
          runLock.unlock();
        }
        isComplete = true;
        return true;
      } catch (KafkaException | IllegalStateException | ClientException e) {
        if (!isFencing(e, wasDivided)) {
          throw e;
        }
        listener.onWarning("the export was fenced, and continues at its position in Kafka");
        return false;
      }
    }

    /** A later run also divides the subscription, and releases results. */
    private boolean isFencing(RuntimeException failure, boolean wasDivided)
        throws InterruptedException {
      return switch (failure) {
        // If something else has released the results, the next run reports that.
        case OffsetReleasedException _, SubscriberFencedException _ -> true;
        case UnknownOutcomeException _ -> false;
        case ClientException _ -> !wasDivided && subscription.hasShards();
        default -> TransactionalProducer.isFencing(failure);
      };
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
