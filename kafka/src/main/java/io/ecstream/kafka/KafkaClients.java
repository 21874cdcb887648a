package io.ecstream.kafka;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Creates Kafka clients. The settings that exactly-once depends on override the user's. */
public final class KafkaClients {
  /** Kafka's default of both transaction.timeout.ms and max.block.ms. */
  private static final long DEFAULT_TIMEOUT_MILLIS = 60_000;

  /**
   * Kafka replaces an unresponsive broker after 9 s, but a client notices that only when its
   * request times out. Two requests with the default of 30 s would exhaust {@link
   * #DEFAULT_TIMEOUT_MILLIS}.
   */
  static final int REQUEST_TIMEOUT_MILLIS = 10_000;

  /**
   * An administrative client uses a partition's cached leader while its metadata lists that broker,
   * and a broker that accepts connections without answering causes no refresh. The default is 5
   * minutes.
   */
  private static final int METADATA_MAX_AGE_MILLIS = 5_000;

  /** Bounds the abort of an open transaction, which otherwise waits for a broker indefinitely. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PROBE_HEDGE_DELAY = Duration.ofSeconds(1);

  private static final int FETCH_BYTES = 2 << 20;

  /** A poll decompresses this many records, which should still be cached when they are decoded. */
  private static final int IMPORT_POLL_RECORD_COUNT = 2000;

  /** Kafka's default of buffer.memory. */
  private static final int MAX_COPY_BYTES = 32 << 20;

  private static final int MAX_BUFFER_BYTES = 128 << 20;

  /** Kafka's default of batch.size. */
  private static final int MIN_BATCH_BYTES = 16 << 10;

  /** Decompressed, such a batch of results still fits Kafka's default of max.message.bytes. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** One in each of 5 requests in flight, a full one and an open one. */
  private static final int BATCHES_PER_PARTITION = 7;

  /** A takeover retries while the broker aborts the open transaction. The default is 100. */
  private static final long FIRST_RETRY_BACKOFF_MILLIS = 10;

  private static final int SEEKING_FETCH_WAIT_MILLIS = 5;

  /** Lets the kernel size a socket's buffer, which Kafka otherwise fixes at 64 or 128 KiB. */
  private static final int AUTOMATIC_SOCKET_BUFFER = -1;

  private final Map<String, Object> properties;
  private final Multiset<String> failureCounts = ConcurrentHashMultiset.create();

  /** {@code properties} has {@code bootstrap.servers} and any other setting of Kafka's clients. */
  public KafkaClients(Map<String, ?> properties) {
    this.properties = Map.copyOf(properties);
  }

  public Map<String, Object> copyProperties() {
    return new HashMap<>(properties);
  }

  public Map<String, Object> createSettings() {
    Map<String, Object> settings = copyProperties();
    settings.putIfAbsent(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, REQUEST_TIMEOUT_MILLIS);
    return settings;
  }

  private Map<String, Object> createRefreshingSettings() {
    Map<String, Object> settings = createSettings();
    settings.putIfAbsent(CommonClientConfigs.METADATA_MAX_AGE_CONFIG, METADATA_MAX_AGE_MILLIS);
    return settings;
  }

  /** Returns a client that lists no end offset of a former leader. */
  public Admin createAdmin() {
    return new LeaderVerifyingAdmin(createRefreshingSettings(), this);
  }

  /** Throws for an invalid setting, such as a bootstrap address without a port. */
  public void checkSettings() {
    Admin.create(createSettings()).close(Duration.ZERO);
  }

