package io.ecstream.server.source;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing of requests, with one flow per call. Calls with waiting requests get
 * equal shares of the bytes, and a call that uses less than its share goes first.
 */
final class FairQueue {
  /** {@code startTag} is the virtual time, in bytes per call, at which the request is due. */
  private record Entry(long startTag, long index, PendingRequest request) {}

  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::startTag).thenComparingLong(Entry::index));
  private final Map<ProduceCall, Long> finishTags = new HashMap<>();
  private long virtualTime;
  private long nextIndex;

  void addRequest(PendingRequest request) {
    long startTag = Math.max(virtualTime, finishTags.getOrDefault(request.call(), 0L));
    finishTags.put(request.call(), startTag + request.prepared().getPayloadBytes());
    entries.add(new Entry(startTag, nextIndex++, request));
  }

  @Nullable PendingRequest findFirst() {
    return entries.isEmpty() ? null : entries.element().request();
  }

  void removeFirst() {
    virtualTime = entries.remove().startTag();
    if (entries.isEmpty()) {
      finishTags.clear();
    }
  }

  /** Forgets the calls that are within their share. */
  void removeIdleCalls() {
    finishTags.values().removeIf(finishTag -> finishTag <= virtualTime);
  }
}
