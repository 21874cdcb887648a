package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.FILTER_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.POSITION_ADVANCE_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.URGENT_ADVANCE_INTERVAL_NANOS;

import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionPosition;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.SkipResults;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Advances the position of each filtered subscription and shard to its next matching result, so
 * that it retains nothing while its streams have no events, even if it has no subscriber. This sink
 * reports for its pair, and the metadata takes the minimum of all pairs.
 */
final class PositionAdvancer {
  /**
   * No result of this pair from {@code startOffset} up to {@code nextOffset} matches the filter.
   */
  private static final class Search extends ScanCursor {
    final long startOffset;
    boolean isStarted;
    boolean isAtMatch;

    Search(SubscriptionFilter filter, long startOffset) {
      super(filter, startOffset);
      this.startOffset = startOffset;
    }

    @Override
    boolean isReady() {
      return isStarted && !isAtMatch;
    }

    @Override
    int getMaxSelectionBytes() {
      return 0;
    }

    @Override
    void handleSelection(FilterScan.Selection selection, long nowNanos) {
      isAtMatch = selection.isStoppedAtMatch();
    }

    boolean coversPosition(SubscriptionPosition subscription) {
      return filter.getHash() == subscription.getFilterHash()
          && startOffset <= subscription.getPosition()
          && subscription.getPosition() <= nextOffset;
    }
  }

  private final ScanScheduler scheduler;
  private final ResultStore store;
  private final MetadataReplica replica;
  private final Interval pollInterval = Interval.ofNanos(FILTER_POLL_INTERVAL_NANOS);
  private final Interval advanceInterval = Interval.ofNanos(POSITION_ADVANCE_INTERVAL_NANOS);
  private final Interval urgentInterval = Interval.ofNanos(URGENT_ADVANCE_INTERVAL_NANOS);

  /** Above this backlog, the lowest positions also advance once per {@code urgentInterval}. */
  private final long urgentBacklogBytes;

  private Map<SubscriptionPosition.Key, Search> searches = new LinkedHashMap<>();
  private int pendingCommandCount;

  PositionAdvancer(ScanScheduler scheduler, ResultStore store, MetadataReplica replica) {
    this.store = store;
    urgentBacklogBytes = replica.getMaxBacklogBytes() / 8;
    this.scheduler = scheduler;
    this.replica = replica;
  }

  void poll(int sinkPair, long nowNanos) {
    if (pendingCommandCount == 0 && advanceInterval.tryRestart(nowNanos)) {
      Map<SubscriptionPosition.Key, Search> previous = searches;
      searches = new LinkedHashMap<>();
      replica
          .getState()
          .getSubscriptions()
          .streamActivePositions()
          .forEach(
              subscription ->
                  updateSearch(subscription, sinkPair, previous.get(subscription.getKey())));
    }
    if (searches.isEmpty() || !pollInterval.tryRestart(nowNanos)) {
      return;
    }
    if (pendingCommandCount == 0
        && replica.getState().getBacklogBytes() > urgentBacklogBytes
        && urgentInterval.tryRestart(nowNanos)) {
      SubscriptionTable subscriptions = replica.getState().getSubscriptions();
      // A backup's lease can keep the retained offset below every position.
      long lowestPosition = subscriptions.findConsumedOffset();
      subscriptions
          .streamActivePositions()
          .filter(subscription -> subscription.getPosition() == lowestPosition)
          .forEach(
              subscription ->
                  updateSearch(subscription, sinkPair, searches.get(subscription.getKey())));
    }
    scheduler.startScans(searches.values(), nowNanos);
  }

  private void updateSearch(
      SubscriptionPosition subscription, int sinkPair, @Nullable Search search) {
    SubscriptionFilter filter = subscription.getFilter();
    if (filter == null) {
      return;
    }
    if (search == null || !search.coversPosition(subscription)) {
      // After a commit, the search waits one interval: a subscriber that keeps committing needs
      // none.
      Search newSearch = new Search(filter, subscription.getPosition());
      newSearch.isStarted = subscription.getSkippedCount() > 0;
      searches.put(subscription.getKey(), newSearch);
      return;
    }
    search.isStarted = true;
    searches.put(subscription.getKey(), search);
    if (!search.isScanning) {
      search.nextOffset = Math.max(search.nextOffset, store.getStartOffset());
    }
    if (search.nextOffset > subscription.getSkipMark(sinkPair)) {
      pendingCommandCount++;
      replica.submitCommand(
          Command.newBuilder()
              .setSkipResults(
                  SkipResults.newBuilder()
                      .setSinkPair(sinkPair)
                      .setSubscription(subscription.getName())
                      .setFilterHash(filter.getHash())
                      .setStartOffset(search.startOffset)
                      .setEndOffset(search.nextOffset)),
          _ -> pendingCommandCount--);
    }
  }
}