  /** Returns the network layer of Kafka's clients, which is not a public API. */
  public NetworkClient createNetworkClient(Metrics metrics, LogContext logContext) {
    AdminClientConfig config = new AdminClientConfig(createSettings());
    return ClientUtils.createNetworkClient(
        config,
        listBootstrapAddresses(),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        metrics,
        "network-client",
        logContext,
        new ApiVersions(),
        Time.SYSTEM,
        1,
        config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }

  List<String> listBootstrapAddresses() {
    String name = CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG;
    return ((List<?>) ConfigDef.parseType(name, properties.get(name), ConfigDef.Type.LIST))
        .stream().map(String::valueOf).toList();
  }

  /** Returns a client that fences transactional ids as fast as a producer does. */
  public Admin createFencingAdmin() {
    Map<String, Object> settings = createRefreshingSettings();
    settings.putIfAbsent(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, FIRST_RETRY_BACKOFF_MILLIS);
    return Admin.create(settings);
  }

  /** Returns a consumer of committed records, which belongs to no group and never resets. */
  public Consumer<byte[], byte[]> createConsumer() {
    return createConsumer(createSettings(), new ByteArrayDeserializer());
  }

  /** Like {@link #createSeekingConsumer()}, but it also reads open and aborted transactions. */
  public Consumer<byte[], byte[]> createUncommittedConsumer() {
    return createSeekingConsumer(IsolationLevel.READ_UNCOMMITTED);
  }

  /** Like {@link #createConsumer()}, but a value is a view of the fetched bytes, not a copy. */
  public Consumer<byte[], ByteBuffer> createImportConsumer() {
    Map<String, Object> settings = createSettings();
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, getImportPollRecordCount());
    // A follower can have compacted a record that the GapInspector still finds at the leader.
    settings.remove(ConsumerConfig.CLIENT_RACK_CONFIG);
    return createConsumer(settings, new ByteBufferDeserializer());
  }

  public int getImportPollRecordCount() {
    return getIntSetting(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, IMPORT_POLL_RECORD_COUNT);
  }

  /** Returns a consumer that only reads the offsets of {@code groupId}, and never joins it. */
  public Consumer<byte[], byte[]> createOffsetConsumer(String groupId) {
    Map<String, Object> settings = createSettings();
    settings.put(ConsumerConfig.GROUP_ID_CONFIG, groupId);
    settings.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns a consumer that seeks often. Each seek waits for the end of a pending fetch. */
  public Consumer<byte[], byte[]> createSeekingConsumer() {
    return createSeekingConsumer(IsolationLevel.READ_COMMITTED);
  }

  private Consumer<byte[], byte[]> createSeekingConsumer(IsolationLevel isolation) {
    Map<String, Object> settings = createSettings();
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, SEEKING_FETCH_WAIT_MILLIS);
    return createConsumer(settings, new ByteArrayDeserializer(), isolation);
  }

  private static <V> Consumer<byte[], V> createConsumer(
      Map<String, Object> settings, Deserializer<V> valueDeserializer) {
    return createConsumer(settings, valueDeserializer, IsolationLevel.READ_COMMITTED);
  }

