package io.ecstream.server.sink;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.SubscriptionTable;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/** Sends each subscriber the results at its offset, as fast as it reads them. */
final class SubscriberFeeds {
  private static final class Feed {
    final String subscription;
    final ResponseStream<SubscribeResponse> stream;
    final Interval heartbeatInterval = new Interval(20);
    long nextOffset;
    long endOffset;
    boolean isReading;

    Feed(String subscription, long nextOffset, ResponseStream<SubscribeResponse> stream) {
      this.subscription = subscription;
      this.nextOffset = nextOffset;
      this.stream = stream;
    }
  }

  private final ResultStore store;
  private final LostResults lostResults;
  private final List<Feed> feeds = new ArrayList<>();

  SubscriberFeeds(ResultStore store, LostResults lostResults) {
    this.store = store;
    this.lostResults = lostResults;
  }

  void addFeed(String subscription, long firstOffset, ResponseStream<SubscribeResponse> stream) {
    feeds.add(new Feed(subscription, firstOffset, stream));
  }

  /** A feed at a gap below {@code computedOffset} reports this sink as unhealthy. */
  void poll(
      SubscriptionTable subscriptions,
      boolean isHealthy,
      long computedOffset,
      long endOffset,
      long nowNanos) {
    feeds.removeIf(feed -> feed.stream.isClosed());
    for (Feed feed : feeds) {
      if (subscriptions.findPosition(feed.subscription).isEmpty()) {
        feed.stream.close(SubscriptionTable.createNotFoundStatus(feed.subscription));
      } else if (feed.nextOffset < subscriptions.getRetainedOffset()) {
        feed.stream.close(
            Status.OUT_OF_RANGE.withDescription(
                "offset %d is released: every subscription has consumed up to offset %d"
                    .formatted(feed.nextOffset, subscriptions.getRetainedOffset())));
      } else {
        feed.endOffset = endOffset;
        sendResults(feed, nowNanos);
        lostResults.findError(feed.nextOffset).ifPresent(feed.stream::close);
        if (feed.stream.isReady() && feed.heartbeatInterval.tryRestart(nowNanos)) {
          feed.stream.send(
              SubscribeResponse.newBuilder()
                  .setIsHealthy(isHealthy && (feed.isReading || feed.nextOffset >= computedOffset))
                  .setNextOffset(feed.nextOffset)
                  .build());
        }
      }
    }
  }

  private void sendResults(Feed feed, long nowNanos) {
    while (!feed.isReading && feed.stream.isReady() && store.containsOffset(feed.nextOffset)) {
      feed.isReading = true;
      feed.heartbeatInterval.restart(nowNanos);
      store.readResults(feed.nextOffset, Long.MAX_VALUE, batches -> sendBatches(feed, batches));
    }
  }

  private static void sendBatches(Feed feed, List<ResultBatch> batches) {
    feed.isReading = false;
    if (batches.isEmpty()) {
      return;
    }
    SubscribeResponse.Builder response =
        SubscribeResponse.newBuilder().addAllBatches(batches).setIsHealthy(true);
    if (batches.getFirst().getFirstOffset() < feed.nextOffset) {
      response.setBatches(0, Columns.sliceResults(batches.getFirst(), feed.nextOffset));
    }
    feed.nextOffset = ResultStore.getEndOffset(batches.getLast());
    feed.stream.send(response.setNextOffset(feed.nextOffset).setEndOffset(feed.endOffset).build());
  }
}
