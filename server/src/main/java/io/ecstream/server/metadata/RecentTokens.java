package io.ecstream.server.metadata;

import io.ecstream.server.wire.RecentTokenList;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/** The tokens of the latest calls of one kind, by which a delayed attempt is recognized. */
final class RecentTokens {
  private final SequencedSet<Long> tokens;
  private long evictedCount;

  RecentTokens(RecentTokenList stored) {
    tokens = new LinkedHashSet<>(stored.getTokensList());
    evictedCount = stored.getEvictedCount();
  }

  /** Returns empty if no token was recorded. */
  Optional<RecentTokenList> toMessage() {
    return tokens.isEmpty()
        ? Optional.empty()
        : Optional.of(
            RecentTokenList.newBuilder()
                .addAllTokens(tokens)
                .setEvictedCount(evictedCount)
                .build());
  }

  long getEvictedCount() {
    return evictedCount;
  }

  long getRecordedCount() {
    return evictedCount + tokens.size();
  }

  /**
   * Records {@code token}, and returns whether it was already recorded. Does nothing if {@code
   * token} or {@code maxCount} is 0.
   */
  boolean recordAttempt(long token, int maxCount) {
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