  private static <V> Consumer<byte[], V> createConsumer(
      Map<String, Object> settings, Deserializer<V> valueDeserializer, IsolationLevel isolation) {
    settings.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
    settings.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, FETCH_BYTES);
    settings.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, FETCH_BYTES);
    settings.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, AUTOMATIC_SOCKET_BUFFER);
    settings.remove(ConsumerConfig.GROUP_ID_CONFIG);
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), valueDeserializer);
  }

  /** The consumer has nothing to commit, and would otherwise wait for its pending fetch. */
  public static void closeConsumer(Consumer<?, ?> consumer) {
    // With the thread's interrupt status set, close logs errors and throws.
    boolean isInterrupted = Thread.interrupted();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Without the leaders, {@code seek} defers the validation of a leader epoch to a poll. */
  public static void loadLeaders(Consumer<?, ?> consumer, List<TopicPartition> partitions) {
    consumer.beginningOffsets(partitions);
  }

  /** Unlike a plain poll, this throws if the leader of an assigned partition stays unreachable. */
  public static ConsumerRecords<byte[], byte[]> pollOrFail(
      Consumer<byte[], byte[]> consumer, Duration timeout) {
    ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
    if (records.isEmpty()) {
      consumer.endOffsets(consumer.assignment());
    }
    return records;
  }

  /**
   * Returns the next offsets of a poll that have the leader epoch of a record. Kafka's consumer
   * also lists the partitions whose fetch was empty, without an epoch.
   */
  public static Map<TopicPartition, OffsetAndMetadata> findReadOffsets(
      ConsumerRecords<?, ?> polled) {
    return Maps.filterValues(polled.nextOffsets(), next -> next.leaderEpoch().isPresent());
  }

  /** Returns a producer without transactions. */
  public Producer<byte[], byte[]> createProducer() {
    Map<String, Object> settings = createRefreshingSettings();
    settings.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
    return createDurableProducer(settings);
  }

  /** Returns a transactional producer of records of up to {@link #getMaxCopyBytes}. */
  public Producer<byte[], byte[]> createCopyingProducer(String transactionalId) {
    Map<String, Object> settings = createSettings();
    settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, getMaxCopyBytes());
    settings.putIfAbsent(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, FIRST_RETRY_BACKOFF_MILLIS);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    return createDurableProducer(settings);
  }

  public int getMaxCopyBytes() {
    return getIntSetting(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_COPY_BYTES);
  }

  private int getIntSetting(String name, int defaultValue) {
    return (Integer)
        ConfigDef.parseType(name, properties.getOrDefault(name, defaultValue), ConfigDef.Type.INT);
  }

  /** Aborts an open transaction. */
  public static void closeTransactionalProducer(Producer<?, ?> producer) {
    // A rebalance interrupts this thread. The producer would then log an error, and skip the abort.
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("kafka-close").start(() -> producer.close(CLOSE_TIMEOUT)));
  }

  /** Returns a producer that writes to {@code partitionCount} partitions at a high rate. */
  public Producer<byte[], byte[]> createTransactionalProducer(
      String transactionalId, int partitionCount) {
    Map<String, Object> settings = createSettings();
    long bufferBytes =
        getLongSetting(
            ProducerConfig.BUFFER_MEMORY_CONFIG,
            Math.clamp(Runtime.getRuntime().maxMemory() / 8, MAX_COPY_BYTES, MAX_BUFFER_BYTES));
    settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, bufferBytes);
    settings.putIfAbsent(
        ProducerConfig.BATCH_SIZE_CONFIG, computeBatchBytes(bufferBytes, partitionCount));
    // A broker handles one request of a connection at a time, at 150 to 250 MB/s.
    settings.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    settings.putIfAbsent(ProducerConfig.SEND_BUFFER_CONFIG, AUTOMATIC_SOCKET_BUFFER);
    settings.putIfAbsent(ProducerConfig.RETRY_BACKOFF_MS_CONFIG, FIRST_RETRY_BACKOFF_MILLIS);
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    // A stream's results stay in order only if their key selects the partition.
    settings.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
    settings.remove(ProducerConfig.PARTITIONER_CLASS_CONFIG);
    return createDurableProducer(settings);
  }

  /**
   * Even a batch of one record occupies batch.size bytes of buffer.memory. Once that is exhausted,
   * each new batch blocks its sender until a broker has answered, and is then sent nearly empty.
   */
  static int computeBatchBytes(long bufferBytes, int partitionCount) {
    return Math.clamp(
        bufferBytes / partitionCount / BATCHES_PER_PARTITION, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  private Producer<byte[], byte[]> createDurableProducer(Map<String, Object> settings) {
    settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    settings.put(ProducerConfig.ACKS_CONFIG, "all");
    return settings.containsKey(ProducerConfig.TRANSACTIONAL_ID_CONFIG)
        ? new TransactionalProducer(settings, failureCounts)
        : new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /**
   * Returns the time after which the broker aborts a transaction or the producer's commit fails.
   */
  public Duration getTransactionTimeout() {
    return Duration.ofMillis(
        Math.min(
            getTimeoutMillis(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG),
            getTimeoutMillis(ProducerConfig.MAX_BLOCK_MS_CONFIG)));
  }

  /** A coordinator aborts a dead writer's transaction some seconds after its timeout. */
  public Duration getMarkerTimeout() {
    return Duration.ofMillis(getTimeoutMillis(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG))
        .plusSeconds(30);
  }

  private long getTimeoutMillis(String name) {
    return getLongSetting(name, DEFAULT_TIMEOUT_MILLIS);
  }

  private long getLongSetting(String name, long defaultValue) {
    return (Long)
        ConfigDef.parseType(name, properties.getOrDefault(name, defaultValue), ConfigDef.Type.LONG);
  }

  public static TopicDescription describeTopic(Admin admin, String topic)
      throws InterruptedException {
    try {
      return awaitResult(admin.describeTopics(List.of(topic)).allTopicNames())
          .values()
          .iterator()
          .next();
    } catch (UnknownTopicOrPartitionException e) {
      throw new UnknownTopicOrPartitionException(
          "Kafka topic '%s' does not exist; create it, or correct its name".formatted(topic), e);
    } catch (TimeoutException e) {
      throw createUnreachableException(e);
    }
  }

  /** Also returns false if the brokers report no permissions. */
  public static boolean hasReadPermission(Admin admin, String topic) throws InterruptedException {
    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    return awaitResult(admin.describeTopics(List.of(topic), options).allTopicNames())
        .values()
        .stream()
        .map(TopicDescription::authorizedOperations)
        .anyMatch(operations -> operations != null && operations.contains(AclOperation.READ));
  }

  /** Returns once a broker has answered, and throws after default.api.timeout.ms. */
  static void checkConnection(Admin admin) throws InterruptedException {
    try {
      HedgedCall.awaitFirstOutcome(
          () -> admin.describeCluster().nodes().toCompletionStage(), PROBE_HEDGE_DELAY);
    } catch (TimeoutException e) {
      throw createUnreachableException(e);
    }
  }

  public static TimeoutException createUnreachableException(TimeoutException cause) {
    return new TimeoutException(
        "no Kafka broker answered; check --bootstrap-server and --kafka-config", cause);
  }

  /** Returns the minimum over the partitions, since a reassignment adds replicas temporarily. */
  public static int countReplicas(TopicDescription topic) {
    return topic.partitions().stream().mapToInt(info -> info.replicas().size()).min().orElseThrow();
  }

  public static Future<String> requestCleanupPolicy(Admin admin, String topic) {
    return requestTopicSetting(admin, topic, TopicConfig.CLEANUP_POLICY_CONFIG);
  }

  /** Fails with InvalidConfigurationException if the brokers deny or omit the setting. */
  public static Future<String> requestTopicSetting(Admin admin, String topic, String name) {
    return admin
        .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)))
        .all()
        .thenApply(
            configs -> {
              ConfigEntry entry = configs.values().iterator().next().get(name);
              if (entry == null) {
                throw new InvalidConfigurationException(
                    "Kafka reports no %s of topic '%s'".formatted(name, topic));
              }
              return entry.value();
            });
  }

  public static String fetchCleanupPolicy(Admin admin, String topic) throws InterruptedException {
    return fetchTopicSetting(admin, topic, TopicConfig.CLEANUP_POLICY_CONFIG);
  }

  static String fetchTopicSetting(Admin admin, String topic, String name)
      throws InterruptedException {
    try {
      return awaitResult(requestTopicSetting(admin, topic, name));
    } catch (TopicAuthorizationException e) {
      throw new KafkaException(
          "cannot read %s of topic '%s'; grant DescribeConfigs on it".formatted(name, topic), e);
    }
  }

  /**
   * Returns an offset for each of the partitions 0 to {@code partitionCount - 1}. Under {@code
   * READ_COMMITTED} the latest is that of the first open transaction, which committed records can
   * follow.
   */
  public static List<Long> fetchOffsets(
      Admin admin,
      String topic,
      int partitionCount,
      OffsetSpec specification,
      IsolationLevel isolation)
      throws InterruptedException {
    Map<TopicPartition, OffsetSpec> request = new LinkedHashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      request.put(new TopicPartition(topic, partition), specification);
    }
    ListOffsetsResult response = admin.listOffsets(request, new ListOffsetsOptions(isolation));
    List<Long> offsets = new ArrayList<>();
    for (TopicPartition partition : request.keySet()) {
      offsets.add(awaitResult(response.partitionResult(partition)).offset());
    }
    return offsets;
  }

  /** Waits for {@code future} and rethrows its failure. */
  public static <T> T awaitResult(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException failure ? failure : new KafkaException(e);
    }
  }

  /** Omits the partitions that have no leader. */
  public static Map<Integer, Node> findLeaders(TopicDescription description) {
    return description.partitions().stream()
        .filter(info -> info.leader() != null && !info.leader().isEmpty())
        .collect(Collectors.toMap(TopicPartitionInfo::partition, TopicPartitionInfo::leader));
  }
}
