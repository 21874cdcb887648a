package io.ecstream.server.metadata.subscriptions;

import static io.ecstream.server.metadata.subscriptions.SubscriptionErrors.createLateCreationStatus;
import static io.ecstream.server.metadata.subscriptions.SubscriptionErrors.createNotFoundStatus;
import static io.ecstream.server.metadata.subscriptions.SubscriptionErrors.createRepeatedCreationStatus;
import static io.ecstream.server.metadata.subscriptions.SubscriptionErrors.createReplacedStatus;

import com.google.common.collect.TreeMultiset;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.command.PermanentTokens;
import io.ecstream.server.metadata.command.RecentTokens;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenShards;
import io.ecstream.server.wire.ResultSpan;
import io.ecstream.server.wire.SkipMarks;
import io.ecstream.server.wire.SkipResults;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Subscription positions, and the range and size of the results that they retain. */
public final class SubscriptionTable {
  private final Map<String, SubscriptionState> subscriptions = new TreeMap<>();

  /** The position of each subscription that has not expired. */
  private final TreeMultiset<Long> activePositions = TreeMultiset.create();

  private final ResultSpans spans;
  private final RecentTokens creationTokens;
  private final RecentTokens readerTokens;
  private final PermanentTokens permanentTokens;
  private long leasedOffset = Long.MAX_VALUE;

  public SubscriptionTable(MetadataSnapshot snapshot) {
    snapshot
        .getSubscriptionPositionsMap()
        .forEach(
            (name, position) ->
                restoreSubscription(
                    Subscription.newBuilder().setName(name).setPosition(position).build(),
                    snapshot));
    snapshot
        .getSubscriptionsWithOptionsList()
        .forEach(stored -> restoreSubscription(stored, snapshot));
    spans = new ResultSpans(snapshot);
    creationTokens = new RecentTokens(snapshot.getCreationTokens());
    readerTokens = new RecentTokens(snapshot.getReaderTokens());
    permanentTokens = new PermanentTokens(snapshot.getPermanentCreationTokens());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    for (SubscriptionState subscription : subscriptions.values()) {
      if (subscription.getFilter() == null
          && subscription.getShardCount() == 0
          && subscription.getMaxLag() == 0
          && subscription.getCreationToken() == 0) {
        snapshot.putSubscriptionPositions(subscription.getName(), subscription.getPosition());
      } else {
        snapshot.addSubscriptionsWithOptions(subscription.toBuilder());
      }
      SkipMarks marks = subscription.toSkipMarks();
      if (!marks.equals(SkipMarks.getDefaultInstance())) {
        snapshot.putSkipMarks(subscription.getName(), marks);
      }
    }
    creationTokens.toMessage().ifPresent(snapshot::setCreationTokens);
    readerTokens.toMessage().ifPresent(snapshot::setReaderTokens);
    permanentTokens.toMessage().ifPresent(snapshot::setPermanentCreationTokens);
    spans.writeSnapshot(snapshot);
  }

  /** Returns the first offset that a subscription or a backup needs. It never decreases. */
  public long getRetainedOffset() {
    return spans.getRetainedOffset();
  }

  public Optional<SubscriptionState> findSubscription(String name) {
    return Optional.ofNullable(subscriptions.get(name));
  }

  /** Returns OK, or the error for a subscription that does not exist or has expired. */
  public Status checkActive(String name) {
    SubscriptionState subscription = subscriptions.get(name);
    if (subscription == null) {
      return createNotFoundStatus(name);
    }
    return subscription.isExpired() ? subscription.createExpiredStatus() : Status.OK;
  }

  /** Like {@link #checkActive}, followed by {@link SubscriptionState#checkShards}. */
  public Status checkShards(String name, List<Integer> shardIndexes, long readerToken) {
    Status status = checkActive(name);
    return status.isOk() ? getSubscription(name).checkShards(shardIndexes, readerToken) : status;
  }

