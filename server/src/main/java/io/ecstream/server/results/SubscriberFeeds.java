package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.CLIENT_HEARTBEAT_INTERVAL_NANOS;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.subscriptions.SubscriptionReader;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends each subscriber without a filter the results at its offset, as fast as it reads them, or
 * notices of how far the results reach.
 */
final class SubscriberFeeds {
  /** Also between responses that have only a new next_offset. */
  private static final long NOTICE_INTERVAL_MILLIS = 5;

  private static final class Feed {
    final SubscriptionReader reader;
    final Stripe stripe;
    final ReadAhead readAhead;
    final StreamDictionary dictionary;
    final ResponseEncoder encoder;
    final boolean isNoticesOnly;
    final PairAnnouncer.Call pairs;
    final ResponseStream<SubscribeResponse> stream;
    final Interval heartbeatInterval = Interval.ofNanos(CLIENT_HEARTBEAT_INTERVAL_NANOS);
    final Interval noticeInterval = Interval.ofMillis(NOTICE_INTERVAL_MILLIS);
    final ResponseSizeLimit sizeLimit;
    long nextOffset;
    long sentOffset;
    long endOffset;

    /** The next results are being read or encoded, or wait for the {@link ReadBudget}. */
    boolean isReading;

    /** What the current read has taken from the {@link ReadBudget}. */
    long chargedBytes;

    /** The size of the micro-batches of the current read. */
    long selectedBytes;

    Feed(
        SubscribeRequest request,
        SubscriptionReader reader,
        long nextOffset,
        PairAnnouncer.Call pairs,
        ResponseStream<SubscribeResponse> stream,
        StreamDictionary dictionary) {
      this.dictionary = dictionary;
      this.pairs = pairs;
      this.reader = reader;
      stripe = Stripe.fromRequest(request);
      readAhead = new ReadAhead(stripe);
      sizeLimit =
          new ResponseSizeLimit(stripe.getMaxResponseBytes(), stripe.getCatchUpResponseBytes());
      encoder = new ResponseEncoder(request, dictionary);
      isNoticesOnly = request.getNoticesOnly();
      this.nextOffset = nextOffset;
      sentOffset = nextOffset;
      this.stream = stream;
    }

    boolean releaseIfClosed() {
      boolean isClosed = stream.isClosed();
      if (isClosed) {
        dictionary.releaseMemory();
      }
      return isClosed;
    }

    void sendResponse(SubscribeResponse.Builder response) {
      sentOffset = nextOffset;
      stream.send(
          pairs.buildResponse(
              response.setCreationToken(reader.creationToken()).setNextOffset(nextOffset)));
    }
  }

  private final Environment environment;
  private final ResultStore store;
  private final FeedErrors errors;
  private final ReadBudget readBudget;
  private final List<Feed> feeds = new ArrayList<>();

  SubscriberFeeds(Environment environment, ResultStore store, FeedErrors errors) {
    this.environment = environment;
    this.store = store;
    this.errors = errors;
    readBudget = new ReadBudget(environment.getMemory().getBudget(MemoryUse.RESULT_READS));
  }

  void addFeed(
      SubscribeRequest request,
      SubscriptionReader reader,
      long firstOffset,
      PairAnnouncer.Call pairs,
      ResponseStream<SubscribeResponse> stream) {
    Feed feed =
        new Feed(
            request,
            reader,
            firstOffset,
            pairs,
            stream,
            new StreamDictionary(environment.getMemory().getBudget(MemoryUse.STREAM_DICTIONARIES)));
    Status status = feed.stripe.validateFields();
    if (status.isOk()) {
      feeds.add(feed);
    } else {
      stream.close(status);
    }
  }

  /** A feed at a gap below {@code computedOffset} reports this sink as unhealthy. */
  void poll(
      SubscriptionTable subscriptions,
      boolean isHealthy,
      long computedOffset,
      long endOffset,
      long nowNanos) {
    feeds.removeIf(Feed::releaseIfClosed);
    readBudget.startReads();
    for (Feed feed : feeds) {
      // Another sink delivers the results of a feed of notices, so they may be released.
      long readOffset =
          feed.isNoticesOnly
              ? Math.max(feed.nextOffset, subscriptions.getRetainedOffset())
              : feed.nextOffset;
      Status status = subscriptions.checkReadable(feed.reader, readOffset);
      status = status.isOk() ? feed.pairs.checkMergeable(readOffset) : status;
      if (!status.isOk()) {
        feed.stream.close(status);
        continue;
      }
      if (!feed.isReading) {
        feed.nextOffset = Math.max(feed.nextOffset, store.getStartOffset());
      }
      if (feed.isNoticesOnly) {
        feed.nextOffset =
            store.isOffsetMissing(feed.nextOffset)
                ? feed.nextOffset
                : store.findGap(feed.nextOffset);
      } else {
        feed.endOffset = endOffset;
        sendResults(feed);
        errors.findError(feed.sentOffset, feed.nextOffset).ifPresent(feed.stream::close);
      }
      if (feed.stream.isReady()
          && (isMarkDue(feed, nowNanos) || feed.heartbeatInterval.tryRestart(nowNanos))) {
        feed.heartbeatInterval.restart(nowNanos);
        boolean isAtGap =
            !feed.isReading
                && feed.nextOffset < computedOffset
                && store.isOffsetMissing(feed.nextOffset);
        feed.sendResponse(
            SubscribeResponse.newBuilder()
                .setIsHealthy(isHealthy && !isAtGap)
                .setIsNotice(feed.isNoticesOnly));
      }
    }
  }

