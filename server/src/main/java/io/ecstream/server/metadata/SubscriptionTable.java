package io.ecstream.server.metadata;

import static io.ecstream.server.metadata.SubscriptionErrors.createLateCreationStatus;
import static io.ecstream.server.metadata.SubscriptionErrors.createNotFoundStatus;
import static io.ecstream.server.metadata.SubscriptionErrors.createRepeatedCreationStatus;
import static io.ecstream.server.metadata.SubscriptionErrors.createReplacedStatus;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ResultSpan;
import io.ecstream.server.wire.SkipMarks;
import io.ecstream.server.wire.SkipResults;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Subscription positions, and the range and size of the results that they retain. */
public final class SubscriptionTable {
  private final Map<String, SubscriptionState> subscriptions = new TreeMap<>();
  private final Deque<ResultSpan> spans;
  private final RecentTokens creationTokens;
  private final PermanentTokens permanentTokens;
  private long retainedOffset;
  private long leasedOffset = Long.MAX_VALUE;
  private long chargedBytes;
  private long batchCount;

  SubscriptionTable(MetadataSnapshot snapshot) {
    snapshot
        .getSubscriptionPositionsMap()
        .forEach(
            (name, position) ->
                restoreSubscription(
                    Subscription.newBuilder().setName(name).setPosition(position).build()));
    snapshot.getSubscriptionsWithOptionsList().forEach(this::restoreSubscription);
    subscriptions.forEach(
        (name, subscription) ->
            subscription
                .getSkipMarks()
                .putAll(
                    snapshot
                        .getSkipMarksOrDefault(name, SkipMarks.getDefaultInstance())
                        .getEndOffsetsMap()));
    spans = new ArrayDeque<>();
    creationTokens = new RecentTokens(snapshot.getCreationTokens());
    permanentTokens = new PermanentTokens(snapshot.getPermanentCreationTokens());
    retainedOffset = snapshot.getRetainedOffset();
    snapshot.getResultSpansList().forEach(this::restoreSpan);
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    for (SubscriptionState subscription : subscriptions.values()) {
      if (subscription.getFilter() == null
          && subscription.getMaxLag() == 0
          && subscription.getCreationToken() == 0) {
        snapshot.putSubscriptionPositions(subscription.getName(), subscription.getPosition());
      } else {
        snapshot.addSubscriptionsWithOptions(subscription.toBuilder());
      }
      if (!subscription.getSkipMarks().isEmpty()) {
        snapshot.putSkipMarks(
            subscription.getName(),
            SkipMarks.newBuilder().putAllEndOffsets(subscription.getSkipMarks()).build());
      }
    }
    creationTokens.toMessage().ifPresent(snapshot::setCreationTokens);
    permanentTokens.toMessage().ifPresent(snapshot::setPermanentCreationTokens);
    snapshot.addAllResultSpans(spans).setRetainedOffset(retainedOffset);
  }

