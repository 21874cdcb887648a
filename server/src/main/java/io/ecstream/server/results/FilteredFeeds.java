package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.FILTERED_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.FILTER_POLL_INTERVAL_NANOS;

import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.SubscriptionFilter;
import io.ecstream.server.metadata.SubscriptionReader;
import io.ecstream.server.metadata.SubscriptionTable;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/** Sends each subscriber with a filter the matching results, and the offset that was scanned. */
final class FilteredFeeds {
  private static final class Feed extends ScanCursor {
    final SubscriptionReader reader;
    final PairAnnouncer.Call pairs;
    final ResponseStream<SubscribeResponse> stream;
    final Interval heartbeatInterval = Interval.ofNanos(FILTERED_HEARTBEAT_INTERVAL_NANOS);
    final ResponseSizeLimit sizeLimit = new ResponseSizeLimit();

    /** The next_offset of the last response. No result from here up to nextOffset matches. */
    long sentOffset;

    long endOffset;

    Feed(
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
    }

    @Override
    boolean isReady() {
      return stream.isReady() && pairs.checkMergeable(nextOffset).isOk();
    }

    @Override
    FilterScan.Query createQuery() {
      return new FilterScan.Query(nextOffset, false, sizeLimit.getMaxBytes());
    }

    @Override
    void handleSelection(FilterScan.Selection selection, long nowNanos) {
      heartbeatInterval.restart(nowNanos);
      if (selection.results().hasRows()) {
        sizeLimit.recordResponse();
      }
      sendResponse(
          selection.results().toBuilder(),
          SubscribeResponse.newBuilder().setIsHealthy(true).setEndOffset(endOffset));
    }

    void sendResponse(FilteredResults.Builder results, SubscribeResponse.Builder response) {
      stream.send(
          pairs.buildResponse(
              response
                  .setFiltered(results.setStartOffset(sentOffset).setFilterHash(filter.getHash()))
                  .setCreationToken(reader.creationToken())
                  .setNextOffset(nextOffset)));
      sentOffset = nextOffset;
    }
  }

  private final ScanScheduler scheduler;
  private final ResultStore store;
  private final FeedErrors errors;
  private final List<Feed> feeds = new ArrayList<>();
  private final Interval pollInterval = Interval.ofNanos(FILTER_POLL_INTERVAL_NANOS);

  FilteredFeeds(ScanScheduler scheduler, ResultStore store, FeedErrors errors) {
    this.scheduler = scheduler;
    this.store = store;
    this.errors = errors;
  }

  void addFeed(
      SubscriptionReader reader,
      SubscriptionFilter filter,
      long firstOffset,
      PairAnnouncer.Call pairs,
      ResponseStream<SubscribeResponse> stream) {
    feeds.add(new Feed(reader, filter, firstOffset, pairs, stream));
  }

  /** A feed at a gap below {@code computedOffset} reports this sink as unhealthy. */
  void poll(MetadataState state, boolean isHealthy, long computedOffset, long nowNanos) {
    if (feeds.isEmpty() || !pollInterval.tryRestart(nowNanos)) {
      return;
    }
    feeds.removeIf(feed -> feed.stream.isClosed());
    for (Feed feed : feeds) {
      feed.endOffset = state.getOrder().getNextOffset();
      if (!feed.isScanning) {
        checkOffset(feed, state.getSubscriptions());
      }
      if (feed.heartbeatInterval.tryRestart(nowNanos) && feed.isReady()) {
        boolean isAtGap =
            !feed.isScanning
                && feed.nextOffset < computedOffset
                && !store.containsOffset(feed.nextOffset);
        feed.sendResponse(
            FilteredResults.newBuilder(),
            SubscribeResponse.newBuilder().setIsHealthy(isHealthy && !isAtGap));
      }
    }
    scheduler.startScans(feeds, nowNanos);
  }

  /** Moves {@code feed} past skipped results, or closes it if it cannot continue. */
  private void checkOffset(Feed feed, SubscriptionTable subscriptions) {
    Status status = subscriptions.checkReadable(feed.reader, feed.nextOffset);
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
