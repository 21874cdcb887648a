package io.ecstream.kafka.export;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.EventsSkippedException;
import io.ecstream.client.OffsetReleasedException;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriptionPart;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Header;

/**
 * Compares an export's position in Kafka with its subscription, so that the export neither skips
 * nor repeats a result.
 *
 * @param owner the owner of the position that the export writes
 * @param resultCount the cluster's next offset, fetched after the position was read
 */
record PositionCheck(
    ClientConfig cluster,
    String topic,
    ExportPosition position,
    Subscription subscription,
    PositionOwner owner,
    long resultCount) {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final String RESTORE_REMEDY =
      "After a restore, send the lost events again, and then run the export once with --reconcile";

  /** Fetches the subscription, which the first start on a cluster may create. */
  static PositionCheck create(ExportServices services, ExportPosition position)
      throws InterruptedException {
    checkOwner(services, position);
    PositionOwner owner = services.owner();
    ExportSubscription subscription = services.subscription();
    if (!(services.options().action() instanceof ExportOptions.Migrate)
        && (position.isEmpty() || position.belongsToOtherCluster(owner.clusterId()))) {
      subscription.createOwnSubscription(services.listener());
    }
    ListSubscriptionsResponse listing = subscription.client().listSubscriptions();
    return new PositionCheck(
        services.cluster(),
        services.options().topic(),
        position,
        subscription.getValidSubscription(listing),
        owner,
        listing.getNextOffset());
  }

  /** Throws unless {@code position} belongs to the export, or its action changes the owner. */
  static void checkOwner(ExportServices services, ExportPosition position) {
    ExportOptions options = services.options();
    if (options.reconciles()) {
      return;
    }
    PositionOwner expected = services.owner();
    for (PositionOwner owner : position.listOwners()) {
      if (!owner.clusterId().equals(expected.clusterId())) {
        throw new IllegalArgumentException(
            "the position of topic '%s' belongs to cluster %s, and --config has cluster %s; to continue with this cluster, run the export once with --reconcile"
                .formatted(options.topic(), owner.clusterId(), expected.clusterId()));
      }
      if (!owner.subscription().equals(expected.subscription())) {
        throw new IllegalArgumentException(
            "the position of topic '%s' belongs to subscription '%s'; pass --subscription %2$s, or to continue with '%s', create that and run the export once with --reconcile"
                .formatted(options.topic(), owner.subscription(), expected.subscription()));
      }
    }
    if (position.lacksOwner() && !(options.action() instanceof ExportOptions.Migrate)) {
      throw new IllegalArgumentException(
          "the position of topic '%s' does not name its cluster and subscription; run the export once with --migrate --subscription NAME, and then with --subscription NAME. NAME is the subscription that it has read. Without that option, this was '%s' if 'ecstream subscription list' shows or showed it, and else 'default'"
              .formatted(options.topic(), ExportOptions.formatOwnSubscription(options.topic())));
    }
  }

  boolean hasStreamFilter() {
    return SubscriptionRequests.countEntries(subscription.getFilter()) > 0;
  }

  /** Returns the headers of each exported result. */
  List<Header> createResultHeaders(PositionTopic positionTopic) {
    Header clusterHeader =
        PositionOwner.createHeader(PositionOwner.CLUSTER_HEADER, owner.clusterId());
    return hasStreamFilter()
        ? List.of(clusterHeader, positionTopic.createNameHeader())
        : List.of(clusterHeader);
  }

  /** Returns the subscription's position without the offsets that were skipped for a filter. */
  long getCommittedOffset() {
    return subscription.getPosition() - subscription.getSkippedCount();
  }

  /** Throws unless {@code writer} can continue. Sets an empty position to the subscription's. */
  void checkPosition(TransactionWriter writer) throws InterruptedException {
    checkClaims();
    if (position.isEmpty()) {
      checkFirstStart();
      initializePosition(writer);
    }
    checkReconciliation(topic, position);
    // The result that is furthest ahead shows a restore, whichever writer has its shard.
    PositionRecord highest = position.getHighestRecord();
    long lastOffset = highest.getNextOffset() - 1;
    Optional<Integer> advancedShard = findAdvancedShard(writer.getShare());
    String problem = null;
    if (advancedShard.isPresent()) {
      lastOffset = position.getNextOffset(advancedShard.get()) - 1;
      problem =
          "another consumer has advanced the subscription to offset %d. To continue without the results in between, run the export once with --reconcile"
              .formatted(getShard(advancedShard.get()).getPosition());
    } else if (resultCount <= lastOffset) {
      problem = "the cluster has only %d results. %s".formatted(resultCount, RESTORE_REMEDY);
    } else if (getCommittedOffset() <= lastOffset && differsFromCluster(highest)) {
      problem = "that result differs from the cluster's. " + RESTORE_REMEDY;
    }
    if (problem != null) {
      // This throws instead if a later run has fenced this one and advanced the subscription.
      writer.checkFencing();
      throw new IllegalArgumentException(
          "topic '%s' has the results of subscription '%s' through offset %d, but %s"
              .formatted(topic, subscription.getName(), lastOffset, problem));
    }
  }

  /** Throws if the last reconciliation of {@code topic} has not ended. */
  static void checkReconciliation(String topic, ExportPosition position) {
    if (position.isReconciling()) {
      throw new IllegalArgumentException(
          "the reconciliation of topic '%s' is incomplete; unless it is still running, run the export again with --reconcile"
              .formatted(topic));
    }
  }

  /**
   * Opens the results of {@code share} at their position, unless a restore has discarded it. The
   * cluster advances a shard without results, so its position in Kafka can be released.
   */
  Subscriber openSubscriber(ExportSubscription source, Assignment share)
      throws InterruptedException {
    SubscriptionPart part = source.openShards(subscription, share);
    long offset =
        share
            .listShards(ExportPosition.SHARD_COUNT)
            .mapToLong(
                shard -> Math.max(position.getNextOffset(shard), getShard(shard).getPosition()))
            .min()
            .orElseThrow();
    String token = position.getHighestRecord().history().token();
    // Without a token, checkPosition has compared the last result.
    return token.isEmpty()
        ? Subscriber.seekToOffset(cluster, part, offset)
        : Subscriber.open(cluster, part, offset, token);
  }

  /** Returns every result of the subscription, for a subscriber that does not commit. */
  SubscriptionPart selectForInspection() {
    return ExportSubscription.selectForInspection(subscription);
  }

  /** Replaces a subscriber's advice about its history token with that for an export. */
  RuntimeException translateFailure(ClientException failure) {
    return PositionHistory.isTokenRejection(failure)
        ? new IllegalArgumentException(
            "topic '%s' has results of subscription '%s', but the cluster's history differs from theirs. %s"
                .formatted(topic, subscription.getName(), RESTORE_REMEDY))
        : failure;
  }

  void reportGap(ConnectorListener listener) {
    if (position.isEmpty() || position.belongsToOtherCluster(owner.clusterId())) {
      return;
    }
    long nextOffset =
        findAdvancedShard(Assignment.ALL).map(position::getNextOffset).orElse(Long.MAX_VALUE);
    if (getCommittedOffset() > nextOffset) {
      listener.onSkip(
          "offsets %d to %d, which another consumer of subscription '%s' has read"
              .formatted(nextOffset, getCommittedOffset() - 1, subscription.getName()));
    }
  }

  /**
   * Returns the shard of {@code share} that another consumer has advanced from the lowest offset.
   */
  private Optional<Integer> findAdvancedShard(Assignment share) {
    return share
        .listShards(ExportPosition.SHARD_COUNT)
        .filter(shard -> getCommittedOffset(shard) > position.getNextOffset(shard))
        .boxed()
        .min(Comparator.comparingLong(position::getNextOffset));
  }

  /**
   * Starts each shard after its last commit. Those differ if several processes have read the
   * subscription, as before a move. Only records with a writer limit above 1 can express that.
   */
  private void initializePosition(TransactionWriter writer) {
    position.applyRecord(createInitialRecord(ExportPosition.ALL_SHARDS, 1, getCommittedOffset()));
    if (findAdvancedShard(Assignment.ALL).isPresent()) {
      List<PositionRecord> records =
          IntStream.range(0, ExportPosition.SHARD_COUNT)
              .mapToObj(
                  shard ->
                      createInitialRecord(
                          1 << shard, 2, Math.max(getCommittedOffset(), getCommittedOffset(shard))))
              .toList();
      writer.writePositions(records);
      records.forEach(position::applyRecord);
    }
  }

  private PositionRecord createInitialRecord(int shardMask, int writerLimit, long nextOffset) {
    byte[] lastResult = ResultJson.encodeOffset(nextOffset - 1);
    return new PositionRecord(shardMask, writerLimit, lastResult, owner, PositionHistory.UNKNOWN);
  }

  private long getCommittedOffset(int shard) {
    return getShard(shard).getPosition() - getShard(shard).getSkippedCount();
  }

  /** Without shards, each has the position of the subscription. */
  private Shard getShard(int shard) {
    return subscription.getShardsCount() > 0
        ? subscription.getShards(shard)
        : Shard.newBuilder()
            .setPosition(subscription.getPosition())
            .setSkippedCount(subscription.getSkippedCount())
            .build();
  }

  private void checkClaims() {
    for (StreamClaim claim : position.getLaterClaims()) {
      if (claim.replacesSubscription(owner, subscription.getFilter())) {
        throw new IllegalArgumentException(
            "a reconciliation has replaced subscription '%s' by '%s' as the source of topic '%s'; to continue with '%1$s', run its export once with --reconcile"
                .formatted(subscription.getName(), claim.owner().subscription(), topic));
      }
    }
  }

  /** Subscriptions of some streams may share a topic. */
  private void checkFirstStart() {
    if (!hasStreamFilter() && position.getOtherEndOffset() > subscription.getPosition()) {
      throw new IllegalArgumentException(
          "topic '%s' has the results of another subscription through offset %d, and '%s' starts at offset %d; to write only the results that the topic lacks, run the export once with --reconcile"
              .formatted(
                  topic,
                  position.getOtherEndOffset() - 1,
                  subscription.getName(),
                  subscription.getPosition()));
    }
  }

  /**
   * A record without a result either has a history token, which {@link #openSubscriber} verifies,
   * or follows a commit that the cluster must still have by nothing but lost events.
   */
  private boolean differsFromCluster(PositionRecord record) throws InterruptedException {
    long offset = record.getNextOffset() - 1;
    if (!ResultJson.isResult(record.lastResult())) {
      return record.history().token().isEmpty()
          && record.listShards().allMatch(shard -> getCommittedOffset(shard) <= offset)
          && !areEventsSkipped(record);
    }
    try (Subscriber subscriber = Subscriber.seekToOffset(cluster, selectForInspection(), offset)) {
      while (subscriber.getNextOffset() <= offset) {
        List<ResultColumns> batches = subscriber.poll(POLL_TIMEOUT);
        if (!batches.isEmpty()) {
          return !Arrays.equals(
              ResultJson.encodeResult(batches.getFirst().getResult(0)), record.lastResult());
        }
      }
      return true;
    } catch (EventsSkippedException _) {
      return true;
    } catch (OffsetReleasedException _) {
      // The writer of its shard has made the same check, and has committed that result meanwhile.
      return false;
    }
  }

  /**
   * Returns whether the cluster has given up all events from its position to {@code record}'s. If
   * that position is released meanwhile, the exception starts another run, which checks again.
   */
  private boolean areEventsSkipped(PositionRecord record) throws InterruptedException {
    long firstOffset =
        record.listShards().mapToLong(shard -> getShard(shard).getPosition()).min().orElseThrow();
    try (Subscriber subscriber =
        Subscriber.seekToOffset(cluster, selectForInspection(), firstOffset)) {
      long skippedEndOffset = firstOffset;
      while (skippedEndOffset < record.getNextOffset()
          && subscriber.getNextOffset() == skippedEndOffset) {
        try {
          subscriber.poll(POLL_TIMEOUT);
        } catch (EventsSkippedException e) {
          skippedEndOffset = e.getEndOffset();
        }
      }
      return skippedEndOffset >= record.getNextOffset();
    }
  }
}