  /** Returns the first offset that a subscription or a backup needs. It never decreases. */
  public long getRetainedOffset() {
    return retainedOffset;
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

  /** Returns OK, or the error for a call that reads {@code offset} under {@code creationToken}. */
  public Status checkReadable(String name, long creationToken, long offset) {
    SubscriptionState subscription = subscriptions.get(name);
    if (subscription != null && subscription.getCreationToken() != creationToken) {
      return createReplacedStatus(name);
    }
    if (subscription == null || subscription.isExpired()) {
      return checkActive(name);
    }
    return subscription.resolveOffset(offset) >= retainedOffset
        ? Status.OK
        : Status.OUT_OF_RANGE.withDescription(
            "offset %d is released: every subscription has consumed up to offset %d"
                .formatted(offset, retainedOffset));
  }

  /** Returns the subscriptions that have not expired, by name. */
  public Stream<SubscriptionState> streamActive() {
    return subscriptions.values().stream().filter(subscription -> !subscription.isExpired());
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
    return batchCount;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Returns the first offset that some subscription has not consumed. */
  long findConsumedOffset() {
    return streamActive()
        .mapToLong(SubscriptionState::getPosition)
        .reduce(getEndOffset(), Math::min);
  }

  /** Returns the charge of the consumed results that are retained from {@code startOffset} on. */
  long sumConsumedBytes(long startOffset) {
    long consumedOffset = findConsumedOffset();
    return spans.stream()
        .takeWhile(span -> span.getEndOffset() <= consumedOffset)
        .filter(span -> span.getEndOffset() > startOffset)
        .mapToLong(ResultSpan::getChargedBytes)
        .sum();
  }

  /** Retains the results from {@code offset} on for {@link BackupLeases}, even if consumed. */
  void setLeasedOffset(long offset) {
    leasedOffset = offset;
    releaseConsumedResults();
  }

  /** Consumed results stop counting against the backlog bound in units of {@code minSpanBytes}. */
  void addResults(int eventCount, long resultBytes, long minSpanBytes) {
    long endOffset = getEndOffset() + eventCount;
    long spanBytes = BacklogCharge.computeRecordCharge(resultBytes);
    long spanBatchCount = 1;
    chargedBytes += spanBytes;
    batchCount++;
    if (!spans.isEmpty() && spans.getLast().getChargedBytes() < minSpanBytes) {
      ResultSpan last = spans.removeLast();
      spanBytes += last.getChargedBytes();
      spanBatchCount += last.getBatchCount();
    }
    spans.addLast(
        ResultSpan.newBuilder()
            .setEndOffset(endOffset)
            .setChargedBytes(spanBytes)
            .setBatchCount(spanBatchCount)
            .build());
    if (streamActive().findAny().isEmpty()) {
      releaseConsumedResults();
    }
  }

  Outcome createSubscription(
      CreateSubscriptionRequest request,
      boolean lacksClientMinCount,
      MetadataLimits limits,
      long checkpointOffset) {
    Subscription.Builder fields =
        Subscription.newBuilder()
            .setName(request.getName())
            .setPosition(request.getStartAtEnd() ? getEndOffset() : retainedOffset);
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
    SubscriptionState requested = new SubscriptionState(fields.build());
    SubscriptionState existing = subscriptions.get(request.getName());
    if (existing != null) {
      return compareOptions(existing, requested);
    }
    int maxCount = limits.getMaxSubscriptions();
    if (subscriptions.size() >= maxCount) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': the cluster has its limit of %d; delete unused ones with `ecstream subscription delete`"
              .formatted(request.getName(), maxCount));
    }
    if (requested.getFilter() != null
        && requested.getFilterBytes() + sumFilterBytes() > limits.getMaxFilterBytes()) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': the filters of all subscriptions would exceed %d bytes; use prefixes, or delete unused subscriptions"
              .formatted(request.getName(), limits.getMaxFilterBytes()));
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
    subscriptions.put(request.getName(), requested);
    return new Outcome.Answered(describeSubscription(requested).build());
  }

  Outcome deleteSubscription(DeleteSubscriptionRequest request) {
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
    releaseConsumedResults();
    return new Outcome.Answered(describeSubscription(subscription).build());
  }

  Outcome commitPosition(CommitPositionRequest request, MetadataLimits limits) {
    SubscriptionState subscription = subscriptions.get(request.getSubscription());
    if (subscription != null
        && LimitSets.rejectsStaleCommands(limits)
        && request.hasExpectedCreationToken()
        && request.getExpectedCreationToken() != subscription.getCreationToken()) {
      return new Outcome.Failed(createReplacedStatus(request.getSubscription()));
    }
    if (subscription == null || subscription.isExpired()) {
      return new Outcome.Failed(checkActive(request.getSubscription()));
    }
    if (Long.compareUnsigned(request.getNextOffset(), getEndOffset()) > 0) {
      return new Outcome.Failed(
          Status.OUT_OF_RANGE.withDescription(
              "next_offset %d is past the %d committed events"
                  .formatted(request.getNextOffset(), getEndOffset())));
    }
    updatePosition(subscription, () -> subscription.commitPosition(request.getNextOffset()));
    return new Outcome.Answered(describeSubscription(subscription).clearFilter().build());
  }

  Outcome skipResults(SkipResults command, SinkPairTable sinkPairs) {
    SubscriptionState subscription = subscriptions.get(command.getSubscription());
    if (subscription != null) {
      updatePosition(subscription, () -> subscription.skipResults(command, sinkPairs));
    }
    return Outcome.APPLIED;
  }

  /** The lag ends at {@code checkpointOffset}, so that events without a result yet do not count. */
  void expireLaggingSubscriptions(long checkpointOffset) {
    streamActive()
        .filter(subscription -> subscription.exceedsMaxLag(checkpointOffset))
        .forEach(subscription -> updatePosition(subscription, subscription::markExpired));
  }

  /** Recomputes retainedOffset only if {@code subscription} had the lowest position. */
  private void updatePosition(SubscriptionState subscription, Runnable update) {
    boolean wasLowest = subscription.getPosition() == retainedOffset;
    update.run();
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
    return new Outcome.Answered(describeSubscription(existing).build());
  }

  private void restoreSubscription(Subscription stored) {
    subscriptions.put(stored.getName(), new SubscriptionState(stored));
  }

  private long sumFilterBytes() {
    return subscriptions.values().stream().mapToLong(SubscriptionState::getFilterBytes).sum();
  }

  private void releaseConsumedResults() {
    retainedOffset = Math.min(leasedOffset, findConsumedOffset());
    while (!spans.isEmpty() && spans.getFirst().getEndOffset() <= retainedOffset) {
      ResultSpan released = spans.removeFirst();
      chargedBytes -= released.getChargedBytes();
      batchCount -= released.getBatchCount();
    }
  }

  private void restoreSpan(ResultSpan span) {
    long spanBatchCount =
        span.getBatchCount() > 0
            ? span.getBatchCount()
            : BacklogCharge.computeMaxBatchCount(
                span.getChargedBytes(), span.getEndOffset() - getEndOffset());
    spans.addLast(span.toBuilder().setBatchCount(spanBatchCount).build());
    chargedBytes += span.getChargedBytes();
    batchCount += spanBatchCount;
  }

  private long getEndOffset() {
    return spans.isEmpty() ? retainedOffset : spans.getLast().getEndOffset();
  }

  private Subscription.Builder describeSubscription(SubscriptionState subscription) {
    return subscription.toBuilder()
        .setLag(subscription.isExpired() ? 0 : getEndOffset() - subscription.getPosition());
  }
}
