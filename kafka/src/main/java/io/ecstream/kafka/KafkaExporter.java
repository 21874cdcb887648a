package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.OffsetReleasedException;
import io.ecstream.client.Subscriber;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.kafka.sharing.ShardScheduler;
import io.ecstream.kafka.sharing.ShardedTask;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One process of an export. Of the processes with the same topic and subscription, one has an
 * {@link ExportRun}, and the others stand by.
 */
public final class KafkaExporter implements AutoCloseable {
  private static final Duration PREPARATION_POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaClients kafka;
  private final ClientConfig cluster;
  private final ExportOptions options;
  private final SubscriptionSelector selector;
  private final PositionTopic positionTopic;
  private final ConnectorListener listener;
  private final Admin admin;
  private final AdminClient client;

  /** Reads the position, for one run at a time. */
  private final Consumer<byte[], byte[]> consumer;

  private final AtomicReference<@Nullable TransactionWriter> firstWriter = new AtomicReference<>();

  /** {@code adminConfig} is called only if the export must create its subscription. */
  public KafkaExporter(
      KafkaClients kafka,
      ClientConfig cluster,
      Supplier<ClientConfig> adminConfig,
      ExportOptions options,
      ConnectorListener listener) {
    this.kafka = kafka;
    this.cluster = cluster;
    this.options = options;
    this.selector = new SubscriptionSelector(options, adminConfig, listener);
    this.positionTopic = new PositionTopic(options.topic(), selector.getPositionName());
    this.listener = listener;
    this.admin = kafka.createAdmin();
    this.consumer = kafka.createSeekingConsumer();
    this.client = new AdminClient(cluster);
  }

  /** Returns once the results below the end offset are in Kafka. */
  public void exportResults() throws InterruptedException {
    prepareFirstRun();
    if (options.reconciles()) {
      runExport();
      return;
    }
    String name = "kafka-export-" + options.topic();
    long token =
        Hashing.farmHashFingerprint64()
            .hashString(options.topic() + ":" + selector.getPositionName(), UTF_8)
            .asLong();
    new ShardScheduler(new SingleShard(), listener).runShards(cluster, new GroupId(name, token));
  }

  /** Returns the progress of whichever process is active. Thread-safe. */
  public Progress fetchProgress() throws InterruptedException {
    KafkaClients.describeTopic(admin, options.topic()); // Fails without a broker.
    ListSubscriptionsResponse listing = client.listSubscriptions();
    return new Progress(
        selector.findSubscription(listing).map(Subscription::getPosition).orElse(0L),
        listing.getNextOffset());
  }

  @Override
  public void close() {
    try (client;
        var _ = firstWriter.getAndSet(null)) {
      KafkaClients.closeConsumer(consumer);
      admin.close(Duration.ZERO);
    }
  }

  /** Loads the classes and metadata that a takeover needs, and fails where that would. */
  private void prepareFirstRun() throws InterruptedException {
    TransactionWriter writer = createWriter();
    firstWriter.set(writer);
    new CompactionCheck(admin, options.topic()).checkTopic();
    positionTopic.prepareTopic(admin, listener);
    positionTopic.readLastRecords(consumer);
    writer.loadMetadata();
    Optional<Subscription> subscription = selector.findSubscription(client.listSubscriptions());
    if (subscription.isPresent()) {
      try (Subscriber subscriber = Subscriber.open(cluster, subscription.get().getName())) {
        new ResultRecords(subscriber, options.topic(), Long.MAX_VALUE, _ -> false)
            .pollRecords(PREPARATION_POLL_TIMEOUT);
      } catch (ClientException _) {
        // The active process has released the results, or the run reports the problem.
      }
    }
  }

  private TransactionWriter createWriter() throws InterruptedException {
    return new TransactionWriter(
        kafka,
        KafkaClients.describeTopic(admin, options.topic()),
        selector.getPositionName(),
        positionTopic);
  }

  private void runExport() throws InterruptedException {
    TransactionWriter prepared = firstWriter.getAndSet(null);
    try (TransactionWriter writer = prepared != null ? prepared : createWriter()) {
      new ExportRun(cluster, selector, positionTopic, writer)
          .exportResults(kafka, admin, client, consumer);
    }
  }

  private final class SingleShard implements ShardedTask {
    @Override
    public int getShardCount() {
      return 1;
    }

    @Override
    public boolean runShard(int shard) throws InterruptedException {
      try {
        runExport();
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
    public boolean isShardComplete(int shard) throws InterruptedException {
      return options.endOffset() != Long.MAX_VALUE
          && fetchProgress().position() >= options.endOffset();
    }
  }
}
