package io.ecstream.server.metadata.models;

import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.RefusedChange;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps a delayed attempt from applying a change that its client has reported as refused. An
 * attempt is recognized by its token or, once that is evicted, by its min_batch.
 */
final class RefusedChanges {
  /** Part of the stored format. */
  private static final int MIN_RETAINED_COUNT = 1024;

  /** The refusals of proposals before format version 4. */
  private final Deque<Long> earlierTokens;

  private final Deque<RefusedChange> refusals;
  private long minChangeBatch;

  RefusedChanges(MetadataSnapshot snapshot) {
    earlierTokens = new ArrayDeque<>(snapshot.getRefusedChangeTokensList());
    refusals = new ArrayDeque<>(snapshot.getRefusedChangesList());
    minChangeBatch = snapshot.getMinChangeBatch();
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot
        .addAllRefusedChangeTokens(earlierTokens)
        .addAllRefusedChanges(refusals)
        .setMinChangeBatch(minChangeBatch);
  }

  boolean containsToken(long token) {
    return earlierTokens.contains(token)
        || refusals.stream().anyMatch(refusal -> refusal.getToken() == token);
  }

  /** Returns whether an evicted refusal may have had the token of {@code command}. */
  boolean mayHaveEvicted(ChangeModel command) {
    return command.hasMinBatch() && command.getMinBatch() < minChangeBatch;
  }

  /**
   * Evicts a refusal at the current {@code nextBatch} only at the limit, because every change then
   * fails until the next micro-batch.
   */
  void recordRefusal(long token, long nextBatch, MetadataLimits limits) {
    if (limits.getMaxRefusedChanges() == 0) {
      earlierTokens.addLast(token);
      if (earlierTokens.size() > MIN_RETAINED_COUNT) {
        earlierTokens.removeFirst();
      }
      return;
    }
    refusals.addLast(RefusedChange.newBuilder().setToken(token).setNextBatch(nextBatch).build());
    while (refusals.size() > limits.getMaxRefusedChanges()
        || (refusals.size() > MIN_RETAINED_COUNT
            && refusals.getFirst().getNextBatch() < nextBatch)) {
      minChangeBatch = refusals.removeFirst().getNextBatch() + 1;
    }
  }
}