  /** {@code request} must have passed {@link #checkShards}. */
  public SubscriptionReader createReader(SubscribeRequest request) {
    SubscriptionState subscription = getSubscription(request.getSubscription());
    return new SubscriptionReader(
        subscription.getName(),
        subscription.getCreationToken(),
        List.copyOf(request.getShardIndexesList()),
        request.getReaderToken(),
        subscription.selectFilter(request.getShardIndexesList()));
  }

  /**
   * Moves {@code offset} past skipped results. {@code reader} has passed {@link #checkReadable}.
   */
  public long resolveOffset(SubscriptionReader reader, long offset) {
    return getSubscription(reader.name()).getProgress(reader.shardIndexes()).resolveOffset(offset);
  }

  /** Returns OK, or the error for {@code reader} at {@code offset}. */
  public Status checkReadable(SubscriptionReader reader, long offset) {
    if (isReplaced(reader.name(), reader.creationToken())) {
      return createReplacedStatus(reader.name());
    }
    Status status = checkShards(reader.name(), reader.shardIndexes(), reader.readerToken());
    if (!status.isOk()) {
      return status;
    }
    long retainedOffset = getRetainedOffset();
    return offset >= retainedOffset || resolveOffset(reader, offset) >= retainedOffset
        ? Status.OK
        : Status.OUT_OF_RANGE.withDescription(
            "offset %d is released: every subscription has consumed up to offset %d"
                .formatted(offset, retainedOffset));
  }

  /** Returns the subscriptions that have not expired, by name. */
  public Stream<SubscriptionState> streamActive() {
    return subscriptions.values().stream().filter(subscription -> !subscription.isExpired());
  }

  /** Returns the positions of the subscriptions that have not expired, by name and shard index. */
  public Stream<SubscriptionPosition> streamActivePositions() {
    return streamActive().flatMap(subscription -> subscription.getPositions().stream());
  }

  public List<Subscription> listSubscriptions() {
    return subscriptions.values().stream()
        .map(subscription -> describeSubscription(subscription).build())
        .toList();
  }

  public long getCreationCount() {
    return creationTokens.getRecordedCount();
  }

  /** Returns the micro-batches, scored or not, whose results count against the backlog bound. */
  public long getBatchCount() {
    return spans.getBatchCount();
  }

  public long getChargedBytes() {
    return spans.getChargedBytes();
  }

  /** Returns the first offset that some subscription has not consumed. */
  public long findConsumedOffset() {
    return activePositions.isEmpty()
        ? getEndOffset()
        : Math.min(getEndOffset(), activePositions.elementSet().first());
  }

  /** Returns the charge of the consumed results that are retained from {@code startOffset} on. */
  long sumConsumedBytes(long startOffset) {
    return spans.sumSpans(ResultSpan::getChargedBytes, startOffset, findConsumedOffset());
  }

  /** Like {@link #sumConsumedBytes}, in micro-batches. */
  public long countConsumedBatches(long startOffset) {
    return spans.sumSpans(ResultSpan::getBatchCount, startOffset, findConsumedOffset());
  }

  /** Retains the results from {@code offset} on for {@link BackupLeases}, even if consumed. */
  void setLeasedOffset(long offset) {
    leasedOffset = offset;
    releaseConsumedResults();
  }

  /** Consumed results stop counting against the backlog bound in units of {@code minSpanBytes}. */
  public void addResults(int eventCount, long resultBytes, long minSpanBytes) {
    spans.addResults(eventCount, resultBytes, minSpanBytes);
    if (activePositions.isEmpty()) {
      releaseConsumedResults();
    }
  }

