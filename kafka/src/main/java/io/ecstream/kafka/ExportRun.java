package io.ecstream.kafka;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a subscription's results to a topic, exactly once for {@code read_committed} consumers.
 * Each transaction also writes its last result to the {@link PositionTopic}. The subscription is
 * committed afterwards, so after a kill it is at or before the position in Kafka.
 */
final class ExportRun {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final ClientConfig cluster;
  private final ExportOptions options;
  private final SubscriptionSelector selector;
  private final PositionTopic positionTopic;
  private final ConnectorListener listener;
  private final TransactionWriter writer;

  ExportRun(
      ClientConfig cluster,
      SubscriptionSelector selector,
      PositionTopic positionTopic,
      TransactionWriter writer) {
    this.cluster = cluster;
    this.options = selector.options();
    this.selector = selector;
    this.positionTopic = positionTopic;
    this.listener = selector.listener();
    this.writer = writer;
  }

  /** Fences earlier runs, and returns once the results below the end offset are in Kafka. */
  void exportResults(
      KafkaClients kafka, Admin admin, AdminClient client, Consumer<byte[], byte[]> consumer)
      throws InterruptedException {
    CompactionCheck compactionCheck = new CompactionCheck(admin, options.topic());
    compactionCheck.checkTopic();
    writer.fenceEarlierWriters();
    PositionTopic.Position position = positionTopic.readPosition(admin, consumer);
    byte[] lastResult = position.lastResult();
    String name = selector.selectSubscription(client.listSubscriptions(), lastResult != null);
    ListSubscriptionsResponse listing = client.listSubscriptions();
    Subscription subscription = findSubscription(listing, name);
    selector.checkFilter(subscription);
    if (options.reconciles()) {
      if (lastResult != null) {
        reportGap(subscription, ResultJson.decodeOffset(lastResult) + 1);
      }
      long endOffset = Math.min(options.endOffset(), listing.getNextOffset());
      new Reconciler(cluster, name, options.topic(), getCommittedOffset(subscription), endOffset)
          .reconcileTopic(kafka, admin, writer, listener);
      return;
    }
    long firstOffset =
        lastResult == null
            ? checkFirstStart(subscription, position)
            : checkPosition(subscription, listing.getNextOffset(), lastResult);
    try (Subscriber subscriber = Subscriber.open(cluster, name, firstOffset)) {
      copyResults(subscriber, compactionCheck);
    }
  }

  private static Subscription findSubscription(ListSubscriptionsResponse listing, String name) {
    return listing.getSubscriptionsList().stream()
        .filter(subscription -> subscription.getName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "subscription '%s' does not exist; see 'ecstream subscription list|create'"
                        .formatted(name)));
  }

  /** Returns the position without the offsets that the cluster skipped for a stream filter. */
  private static long getCommittedOffset(Subscription subscription) {
    return subscription.getPosition() - subscription.getSkippedCount();
  }

  /** Returns the first offset to export. Subscriptions of some streams may share a topic. */
  private long checkFirstStart(Subscription subscription, PositionTopic.Position position) {
    if (SubscriptionRequests.countEntries(subscription.getFilter()) == 0
        && position.otherEndOffset() > subscription.getPosition()) {
      throw new IllegalArgumentException(
          "topic '%s' has the results of another subscription through offset %d, and '%s' starts at offset %d; to write only the results that the topic lacks, run the export once with --reconcile"
              .formatted(
                  options.topic(),
                  position.otherEndOffset() - 1,
                  subscription.getName(),
                  subscription.getPosition()));
    }
    return subscription.getPosition();
  }

  /** Returns the first offset to export. */
  private long checkPosition(Subscription subscription, long resultCount, byte[] lastResult)
      throws InterruptedException {
    long lastOffset = ResultJson.decodeOffset(lastResult);
    long committedOffset = getCommittedOffset(subscription);
    String restoreRemedy =
        "After a restore, send the lost events again, and then run the export once with --reconcile. For a new cluster, do that before it has events";
    String problem = null;
    if (committedOffset > lastOffset + 1) {
      problem =
          "another consumer has advanced the subscription to offset %d. To continue without the results in between, run the export once with --reconcile"
              .formatted(subscription.getPosition());
    } else if (resultCount <= lastOffset) {
      problem = "the cluster has only %d results. %s".formatted(resultCount, restoreRemedy);
    } else if (committedOffset <= lastOffset
        && !Arrays.equals(readResult(subscription.getName(), lastOffset), lastResult)) {
      problem = "that result differs from the cluster's. " + restoreRemedy;
    }
    if (problem != null) {
      // This throws instead if a later run has fenced this one and advanced the subscription.
      writer.writePosition(lastResult);
      throw new IllegalArgumentException(
          "topic '%s' has the results of subscription '%s' through offset %d, but %s"
              .formatted(options.topic(), subscription.getName(), lastOffset, problem));
    }
    return lastOffset + 1;
  }

  private void reportGap(Subscription subscription, long nextOffset) {
    if (getCommittedOffset(subscription) > nextOffset) {
      listener.onSkip(
          "offsets %d to %d, which another consumer of subscription '%s' has read"
              .formatted(nextOffset, getCommittedOffset(subscription) - 1, subscription.getName()));
    }
  }

  /** Returns the subscription's first result from {@code offset} on, or null if none is there. */
  private byte @Nullable [] readResult(String subscription, long offset)
      throws InterruptedException {
    try (Subscriber subscriber = Subscriber.open(cluster, subscription, offset)) {
      while (subscriber.getNextOffset() <= offset) {
        List<ResultColumns> batches = subscriber.poll(POLL_TIMEOUT);
        if (!batches.isEmpty()) {
          return ResultJson.encodeResult(batches.getFirst().getResult(0));
        }
      }
      return null;
    }
  }

  // A lost commit of the subscription only delays the release of results until the next one.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyResults(Subscriber subscriber, CompactionCheck compactionCheck)
      throws InterruptedException {
    long nextOffset = subscriber.getNextOffset();
    subscriber.commitAsync(nextOffset);
    ResultRecords records =
        new ResultRecords(subscriber, options.topic(), options.endOffset(), _ -> false);
    while (!records.isExhausted()) {
      compactionCheck.checkTopicPeriodically();
      if (records.pollRecords(POLL_TIMEOUT)) {
        TransactionWriter.Transaction transaction = writer.writeTransaction(records, true);
        nextOffset = ResultJson.decodeOffset(transaction.lastRecord().value()) + 1;
        listener.onCommit(transaction.recordCount());
        subscriber.commitAsync(nextOffset);
      }
    }
    subscriber.commit(nextOffset);
  }
}
