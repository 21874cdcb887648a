package io.ecstream.server.metadata.subscriptions;

import io.ecstream.protocol.v1.FencedReader;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.SkipMarks;
import io.ecstream.server.wire.SkipResults;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The position of one shard, or of a subscription without shards. */
public final class SubscriptionPosition {
  /** Identifies a position among those of all subscriptions. Without shards, the index is 0. */
  public record Key(String name, int shardIndex) {}

  private static final int MAX_FENCED_READER_COUNT = 8;

  private final Key key;
  private final @Nullable SubscriptionFilter filter;

  /** See {@link SkipMarks}. */
  private final Map<Integer, Long> skipMarks = new TreeMap<>();

  private long position;

  /** No result from this offset up to {@code position} matches {@code filter}. */
  private long committedOffset;

  private long readerToken;

  /** Oldest first. */
  private final List<FencedReader> fencedReaders;

  SubscriptionPosition(
      Key key, @Nullable SubscriptionFilter filter, Shard stored, SkipMarks marks) {
    this.key = key;
    this.filter = filter;
    position = stored.getPosition();
    committedOffset = position - stored.getSkippedCount();
    readerToken = stored.getReaderToken();
    fencedReaders = new ArrayList<>(stored.getFencedReadersList());
    skipMarks.putAll(marks.getEndOffsetsMap());
  }

  public Key getKey() {
    return key;
  }

  public String getName() {
    return key.name();
  }

  /** Returns null if every result matches. */
  public @Nullable SubscriptionFilter getFilter() {
    return filter;
  }

  /** Returns 0 if every result matches. */
  public long getFilterHash() {
    return filter == null ? 0 : filter.getHash();
  }

  public long getPosition() {
    return position;
  }

  public long getSkippedCount() {
    return position - committedOffset;
  }

  /** Returns the offset up to which {@code sinkPair} is known to have no unconsumed match. */
  public long getSkipMark(int sinkPair) {
    return Math.max(position, skipMarks.getOrDefault(sinkPair, 0L));
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  long getReaderToken() {
    return readerToken;
  }

  /** Records the last commit of the current reader, unless it is that of {@code nextToken}. */
  void recordFencing(long nextToken) {
    if (readerToken == 0 || readerToken == nextToken) {
      return;
    }
    if (fencedReaders.size() >= MAX_FENCED_READER_COUNT) {
      fencedReaders.removeFirst();
    }
    fencedReaders.add(
        FencedReader.newBuilder()
            .setReaderToken(readerToken)
            .setCommittedOffset(committedOffset)
            .build());
  }

  void setReaderToken(long token) {
    readerToken = token;
  }

  void commitPosition(long nextOffset) {
    if (nextOffset > position) {
      position = nextOffset;
      committedOffset = nextOffset;
    }
  }

  /** See CommitPositionRequest.is_skip. */
  void commitSkip(long nextOffset) {
    if (filter != null) {
      position = Math.max(position, nextOffset);
    }
  }

  void skipResults(SkipResults command, SinkPairTable sinkPairs) {
    if (command.getFilterHash() == getFilterHash() && command.getStartOffset() <= position) {
      skipMarks.merge(command.getSinkPair(), command.getEndOffset(), Math::max);
      position = sinkPairs.findCommonOffset(this::getSkipMark);
      skipMarks.values().removeIf(mark -> mark <= position);
    }
  }

  /** Returns every field except {@code lag}. */
  Shard toShard() {
    return Shard.newBuilder()
        .setPosition(position)
        .setSkippedCount(getSkippedCount())
        .setReaderToken(readerToken)
        .addAllFencedReaders(fencedReaders)
        .build();
  }

  SkipMarks toSkipMarks() {
    return SkipMarks.newBuilder().putAllEndOffsets(skipMarks).build();
  }
}