  /** Returns whether a response without results is due because {@code feed} has advanced. */
  private static boolean isMarkDue(Feed feed, long nowNanos) {
    return feed.nextOffset > feed.sentOffset
        && !feed.isReading
        && feed.noticeInterval.tryRestart(nowNanos);
  }

  private void sendResults(Feed feed) {
    while (!feed.isReading && feed.stream.isReady()) {
      long readEndOffset = store.findReadEndOffset(feed.nextOffset);
      feed.nextOffset =
          store.skipBatches(
              feed.nextOffset,
              offset -> offset < readEndOffset && !feed.stripe.containsBatch(offset));
      if (!store.isOffsetReadable(feed.nextOffset)) {
        return;
      }
      feed.isReading = true;
      long nowNanos = environment.getNanoTime();
      feed.sizeLimit.startResponse(feed.stream.getMaxResponseBytes(), nowNanos);
      feed.readAhead.prefetchResults(store, feed.nextOffset, nowNanos);
      startRead(feed, selectEntries(feed, readEndOffset));
    }
  }

  private List<ResultEntry> selectEntries(Feed feed, long endOffset) {
    return store.selectEntries(
        feed.nextOffset, endOffset, feed.stripe::containsBatch, feed.sizeLimit.getMaxBytes());
  }

  private void startRead(Feed feed, List<ResultEntry> entries) {
    int maxBytes = feed.stream.getMaxResponseBytes();
    Consumer<List<ResultBatch>> completion = batches -> encodeBatches(feed, batches, maxBytes);
    long storedBytes = ReadBudget.countStoredBytes(entries);
    feed.selectedBytes = storedBytes;
    long unpackedBytes = feed.encoder.estimateUnpackedBytes(entries, feed.nextOffset, maxBytes);
    if (storedBytes + unpackedBytes <= feed.stripe.getReservedReadBytes()) {
      store.readEntries(entries, completion);
      return;
    }
    // Indexing the streams copies at most the stored bytes.
    long byteCount = storedBytes + Math.max(storedBytes, unpackedBytes);
    long selectedEndOffset = entries.getLast().endOffset;
    readBudget.queueRead(
        byteCount,
        () -> {
          feed.chargedBytes = byteCount;
          // The store may have released or replaced the entries during the wait.
          long endOffset = Math.min(selectedEndOffset, store.findReadEndOffset(feed.nextOffset));
          store.readEntries(
              feed.stream.isClosed() ? List.of() : selectEntries(feed, endOffset), completion);
        });
  }

  private void finishRead(Feed feed) {
    feed.isReading = false;
    readBudget.releaseBytes(feed.chargedBytes);
    feed.chargedBytes = 0;
  }

  private void encodeBatches(Feed feed, List<ResultBatch> batches, int maxBytes) {
    long firstOffset = feed.nextOffset;
    if (batches.isEmpty()) {
      finishRead(feed);
    } else if (feed.encoder.convertsRows()
        && !batches.stream().allMatch(ResultStore::isPlaceholder)) {
      environment.compute(
          () -> feed.encoder.encodeBatches(batches, firstOffset, maxBytes),
          response -> sendBatches(feed, response));
    } else {
      sendBatches(feed, feed.encoder.encodeBatches(batches, firstOffset, maxBytes));
    }
  }

  private void sendBatches(Feed feed, SubscribeResponse.Builder response) {
    finishRead(feed);
    if (response.getNextOffset() == feed.nextOffset) {
      feed.stream.close(
          Status.UNIMPLEMENTED.withDescription(
              "the micro-batch at offset %d has a text event_id, and this subscriber did not set accepts_text_ids; upgrade its client"
                  .formatted(feed.nextOffset)));
      return;
    }
    feed.nextOffset = response.getNextOffset();
    if (response.getBatchesCount() > 0) {
      long nowNanos = environment.getNanoTime();
      feed.heartbeatInterval.restart(nowNanos);
      feed.sizeLimit.recordResponse(feed.selectedBytes, nowNanos);
      response.setSendTimeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos));
      feed.sendResponse(response.setIsHealthy(true).setEndOffset(feed.endOffset));
    }
  }
}
