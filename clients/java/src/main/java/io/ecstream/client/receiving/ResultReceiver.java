package io.ecstream.client.receiving;

import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads every stripe of every sink pair with a {@link PairReader}, and delivers the results in
 * offset order. Whenever the pairs or the stripes change, new readers start at the next offset.
 *
 * <p>Does no I/O, and is not thread-safe. Call {@link #poll} after each other method, and every 10
 * ms. The Python client follows the same rules: see clients/subscriber-traces.txt.
 */
public final class ResultReceiver {
  /** The calls to the sinks, at most one for each endpoint. */
  public interface Transport {
    /** Replaces the configured sinks. No call is open. */
    void setSinks(List<String> addresses);

    void openCall(Endpoint endpoint, SubscribeRequest request);

    /** Ends the call without further responses. */
    void cancelCall(Endpoint endpoint);

    /** Lets the call deliver one more response. */
    void requestResponse(Endpoint endpoint);

    void replaceConnection(Endpoint endpoint);

    /** Returns whether a response has partly arrived, and has grown since the previous poll. */
    default boolean pollProgress(Endpoint endpoint) {
      return false;
    }
  }

  /** The subscriber. */
  public interface Listener {
    /** Returns whether to hold back further responses. */
    boolean isFull();

    /** Called once, before any results, with the first offset and the creation token. */
    void onAccepted(SubscribeRequest request, boolean isFiltered);

    /** {@code runs} are the subscription's results up to {@code nextOffset}. */
    void onResults(List<ResultRun> runs, long nextOffset);

    /** Reports why a sink is not used now. With {@code isFailover}, it was delivering. */
    void onProblem(String address, Status status, boolean isFailover);

    /**
     * No sink can continue at the next offset. Call no further method of the receiver, except
     * {@link #continueAfterSkip} if {@code status} names {@link SkippedOffsets}.
     */
    void onStopped(String address, Status status);
  }

  /**
   * The readers restart when one has been paused this long while another is unavailable. Its pair
   * may have left the cluster, which a paused reader cannot learn. The delay doubles until the
   * merge advances, because each restart transfers the paused results again.
   */
  private static final long MIN_MERGE_WAIT_MILLIS = 100;

  private static final long MAX_MERGE_WAIT_MILLIS = 5_000;

  /**
   * The least time between two requests for the pairs to the sinks of a finished pair. Each
   * restarts the readers and their timeouts, so the delay doubles until the merge advances.
   */
  private static final long MIN_PAIR_QUERY_DELAY_MILLIS = 1_000;

  private static final long MAX_PAIR_QUERY_DELAY_MILLIS = 30_000;

  private static final Status UNHEALTHY =
      Status.UNAVAILABLE.withDescription("reports that it cannot make progress");

  private record Route(PairReader reader, SinkCall call) {}

  private final SubscribeRequest.Builder request;
  private final Transport transport;
  private final Listener listener;
  private SinkDirectory directory;
  private final List<PairReader> readers = new ArrayList<>();
  private final Map<Endpoint, Route> routes = new HashMap<>();
  private final ResultMerger merger = new ResultMerger();
  private final StripePolicy stripePolicy;
  private boolean isAccepted;
  private boolean isFiltered;
  private boolean hasRefusedStripe;
  private long mergeWaitStartMillis;
  private long mergeWaitMillis = MIN_MERGE_WAIT_MILLIS;
  private long nextPairQueryMillis;
  private long pairQueryDelayMillis = MIN_PAIR_QUERY_DELAY_MILLIS;

  public ResultReceiver(
      List<String> addresses,
      SubscribeRequest request,
      StripePolicy stripePolicy,
      Transport transport,
      Listener listener) {
    this.stripePolicy = stripePolicy;
    this.request =
        request.toBuilder()
            .setAcceptsPackedEvents(true)
            .setAcceptsTextIds(true)
            .setAcceptsFilteredResults(true)
            .setAcceptsSinkPairs(true)
            .setAcceptsIndexedStreams(true)
            .setAcceptsSparseHeartbeats(true);
    this.transport = transport;
    this.listener = listener;
    directory = new SinkDirectory(addresses);
    restartReaders();
  }

  public void poll(long nowMillis) {
    if (hasRefusedStripe) {
      // The merge needs every stripe, so the open ones would only occupy the sinks' capacity.
      hasRefusedStripe = false;
      stripePolicy.recordRefusal(nowMillis);
      request.clearStripeCount().clearStripeWidth();
      restartReaders();
    }
    for (PairReader reader : readers) {
      reader.closeSilentCalls(nowMillis);
    }
    for (PairReader reader : readers) {
      Optional<SinkCall> rejected = reader.findRejectedCall(nowMillis);
      if (rejected.isPresent() && isRejectionFinal(reader, nowMillis)) {
        SinkCall call = rejected.get();
        listener.onStopped(call.endpoint.address(), Objects.requireNonNull(call.rejection));
        return;
      }
    }
    boolean isMergeWaiting =
        readers.size() > 1
            && readers.stream().anyMatch(PairReader::isPaused)
            && readers.stream().anyMatch(PairReader::isUnavailable);
    if (!isMergeWaiting || listener.isFull()) {
      mergeWaitStartMillis = nowMillis;
    } else if (nowMillis - mergeWaitStartMillis >= mergeWaitMillis) {
      mergeWaitMillis = Math.min(2 * mergeWaitMillis, MAX_MERGE_WAIT_MILLIS);
      mergeWaitStartMillis = nowMillis;
      restartReaders();
    }
    for (PairReader reader : readers) {
      reader.pollCalls(nowMillis);
    }
  }

  public void handleResponse(Endpoint endpoint, SubscribeResponse response, long nowMillis) {
    Route route = Objects.requireNonNull(routes.get(endpoint));
    PairReader reader = route.reader();
    SinkCall call = route.call();
    boolean wasUnreachable = response.getSinkPairsCount() > 0 && isEverySinkUnreachable();
    call.recordResponse(response, request.hasFirstOffset(), nowMillis);
    if (call.isUnavailable) {
      listener.onProblem(endpoint.address(), UNHEALTHY, false);
    }
    boolean isAccepting = !isAccepted && !call.isUnavailable;
    HistoryToken previousToken = request.getHistoryToken();
    boolean hasNewHistory = (isAccepted || isAccepting) && updateHistoryToken(call, response);
    if (isAccepting) {
      acceptSubscription(call, response);
    }
    // The first token may also be of another history than the list, which a restore has discarded.
    boolean hasFirstToken =
        previousToken.getEndOffset() == 0 && request.getHistoryToken().getEndOffset() > 0;
    // No pair of the list is reachable, and a restore has returned this sink to a removed pair.
    boolean hasRestoredPair =
        wasUnreachable
            && !call.isUnavailable
            && response.getSinkPair() != reader.getPairNumber()
            && response.getSinkPairsVersion() < directory.getVersion();
    boolean hasNewPairs =
        (hasNewHistory || hasFirstToken || hasRestoredPair)
            ? directory.replacePairs(endpoint.address(), call.pairList)
            : directory.updatePairs(endpoint.address(), response);
    if (hasNewPairs || hasNewHistory || (isAccepting && readers.size() > 1)) {
      restartReaders();
      transport.setSinks(directory.listAddresses());
      return;
    }
    if (isAccepting) {
      reader.acceptCall(call, request.build(), usesNotices(), nowMillis);
    }
    if (response.getSinkPairsCount() > 0 && response.getSinkPair() != reader.getPairNumber()) {
      transport.cancelCall(endpoint);
      reader.handleClose(call, describeOtherPair(response, reader), true);
    } else if (response.hasFiltered() && response.getFiltered().getStartOffset() != call.offset) {
      stopAtGap(endpoint, response.getFiltered().getStartOffset(), call.offset);
    } else if (isAccepted && reader.handleResponse(call, response, nowMillis)) {
      mergeResults(nowMillis);
      if (merger.findEarliestOffset() > request.getFirstOffset()) {
        stopAtGap(endpoint, merger.findEarliestOffset(), request.getFirstOffset());
        return;
      }
      reader.settleRace(call, nowMillis);
      if (!isFiltered
          && request.getStripeCount() == 0
          && directory.hasList()
          && stripePolicy.recordResponse(
              response.getSerializedSize(), directory.getPairs().size(), nowMillis)) {
        request
            .setStripeCount(StripePolicy.STRIPE_COUNT)
            .setStripeWidth(stripePolicy.getStripeWidth());
        restartReaders();
      }
    }
  }

  /**
   * A skip is committed, so one sink's status proves it. It stops the receiver only at the next
   * offset; a reader that is ahead repeats its call until the merge has reached it.
   */
  public void handleClose(Endpoint endpoint, Status status, boolean isRetryable) {
    Route route = Objects.requireNonNull(routes.get(endpoint));
    Optional<OffsetRange> skipped = SkippedOffsets.findRange(status);
    route.reader().handleClose(route.call(), status, isRetryable || skipped.isPresent());
    if (skipped.isPresent()
        && (request.hasFirstOffset()
            ? skipped.get().getFirstOffset() == request.getFirstOffset()
            : !route.call().hasResponse)) {
      listener.onStopped(endpoint.address(), status);
    }
    hasRefusedStripe |=
        request.getStripeCount() > 0 && status.getCode() == Status.Code.RESOURCE_EXHAUSTED;
  }

  /**
   * Returns a token that names at least the delivered results. Its end_offset is 0 if none does.
   */
  public HistoryToken getHistoryToken() {
    return request.getHistoryToken();
  }

  /**
   * Continues at {@code endOffset}, after the skipped offsets at which the receiver has stopped.
   */
  public void continueAfterSkip(long endOffset) {
    request.setFirstOffset(endOffset).setSeek(true);
    restartReaders();
  }

  public List<String> listSinks() {
    return directory.listAddresses();
  }

  /**
   * Asks {@code addresses} for the pairs if no called sink is reachable, and one of them is not
   * called. That can be a listed sink of a finished pair, which a restore makes active again.
   */
  public void addSinks(List<String> addresses, long nowMillis) {
    if (!isEverySinkUnreachable() || listUnreachableSinks().containsAll(addresses)) {
      return;
    }
    if (listSinks().containsAll(addresses)) {
      if (nowMillis < nextPairQueryMillis) {
        return;
      }
      nextPairQueryMillis = nowMillis + pairQueryDelayMillis;
      pairQueryDelayMillis = Math.min(2 * pairQueryDelayMillis, MAX_PAIR_QUERY_DELAY_MILLIS);
    }
    directory = new SinkDirectory(Stream.concat(listSinks().stream(), addresses.stream()).toList());
    restartReaders();
    transport.setSinks(listSinks());
  }

  /** Returns the sinks of the pairs with which every call has failed. */
  public List<String> listUnreachableSinks() {
    return readers.stream()
        .filter(PairReader::isUnreachable)
        .flatMap(reader -> reader.getCalls().stream())
        .map(call -> call.endpoint.address())
        .distinct()
        .toList();
  }

  private boolean isEverySinkUnreachable() {
    return readers.stream().allMatch(reader -> reader.isFinished() || reader.isUnreachable());
  }

  /** The results below a rejected offset are delivered first, if any sink can supply them. */
  private boolean isRejectionFinal(PairReader rejected, long nowMillis) {
    return rejected.getNextOffset() <= request.getFirstOffset()
        || readers.stream().allMatch(reader -> reader.isFinished() || reader.hasFailed(nowMillis));
  }

  /**
   * Extends the token to {@code response}, and returns whether the readers must restart. They must
   * at another result_token, which follows a restart of a controller or a restore. Only a sink can
   * tell which, and only for the token with which its call was opened.
   */
  private boolean updateHistoryToken(SinkCall call, SubscribeResponse response) {
    HistoryToken previous = request.getHistoryToken();
    if (!response.hasResultToken() || response.getNextOffset() <= previous.getEndOffset()) {
      return false;
    }
    boolean isChanged =
        previous.getEndOffset() > 0 && response.getResultToken() != previous.getResultToken();
    if (!isChanged || call.historyToken.equals(previous)) {
      request.setHistoryToken(
          HistoryToken.newBuilder()
              .setEndOffset(response.getNextOffset())
              .setResultToken(response.getResultToken()));
      readers.forEach(reader -> reader.setHistoryToken(request.getHistoryToken()));
    }
    return isChanged;
  }

  private void acceptSubscription(SinkCall call, SubscribeResponse response) {
    isAccepted = true;
    isFiltered = response.hasFiltered();
    request.setFirstOffset(call.offset).setExpectedCreationToken(response.getCreationToken());
    listener.onAccepted(request.build(), isFiltered);
  }

  private void restartReaders() {
    readers.forEach(PairReader::cancelCalls);
    readers.clear();
    routes.clear();
    merger.clearInputs();
    for (SinkPair pair : directory.getPairs()) {
      if (!pair.hasEndOffset() || pair.getEndOffset() > request.getFirstOffset()) {
        for (int index = 0; index < Math.max(1, request.getStripeCount()); index++) {
          addReader(pair, index);
        }
      }
    }
  }

  /** For a small share of the streams, a sink answers a request for notices with results. */
  private boolean usesNotices() {
    return isAccepted && (!isFiltered || request.getShardIndexesCount() > 0);
  }

  private void addReader(SinkPair pair, int stripeIndex) {
    PairReader reader =
        new PairReader(
            pair,
            request.setStripeIndex(stripeIndex).build(),
            usesNotices(),
            merger.addInput(),
            transport,
            listener);
    readers.add(reader);
    reader.getCalls().forEach(call -> routes.put(call.endpoint, new Route(reader, call)));
  }

  private void mergeResults(long nowMillis) {
    List<ResultRun> runs = new ArrayList<>();
    long startOffset = request.getFirstOffset();
    // A skip past the end of a retired pair raises its mark, so the merge may continue.
    while (true) {
      long nextOffset = merger.takeResults(request.getFirstOffset(), isFiltered, runs);
      if (nextOffset == request.getFirstOffset()) {
        break;
      }
      request.setFirstOffset(nextOffset);
      readers.forEach(reader -> reader.skipTo(nextOffset));
    }
    if (request.getFirstOffset() > startOffset) {
      mergeWaitStartMillis = nowMillis;
      mergeWaitMillis = MIN_MERGE_WAIT_MILLIS;
      pairQueryDelayMillis = MIN_PAIR_QUERY_DELAY_MILLIS;
      listener.onResults(runs, request.getFirstOffset());
    }
  }

  private void stopAtGap(Endpoint endpoint, long sentOffset, long expectedOffset) {
    listener.onStopped(
        endpoint.address(),
        Status.INTERNAL.withDescription(
            "sent offset %d, expected %d".formatted(sentOffset, expectedOffset)));
  }

  private static Status describeOtherPair(SubscribeResponse response, PairReader reader) {
    return Status.UNAVAILABLE.withDescription(
        "belongs to sink pair %d, expected %d"
            .formatted(response.getSinkPair(), reader.getPairNumber()));
  }
}
