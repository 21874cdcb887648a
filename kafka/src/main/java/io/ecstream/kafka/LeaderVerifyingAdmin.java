package io.ecstream.kafka;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BinaryOperator;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Lists only the end offsets of current leaders. A former leader that cannot reach Kafka's
 * controller lists its outdated end without an error. Its successor is a replica that knows its
 * own, higher leader epoch before it accepts a write. So an end offset is valid if every live
 * replica answers afterwards, and no broker has a higher epoch.
 */
final class LeaderVerifyingAdmin extends ForwardingAdmin {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** The metadata of a partition at one broker. */
  private record PartitionView(int leaderEpoch, List<String> silentReplicaAddresses) {
    boolean hasEveryLiveReplicaAnswered() {
      return silentReplicaAddresses.isEmpty();
    }
  }

  private final Duration verificationTimeout;
  private final BrokerPoller poller;
  private final Set<String> topics = ConcurrentHashMap.newKeySet();
  private final SharedCall<Map<TopicPartition, PartitionView>> newestViews;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  LeaderVerifyingAdmin(Map<String, Object> settings, KafkaClients kafka) {
    super(settings);
    this.verificationTimeout =
        Duration.ofMillis(
            new AdminClientConfig(settings)
                .getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
    this.poller = new BrokerPoller(kafka);
    this.newestViews =
        new SharedCall<>(
            () ->
                findNewestViews(
                    poller.fetchMetadata(
                        kafka.listBootstrapAddresses(), List.of(), List.copyOf(topics))));
  }

  /** A request with an end offset succeeds or fails for all of its partitions. */
  @Override
  public ListOffsetsResult listOffsets(
      Map<TopicPartition, OffsetSpec> request, ListOffsetsOptions options) {
    if (request.values().stream().noneMatch(OffsetSpec.LatestSpec.class::isInstance)) {
      return super.listOffsets(request, options);
    }
    var outcome = new KafkaFutureImpl<Map<TopicPartition, ListOffsetsResultInfo>>();
    executor.execute(
        () -> {
          try {
            outcome.complete(fetchVerifiedOffsets(request, options));
          } catch (InterruptedException | RuntimeException e) {
            outcome.completeExceptionally(e);
          }
        });
    return new ListOffsetsResult(
        Maps.<TopicPartition, KafkaFuture<ListOffsetsResultInfo>>toMap(
            request.keySet(), partition -> outcome.thenApply(offsets -> offsets.get(partition))));
  }

  @Override
  public void close(Duration timeout) {
    executor.shutdownNow();
    try (poller) {
      super.close(timeout);
    }
  }

  private Map<TopicPartition, ListOffsetsResultInfo> fetchVerifiedOffsets(
      Map<TopicPartition, OffsetSpec> request, ListOffsetsOptions options)
      throws InterruptedException {
    request.keySet().forEach(partition -> topics.add(partition.topic()));
    Duration timeout =
        options.timeoutMs() == null ? verificationTimeout : Duration.ofMillis(options.timeoutMs());
    long startNanos = System.nanoTime();
    while (true) {
      // A pause of this process must not end the last attempt.
      boolean isLastAttempt = System.nanoTime() - startNanos > timeout.toNanos();
      var offsets = KafkaClients.awaitResult(super.listOffsets(request, options).all());
      Map<TopicPartition, PartitionView> views = newestViews.fetchValue();
      Optional<TopicPartition> unverified =
          offsets.entrySet().stream()
              .filter(
                  end -> !isVerified(end.getValue(), Optional.ofNullable(views.get(end.getKey()))))
              .map(Map.Entry::getKey)
              .findAny();
      if (unverified.isEmpty()) {
        return offsets;
      }
      if (isLastAttempt) {
        throw new UnverifiedOffsetException(
            "cannot verify the end offset of %s: %s"
                .formatted(unverified.get(), describeCause(views.get(unverified.get()))));
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static String describeCause(@Nullable PartitionView newestView) {
    return newestView == null || newestView.hasEveryLiveReplicaAnswered()
        ? "Kafka may have replaced the leader that lists it; check that this host and Kafka's controller reach every broker"
        : "Kafka lists its replica on broker %s as live, but that broker does not answer; check that this host can reach every Kafka broker"
            .formatted(String.join(" and ", newestView.silentReplicaAddresses));
  }

  private static boolean isVerified(ListOffsetsResultInfo end, Optional<PartitionView> newestView) {
    return newestView
        .filter(PartitionView::hasEveryLiveReplicaAnswered)
        .filter(view -> view.leaderEpoch <= end.leaderEpoch().orElse(-1))
        .isPresent();
  }

  private static Map<TopicPartition, PartitionView> findNewestViews(
      Map<String, MetadataResponse> responses) {
    Map<TopicPartition, PartitionView> views = new HashMap<>();
    BinaryOperator<PartitionView> selectNewer =
        BinaryOperator.maxBy(
            Comparator.comparingInt(PartitionView::leaderEpoch)
                .thenComparing(PartitionView::hasEveryLiveReplicaAnswered));
    for (MetadataResponse response : responses.values()) {
      List<Node> silentBrokers =
          response.brokers().stream()
              .filter(broker -> !responses.containsKey(BrokerPoller.formatAddress(broker)))
              .toList();
      for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
        for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
          views.merge(
              partition.topicPartition,
              new PartitionView(
                  partition.leaderEpoch.orElse(-1),
                  silentBrokers.stream()
                      .filter(broker -> partition.replicaIds.contains(broker.id()))
                      .map(BrokerPoller::formatAddress)
                      .toList()),
              selectNewer);
        }
      }
    }
    return views;
  }
}
