package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.CLIENT_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.FILTER_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SPARSE_HEARTBEAT_INTERVAL_NANOS;

import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionReader;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends each subscriber with a filter the matching results, and the offset that was scanned. A scan
 * without a match gets a response only if the subscriber needs it to merge the sink pairs, or to
 * compare it with the notices of another sink.
 */
final class FilteredFeeds {
  private final class Feed extends ScanCursor {
    final SubscriptionReader reader;
    final PairAnnouncer.Call pairs;
    final ResponseStream<SubscribeResponse> stream;
    final Interval heartbeatInterval;
    final ResponseSizeLimit sizeLimit = new ResponseSizeLimit(ResultStore.MAX_READ_BYTES);

    /** Null if the rows are sent unpacked, which costs a small share of the streams less. */
    final @Nullable StreamDictionary dictionary;

    /** The next_offset of the last response. No result from here up to nextOffset matches. */
    long sentOffset;

    boolean wasHealthy;

    Feed(
        SubscribeRequest request,
        SubscriptionReader reader,
        SubscriptionFilter filter,
        long firstOffset,
        PairAnnouncer.Call pairs,
        ResponseStream<SubscribeResponse> stream) {
      super(filter, firstOffset);
      this.pairs = pairs;
      this.reader = reader;
      this.stream = stream;
      sentOffset = firstOffset;
      dictionary =
          filter.hasLargeShare()
                  && request.getAcceptsPackedEvents()
                  && request.getAcceptsIndexedStreams()
              ? new StreamDictionary(dictionaryBudget)
              : null;
      heartbeatInterval =
          Interval.ofNanos(
              request.getAcceptsSparseHeartbeats()
                  ? SPARSE_HEARTBEAT_INTERVAL_NANOS
                  : CLIENT_HEARTBEAT_INTERVAL_NANOS);
    }

    @Override
    boolean isReady() {
      return stream.isReady() && pairs.checkMergeable(nextOffset).isOk();
    }

    @Override
    int getMaxSelectionBytes() {
      return Math.min(sizeLimit.getMaxBytes(), stream.getMaxResponseBytes());
    }

    @Override
    FilteredResults encodeResults(FilteredResults results) {
      if (dictionary == null || !results.hasRows()) {
        return results;
      }
      ResultBatch rows = results.getRows();
      ResultBatch packed =
          rows.toBuilder().setPackedEvents(EventPacker.packEvents(rows.getEvents())).build();
      return results.toBuilder().setRows(dictionary.indexStreams(packed)).build();
    }

    @Override
    void handleSelection(FilterScan.Selection selection, long nowNanos) {
      if (selection.results().hasRows()) {
        sizeLimit.recordResponse();
      } else if (!pairs.hasOtherResults(sentOffset) && !filter.hasLargeShare()) {
        return;
      }
      sendResponse(selection.results(), true, nowNanos);
      if (selection.isStoppedAtMatch()) {
        drainingFeeds.add(this);
      }
    }

    boolean releaseIfClosed() {
      boolean isClosed = stream.isClosed();
      if (isClosed && dictionary != null) {
        dictionary.releaseMemory();
      }
      return isClosed;
    }

    void sendResponse(FilteredResults results, boolean isHealthy, long nowNanos) {
      heartbeatInterval.restart(nowNanos);
      wasHealthy = isHealthy;
      stream.send(
          pairs.buildResponse(
              SubscribeResponse.newBuilder()
                  .setFiltered(
                      results.toBuilder()
                          .setStartOffset(sentOffset)
                          .setFilterHash(filter.getHash()))
                  .setIsHealthy(isHealthy)
                  .setEndOffset(endOffset)
                  .setCreationToken(reader.creationToken())
                  .setNextOffset(nextOffset)));
      sentOffset = nextOffset;
    }
  }

  private final ScanScheduler scheduler;
  private final ResultStore store;
  private final FeedErrors errors;
  private final MemoryBudget dictionaryBudget;
  private final List<Feed> feeds = new ArrayList<>();

  /**
   * The feeds whose last response was full. Their next scan starts once that is sent, since one
   * response per {@code pollInterval} would make their rate depend on the free memory.
   */
  private final List<Feed> drainingFeeds = new ArrayList<>();

  private final Interval pollInterval = Interval.ofNanos(FILTER_POLL_INTERVAL_NANOS);

  /** The feeds from this index on are new, and are checked before their first scan. */
  private int checkedCount;

  private long checkDueNanos = Long.MIN_VALUE;
  private long endOffset;

  FilteredFeeds(
      ScanScheduler scheduler,
      ResultStore store,
      FeedErrors errors,
      MemoryBudget dictionaryBudget) {
    this.dictionaryBudget = dictionaryBudget;
    this.scheduler = scheduler;
    this.store = store;
    this.errors = errors;
  }

  void addFeed(
      SubscribeRequest request,
      SubscriptionReader reader,
      SubscriptionFilter filter,
      long firstOffset,
      PairAnnouncer.Call pairs,
      ResponseStream<SubscribeResponse> stream) {
    feeds.add(new Feed(request, reader, filter, firstOffset, pairs, stream));
  }

  /** A feed at a gap below {@code computedOffset} reports this sink as unhealthy. */
  void poll(MetadataState state, boolean isHealthy, long computedOffset, long nowNanos) {
    drainingFeeds.removeIf(feed -> nowNanos - feed.lastScanNanos > IDLE_POLL_INTERVAL_NANOS);
    boolean hasDrainedFeed = drainingFeeds.removeIf(Feed::isReady);
    if (feeds.isEmpty() || !(pollInterval.tryRestart(nowNanos) || hasDrainedFeed)) {
      return;
    }
    endOffset = state.getOrder().getNextOffset();
    if (nowNanos >= checkDueNanos) {
      feeds.removeIf(Feed::releaseIfClosed);
      checkDueNanos = nowNanos + ScanScheduler.computeIntervalNanos(feeds.size());
      checkedCount = 0;
    }
    for (; checkedCount < feeds.size(); checkedCount++) {
      Feed feed = feeds.get(checkedCount);
      checkOffset(feed, state.getSubscriptions());
      boolean isAtGap =
          !feed.isScanning
              && feed.nextOffset < computedOffset
              && !store.containsOffset(feed.nextOffset);
      sendHeartbeatIfDue(feed, isHealthy && !isAtGap, nowNanos);
    }
    scheduler.startScans(feeds, nowNanos);
  }

  private static void sendHeartbeatIfDue(Feed feed, boolean isHealthy, long nowNanos) {
    boolean hasChanged = isHealthy != feed.wasHealthy || feed.pairs.hasUnsentPairs();
    if (feed.isReady() && (feed.heartbeatInterval.tryRestart(nowNanos) || hasChanged)) {
      feed.sendResponse(FilteredResults.getDefaultInstance(), isHealthy, nowNanos);
    }
  }

  /** Moves {@code feed} past skipped results, or closes it if it cannot continue. */
  private void checkOffset(Feed feed, SubscriptionTable subscriptions) {
    Status status = subscriptions.checkReadable(feed.reader, feed.nextOffset);
    if (status.isOk() && feed.isScanning) {
      return;
    }
    if (status.isOk()) {
      feed.nextOffset = subscriptions.resolveOffset(feed.reader, feed.nextOffset);
      status = feed.pairs.checkMergeable(feed.nextOffset);
    }
    if (status.isOk()) {
      feed.nextOffset = Math.max(feed.nextOffset, store.getStartOffset());
      errors.findError(feed.sentOffset, feed.nextOffset).ifPresent(feed.stream::close);
    } else {
      feed.stream.close(status);
    }
  }
}