  public Outcome createSubscription(
      CreateSubscriptionRequest request,
      boolean lacksClientMinCount,
      MetadataLimits limits,
      long checkpointOffset) {
    Subscription.Builder fields =
        Subscription.newBuilder()
            .setName(request.getName())
            .setPosition(request.getStartAtEnd() ? getEndOffset() : getRetainedOffset());
    if (limits.getMaxFilterBytes() > 0) {
      fields.setMaxLag(request.getMaxLag()).setCreationToken(request.getCreationToken());
      if (request.hasFilter()) {
        fields.setFilter(request.getFilter());
      }
    }
    boolean isLate =
        request.hasMinCreationCount()
            && request.getMinCreationCount() < creationTokens.getEvictedCount();
    long token = request.getCreationToken();
    boolean hasPermanentToken = permanentTokens.containsToken(token);
    boolean isRepeated =
        creationTokens.recordAttempt(token, limits.getMaxRecentTokens()) || hasPermanentToken;
    boolean exceedsTokenLimit =
        lacksClientMinCount && !hasPermanentToken && !permanentTokens.tryRecordToken(token, limits);
    SubscriptionState requested =
        new SubscriptionState(fields.build(), SkipMarks.getDefaultInstance())
            .divideIntoShards(request.getShardCount(), /* recordsOffset= */ false);
    SubscriptionState existing = subscriptions.get(request.getName());
    if (existing != null) {
      return compareOptions(existing, requested);
    }
    Optional<String> excess = findExceededLimit(requested, limits);
    if (excess.isPresent()) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': %s".formatted(request.getName(), excess.get()));
    }
    if (requested.exceedsMaxLag(checkpointOffset)) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': the retained results already exceed max_lag %d; raise it, or start at the end with --at-end"
              .formatted(request.getName(), request.getMaxLag()));
    }
    if (isRepeated || isLate) {
      return new Outcome.Failed(
          isRepeated
              ? createRepeatedCreationStatus(request.getName())
              : createLateCreationStatus(request.getName()));
    }
    if (exceedsTokenLimit) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': the cluster records its limit of %d creation tokens without min_creation_count; set min_creation_count, or upgrade the client"
              .formatted(request.getName(), limits.getMaxPermanentTokens()));
    }
    addSubscription(requested);
    return new Outcome.Answered(describeSubscription(requested).build());
  }

  public Outcome deleteSubscription(DeleteSubscriptionRequest request) {
    String name = request.getName();
    SubscriptionState subscription = subscriptions.get(name);
    if (subscription == null) {
      return new Outcome.Failed(createNotFoundStatus(name));
    }
    if (request.hasExpectedCreationToken()
        && request.getExpectedCreationToken() != subscription.getCreationToken()) {
      return new Outcome.Failed(createReplacedStatus(name));
    }
    subscriptions.remove(name);
    removePosition(subscription);
    releaseConsumedResults();
    return new Outcome.Answered(describeSubscription(subscription).build());
  }

  public Outcome commitPosition(CommitPositionRequest request, MetadataLimits limits) {
    SubscriptionState subscription = subscriptions.get(request.getSubscription());
    if (subscription != null
        && LimitSets.rejectsStaleCommands(limits)
        && request.hasExpectedCreationToken()
        && request.getExpectedCreationToken() != subscription.getCreationToken()) {
      return new Outcome.Failed(createReplacedStatus(request.getSubscription()));
    }
    List<Integer> shardIndexes = request.getShardIndexesList();
    Status status = checkShards(request.getSubscription(), shardIndexes, request.getReaderToken());
    if (subscription == null || !status.isOk()) {
      return new Outcome.Failed(status);
    }
    if (!shardIndexes.isEmpty() && request.getReaderToken() == 0) {
      return new Outcome.Failed(
          Status.INVALID_ARGUMENT.withDescription(
              "a commit of a shard needs the reader_token of an OpenShards call"));
    }
    if (Long.compareUnsigned(request.getNextOffset(), getEndOffset()) > 0) {
      return new Outcome.Failed(
          Status.OUT_OF_RANGE.withDescription(
              "next_offset %d is past the %d committed events"
                  .formatted(request.getNextOffset(), getEndOffset())));
    }
    updatePosition(
        subscription,
        () ->
            subscription
                .selectPositions(shardIndexes)
                .forEach(
                    position -> {
                      if (request.getIsSkip()) {
                        position.commitSkip(request.getNextOffset());
                      } else {
                        position.commitPosition(request.getNextOffset());
                      }
                    }));
    Subscription.Builder response = subscription.describeProgress(shardIndexes);
    return new Outcome.Answered(response.setLag(getEndOffset() - response.getPosition()).build());
  }

  public Outcome openShards(OpenShards command, MetadataLimits limits, int clusterVersion) {
    OpenShardsRequest request = command.getRequest();
    String name = request.getSubscription();
    Status status =
        isReplaced(name, request.getExpectedCreationToken())
            ? createReplacedStatus(name)
            : checkShards(name, request.getShardIndexesList(), 0);
    if (!status.isOk()) {
      return new Outcome.Failed(status);
    }
    SubscriptionState subscription = getSubscription(name);
    List<Integer> shardIndexes = request.getShardIndexesList();
    long token = request.getReaderToken();
    Status otherReader = subscription.checkShards(shardIndexes, token);
    if (!otherReader.isOk()) {
      if (!subscription
          .listReaderTokens(shardIndexes)
          .equals(command.getReplacedReaderTokensList())) {
        return new Outcome.Failed(Status.ABORTED.withDescription(otherReader.getDescription()));
      }
      // A further attempt of a reader that has been fenced must not fence its successor.
      if (readerTokens.recordAttempt(token, limits.getMaxRecentTokens())) {
        return new Outcome.Failed(otherReader);
      }
      for (SubscriptionPosition shard : subscription.selectPositions(shardIndexes)) {
        if (clusterVersion >= ClusterVersion.V7) {
          shard.recordFencing(token);
        }
        shard.setReaderToken(token);
      }
    }
    return new Outcome.Answered(describeSubscription(subscription).build());
  }

  public Outcome divideSubscription(
      DivideSubscriptionRequest request, MetadataLimits limits, int clusterVersion) {
    String name = request.getSubscription();
    Status status =
        isReplaced(name, request.getExpectedCreationToken())
            ? createReplacedStatus(name)
            : checkActive(name);
    if (!status.isOk()) {
      return new Outcome.Failed(status);
    }
    if (getSubscription(name).getShardCount() == 0) {
      SubscriptionState divided =
          getSubscription(name)
              .divideIntoShards(request.getShardCount(), clusterVersion >= ClusterVersion.V7);
      Optional<String> excess = findExceededLimit(divided, limits);
      if (excess.isPresent()) {
        return LimitSets.createRefusal(
            "cannot divide subscription '%s': %s".formatted(name, excess.get()));
      }
      subscriptions.put(name, divided);
    }
    return compareShardCount(getSubscription(name), request.getShardCount());
  }

  public Outcome skipResults(SkipResults command, SinkPairTable sinkPairs) {
    SubscriptionState subscription = subscriptions.get(command.getSubscription());
    if (subscription != null) {
      updatePosition(subscription, () -> subscription.skipResults(command, sinkPairs));
    }
    return Outcome.APPLIED;
  }

  /** Returns whether a subscription is more than its max_lag below {@code checkpointOffset}. */
  public boolean hasLaggingSubscription(long checkpointOffset) {
    return streamActive().anyMatch(subscription -> subscription.exceedsMaxLag(checkpointOffset));
  }

  /**
   * The lag ends at {@code checkpointOffset}, so that events without a result yet do not count. It
   * starts no earlier than {@code restoredOffset}, since a backup's positions precede its scoring.
   */
  public void expireLaggingSubscriptions(long checkpointOffset, long restoredOffset) {
    streamActive()
        .filter(
            subscription ->
                subscription.exceedsMaxLag(checkpointOffset)
                    && checkpointOffset - restoredOffset > subscription.getMaxLag())
        .forEach(subscription -> updatePosition(subscription, subscription::markExpired));
  }

  /** Recomputes retainedOffset only if {@code subscription} had the lowest position. */
  private void updatePosition(SubscriptionState subscription, Runnable update) {
    boolean wasLowest = subscription.getPosition() == getRetainedOffset();
    removePosition(subscription);
    update.run();
    addPosition(subscription);
    if (wasLowest) {
      releaseConsumedResults();
    }
  }

  private Outcome compareOptions(SubscriptionState existing, SubscriptionState requested) {
    if (existing.isExpired()) {
      return new Outcome.Failed(existing.createExpiredStatus());
    }
    if (existing.getFilterHash() != requested.getFilterHash()
        || (requested.getMaxLag() != 0 && requested.getMaxLag() != existing.getMaxLag())) {
      return new Outcome.Failed(
          Status.ALREADY_EXISTS.withDescription(
              "subscription '%s' exists with another stream filter, unlabelled_only or max_lag; delete it, or choose another name"
                  .formatted(existing.getName())));
    }
    return compareShardCount(existing, requested.getShardCount());
  }

  /** A {@code requestedCount} of 0 accepts any number, since a subscription can be divided. */
  private Outcome compareShardCount(SubscriptionState existing, int requestedCount) {
    if (requestedCount != 0 && requestedCount != existing.getShardCount()) {
      return new Outcome.Failed(
          Status.ALREADY_EXISTS.withDescription(
              "subscription '%s' exists with %d shards, not %d; %s"
                  .formatted(
                      existing.getName(),
                      existing.getShardCount(),
                      requestedCount,
                      existing.getShardCount() == 0
                          ? "run `ecstream subscription divide`"
                          : "delete it, or choose another name")));
    }
    return new Outcome.Answered(describeSubscription(existing).build());
  }

  /** Describes the limit that {@code added} would exceed in place of any entry of its name. */
  private Optional<String> findExceededLimit(SubscriptionState added, MetadataLimits limits) {
    long positionCount = added.getPositions().size();
    long filterBytes = added.getFilterBytes();
    for (SubscriptionState other : subscriptions.values()) {
      if (!other.getName().equals(added.getName())) {
        positionCount += other.getPositions().size();
        filterBytes += other.getFilterBytes();
      }
    }
    if (positionCount > limits.getMaxSubscriptions()) {
      return Optional.of(
          "the cluster has its limit of %d, toward which each shard counts; delete unused ones with `ecstream subscription delete`"
              .formatted(limits.getMaxSubscriptions()));
    }
    if (added.getFilter() != null && filterBytes > limits.getMaxFilterBytes()) {
      return Optional.of(
          "the filters of all subscriptions and shards would exceed %d bytes; use prefixes, or delete unused subscriptions"
              .formatted(limits.getMaxFilterBytes()));
    }
    return Optional.empty();
  }

  private SubscriptionState getSubscription(String name) {
    return Objects.requireNonNull(subscriptions.get(name));
  }

  private boolean isReplaced(String name, long creationToken) {
    SubscriptionState subscription = subscriptions.get(name);
    return subscription != null && subscription.getCreationToken() != creationToken;
  }

  private void restoreSubscription(Subscription stored, MetadataSnapshot snapshot) {
    SkipMarks marks =
        snapshot.getSkipMarksOrDefault(stored.getName(), SkipMarks.getDefaultInstance());
    addSubscription(new SubscriptionState(stored, marks));
  }

  private void addSubscription(SubscriptionState subscription) {
    subscriptions.put(subscription.getName(), subscription);
    addPosition(subscription);
  }

  private void addPosition(SubscriptionState subscription) {
    if (!subscription.isExpired()) {
      activePositions.add(subscription.getPosition());
    }
  }

  private void removePosition(SubscriptionState subscription) {
    if (!subscription.isExpired()) {
      activePositions.remove(subscription.getPosition());
    }
  }

  private void releaseConsumedResults() {
    spans.releaseResultsBelow(Math.min(leasedOffset, findConsumedOffset()));
  }

  private long getEndOffset() {
    return spans.getEndOffset();
  }

  private Subscription.Builder describeSubscription(SubscriptionState subscription) {
    Subscription.Builder builder = subscription.toBuilder();
    if (!subscription.isExpired()) {
      builder.setLag(getEndOffset() - builder.getPosition());
      builder
          .getShardsBuilderList()
          .forEach(shard -> shard.setLag(getEndOffset() - shard.getPosition()));
    }
    return builder;
  }
}
