package io.ecstream.server.source;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing of requests, with one flow per call. Calls with waiting requests get
 * equal shares of the bytes, and a call that uses less than its share goes first. A call keeps the
 * share that it has recently left unused, so that a short burst does not count as a flood.
 */
final class FairQueue {
  /** An unused share expires exponentially with this time constant. */
  private static final double SHARE_TIME_CONSTANT_NANOS = 500e6;

  /** {@code startTag} is the virtual time, in bytes per call, at which the request is due. */
  private record Entry(long startTag, long index, PendingRequest request) {}

  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::startTag).thenComparingLong(Entry::index));
  private final Map<ProduceCall, Long> finishTags = new HashMap<>();
  private long virtualTime;

  /** Follows {@link #virtualTime} with a lag. Shares before it have expired. */
  private double minStartTag;

  private long expiryNanos;
  private long nextIndex;

  FairQueue(long nowNanos) {
    expiryNanos = nowNanos;
  }

  void addRequest(PendingRequest request) {
    long startTag = Math.max((long) minStartTag, finishTags.getOrDefault(request.call(), 0L));
    finishTags.put(request.call(), startTag + request.prepared().getPayloadBytes());
    entries.add(new Entry(startTag, nextIndex++, request));
  }

  @Nullable PendingRequest findFirst() {
    return entries.isEmpty() ? null : entries.element().request();
  }

  /** Returns whether the call of the first request, which must exist, has an unused share. */
  boolean isFirstBelowShare() {
    return entries.element().startTag() < virtualTime;
  }

  void removeFirst() {
    virtualTime = Math.max(virtualTime, entries.remove().startTag());
    if (entries.isEmpty()) {
      minStartTag = (double) virtualTime;
      finishTags.clear();
    }
  }

  /** Expires unused shares, and forgets the calls that have used no later one. */
  void removeIdleCalls(long nowNanos) {
    double decay = StrictMath.exp((double) (expiryNanos - nowNanos) / SHARE_TIME_CONSTANT_NANOS);
    expiryNanos = nowNanos;
    minStartTag += (1 - decay) * ((double) virtualTime - minStartTag);
    finishTags.values().removeIf(finishTag -> finishTag <= (long) minStartTag);
  }
}
