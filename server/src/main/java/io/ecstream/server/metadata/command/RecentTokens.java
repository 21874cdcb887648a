package io.ecstream.server.metadata.command;

import io.ecstream.server.wire.RecentTokenList;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/** The tokens of the latest calls of one kind, by which a delayed attempt is recognized. */
public final class RecentTokens {
  private final SequencedSet<Long> tokens;
  private long evictedCount;

  public RecentTokens(RecentTokenList stored) {
    tokens = new LinkedHashSet<>(stored.getTokensList());
    evictedCount = stored.getEvictedCount();
  }

  /** Returns empty if no token was recorded. */
  public Optional<RecentTokenList> toMessage() {
    return tokens.isEmpty()
        ? Optional.empty()
        : Optional.of(
            RecentTokenList.newBuilder()
                .addAllTokens(tokens)
                .setEvictedCount(evictedCount)
                .build());
  }

  public long getEvictedCount() {
    return evictedCount;
  }

  public long getRecordedCount() {
    return evictedCount + tokens.size();
  }

  /**
   * Records {@code token}, and returns whether it was already recorded. Does nothing if {@code
   * token} or {@code maxCount} is 0.
   */
  public boolean recordAttempt(long token, int maxCount) {
    if (token == 0 || maxCount == 0) {
      return false;
    }
    boolean isRepeated = !tokens.add(token);
    while (tokens.size() > maxCount) {
      tokens.removeFirst();
      evictedCount++;
    }
    return isRepeated;
  }
}
