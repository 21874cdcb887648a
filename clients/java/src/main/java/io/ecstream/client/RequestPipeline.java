package io.ecstream.client;

import io.ecstream.protocol.v1.ProduceRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The uncommitted requests of a producer, and which of them may be sent on the current call. Does
 * no I/O.
 *
 * <p>After {@link #startProbing} one request is sent at a time, and each commit then raises the
 * limit, so that a cluster that refuses or stalls does not receive the whole window repeatedly.
 */
final class RequestPipeline {
  private static final int MAX_SENT_REQUESTS = 4096;
  private static final int LIMIT_INCREASE_PER_COMMIT = 3;
  private static final int MAX_BUNDLED_REQUESTS = 31;

  /** In unpacked bytes. A larger request is sent by itself. */
  private static final int MAX_BUNDLE_BYTES = 1 << 20;

  private final long maxSentBytes;
  private final Deque<PendingRequest> sentRequests = new ArrayDeque<>();
  private final Deque<PendingRequest> unsentRequests = new ArrayDeque<>();
  private long sentBytes;
  private long endSequence;
  private int sentRequestLimit = MAX_SENT_REQUESTS;

  RequestPipeline(long maxSentBytes) {
    this.maxSentBytes = maxSentBytes;
  }

  void addRequests(List<PendingRequest> requests) {
    unsentRequests.addAll(requests);
    requests.forEach(request -> endSequence = request.getEndSequence());
  }

  /** Returns the sequence that follows the last request that was added. */
  long getEndSequence() {
    return endSequence;
  }

  boolean isEmpty() {
    return sentRequests.isEmpty() && unsentRequests.isEmpty();
  }

  boolean canSend() {
    return !unsentRequests.isEmpty()
        && sentRequests.size() < sentRequestLimit
        && sentBytes < maxSentBytes;
  }

  /** Marks the next requests as sent, and returns the first with the others bundled. */
  ProduceRequest takeNextMessage() {
    long byteLimit = sentBytes + MAX_BUNDLE_BYTES;
    ProduceRequest.Builder message = takeNextRequest().toBuilder();
    while (canSend()
        && message.getBundledRequestsCount() < MAX_BUNDLED_REQUESTS
        && sentBytes + unsentRequests.getFirst().byteCount() <= byteLimit) {
      message.addBundledRequests(takeNextRequest());
    }
    return message.build();
  }

  private ProduceRequest takeNextRequest() {
    PendingRequest request = unsentRequests.removeFirst();
    sentRequests.addLast(request);
    sentBytes += request.byteCount();
    return request.message();
  }

  /** Makes the first uncommitted request the next one to send. */
  void rewindRequests() {
    while (!sentRequests.isEmpty()) {
      unsentRequests.addFirst(sentRequests.removeLast());
    }
    sentBytes = 0;
  }

  void startProbing() {
    sentRequestLimit = 1;
  }

  /** Removes and returns the requests that end at or before {@code sequence}. */
  List<PendingRequest> removeRequests(long sequence) {
    List<PendingRequest> removed = new ArrayList<>();
    while (!sentRequests.isEmpty() && sentRequests.getFirst().getEndSequence() <= sequence) {
      sentBytes -= sentRequests.getFirst().byteCount();
      removed.add(sentRequests.removeFirst());
    }
    // An attempt on an earlier call may have committed requests that this call has not sent.
    while (!unsentRequests.isEmpty() && unsentRequests.getFirst().getEndSequence() <= sequence) {
      removed.add(unsentRequests.removeFirst());
    }
    sentRequestLimit =
        Math.min(MAX_SENT_REQUESTS, sentRequestLimit + LIMIT_INCREASE_PER_COMMIT * removed.size());
    return removed;
  }
}
