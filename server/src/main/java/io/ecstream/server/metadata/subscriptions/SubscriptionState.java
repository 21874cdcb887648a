package io.ecstream.server.metadata.subscriptions;

import com.google.common.collect.Lists;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.SkipMarks;
import io.ecstream.server.wire.SkipResults;
import io.grpc.Status;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@link SubscriptionTable}, which alone modifies it. A parameter {@code
 * shardIndexes} has passed {@link #checkShards}, or is empty for the whole subscription.
 */
public final class SubscriptionState {
  private final String name;
  private final @Nullable SubscriptionFilter filter;
  private final long maxLag;
  private final long creationToken;
  private final int shardCount;
  private final OptionalLong divisionOffset;

  /** One for each shard, or one if there are no shards. */
  private final List<SubscriptionPosition> positions;

  private boolean isExpired;

  SubscriptionState(Subscription stored, SkipMarks marks) {
    name = stored.getName();
    filter = stored.hasFilter() ? new SubscriptionFilter(stored.getFilter()) : null;
    maxLag = stored.getMaxLag();
    creationToken = stored.getCreationToken();
    shardCount = stored.getShardsCount();
    divisionOffset =
        stored.hasDivisionOffset()
            ? OptionalLong.of(stored.getDivisionOffset())
            : OptionalLong.empty();
    isExpired = stored.getIsExpired();
    positions =
        IntStream.range(0, Math.max(1, shardCount))
            .mapToObj(
                index ->
                    new SubscriptionPosition(
                        new SubscriptionPosition.Key(name, index),
                        createFilter(List.of(index)),
                        shardCount > 0
                            ? stored.getShards(index)
                            : Shard.newBuilder()
                                .setPosition(stored.getPosition())
                                .setSkippedCount(stored.getSkippedCount())
                                .build(),
                        marks.getShardMarksOrDefault(index, marks)))
            .toList();
  }

  /** Returns a copy of this subscription without shards, with each new shard at its position. */
  SubscriptionState divideIntoShards(int count, boolean recordsOffset) {
    Subscription.Builder divided =
        toBuilder().addAllShards(Collections.nCopies(count, positions.getFirst().toShard()));
    if (recordsOffset) {
      divided.setDivisionOffset(positions.getFirst().getCommittedOffset());
    }
    return new SubscriptionState(divided.build(), SkipMarks.getDefaultInstance());
  }

  public String getName() {
    return name;
  }

  /** Returns null if the subscription has every stream. */
  public @Nullable SubscriptionFilter getFilter() {
    return filter;
  }

  /** Returns 0 if the subscription has every stream. */
  public long getFilterHash() {
    return filter == null ? 0 : filter.getHash();
  }

  /** Returns 0 if the subscription has no shards. */
  public int getShardCount() {
    return shardCount;
  }

  /** Returns the lowest position of all shards. */
  public long getPosition() {
    long position = Long.MAX_VALUE;
    for (SubscriptionPosition shard : positions) {
      position = Math.min(position, shard.getPosition());
    }
    return position;
  }

  public SubscriptionProgress getProgress(List<Integer> shardIndexes) {
    long position = Long.MAX_VALUE;
    long committedOffset = 0;
    for (SubscriptionPosition shard : selectPositions(shardIndexes)) {
      position = Math.min(position, shard.getPosition());
      committedOffset = Math.max(committedOffset, shard.getCommittedOffset());
    }
    return new SubscriptionProgress(position, Math.min(position, committedOffset));
  }

  public long getCreationToken() {
    return creationToken;
  }

  /** Returns the tokens of the latest readers, with 0 for a shard that has had none. */
  public List<Long> listReaderTokens(List<Integer> shardIndexes) {
    return selectPositions(shardIndexes).stream()
        .map(SubscriptionPosition::getReaderToken)
        .toList();
  }

  /**
   * Returns OK if a call may name {@code shardIndexes}, and no other reader than that with a
   * nonzero {@code readerToken} has opened any of them since.
   */
  public Status checkShards(List<Integer> shardIndexes, long readerToken) {
    if (shardIndexes.isEmpty() != (shardCount == 0)) {
      return SubscriptionErrors.createShardIndexStatus(name, shardCount, shardIndexes);
    }
    int previousIndex = -1;
    for (int index : shardIndexes) {
      if (index <= previousIndex || index >= shardCount) {
        return SubscriptionErrors.createShardIndexStatus(name, shardCount, shardIndexes);
      }
      if (readerToken != 0 && readerToken != positions.get(index).getReaderToken()) {
        return SubscriptionErrors.createFencedStatus(name, index);
      }
      previousIndex = index;
    }
    return Status.OK;
  }

  /** Returns null if every result belongs to {@code shardIndexes}. */
  @Nullable SubscriptionFilter selectFilter(List<Integer> shardIndexes) {
    return shardIndexes.size() == 1
        ? positions.get(shardIndexes.getFirst()).getFilter()
        : createFilter(shardIndexes);
  }

  List<SubscriptionPosition> selectPositions(List<Integer> shardIndexes) {
    return shardIndexes.isEmpty() ? positions : Lists.transform(shardIndexes, positions::get);
  }

  List<SubscriptionPosition> getPositions() {
    return positions;
  }

  long getMaxLag() {
    return maxLag;
  }

  /** A sink indexes the filter once for each shard. */
  long getFilterBytes() {
    return filter == null ? 0 : filter.getChargedBytes() * positions.size();
  }

  boolean isExpired() {
    return isExpired;
  }

  boolean exceedsMaxLag(long checkpointOffset) {
    return maxLag > 0 && checkpointOffset - getPosition() > maxLag;
  }

  void markExpired() {
    isExpired = true;
  }

  /** The filter hash of {@code command} selects the shard. */
  void skipResults(SkipResults command, SinkPairTable sinkPairs) {
    if (!isExpired) {
      positions.forEach(position -> position.skipResults(command, sinkPairs));
    }
  }

  Status createExpiredStatus() {
    long position = getPosition();
    int lowestIndex =
        Lists.transform(positions, SubscriptionPosition::getPosition).indexOf(position);
    return Status.OUT_OF_RANGE.withDescription(
        "subscription '%s' expired at offset %d, because %s exceeded its max_lag of %d, and its later results are not retained; run `ecstream subscription delete` and create it again"
            .formatted(
                name,
                position,
                shardCount == 0 ? "its lag" : "the lag of shard " + lowestIndex,
                maxLag));
  }

  /** Returns every field except the lags. */
  Subscription.Builder toBuilder() {
    Subscription.Builder builder = describeProgress(List.of());
    if (shardCount > 0) {
      positions.forEach(position -> builder.addShards(position.toShard()));
    }
    divisionOffset.ifPresent(builder::setDivisionOffset);
    return filter == null ? builder : builder.setFilter(filter.getMessage());
  }

  /** Returns the fields of a response to CommitPosition, except {@code lag}. */
  Subscription.Builder describeProgress(List<Integer> shardIndexes) {
    SubscriptionProgress progress = getProgress(shardIndexes);
    return Subscription.newBuilder()
        .setName(name)
        .setPosition(progress.position())
        .setMaxLag(maxLag)
        .setCreationToken(creationToken)
        .setIsExpired(isExpired)
        .setSkippedCount(progress.getSkippedCount());
  }

  SkipMarks toSkipMarks() {
    if (shardCount == 0) {
      return positions.getFirst().toSkipMarks();
    }
    SkipMarks.Builder marks = SkipMarks.newBuilder();
    for (int index = 0; index < shardCount; index++) {
      marks.putShardMarks(index, positions.get(index).toSkipMarks());
    }
    return marks.build();
  }

  private @Nullable SubscriptionFilter createFilter(List<Integer> shardIndexes) {
    return shardIndexes.size() >= shardCount
        ? filter
        : Objects.requireNonNullElseGet(
                filter, () -> new SubscriptionFilter(StreamFilter.getDefaultInstance()))
            .selectShards(shardCount, shardIndexes);
  }
}
