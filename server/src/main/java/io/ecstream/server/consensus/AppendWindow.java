package io.ecstream.server.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The append requests in flight to one follower, and the index of the next entry to send. Requests
 * and replies can be lost or reordered. Not thread-safe.
 */
final class AppendWindow {
  /** With the limits of one request, less than the queue of Ratis's log, which blocks if full. */
  static final int MAX_REQUEST_COUNT = 8;

  static final long TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RaftEndpoint.REQUEST_TIMEOUT_MILLIS);

  private record Request(long firstIndex, long lastIndex, long sentNanos) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private long nextIndex;
  private long lastCallId = -1;

  /** The rejections of calls up to this one precede the last change of {@link #nextIndex}. */
  private long lastStaleCallId = -1;

  /** Whether the follower's position is unknown, in which case one request is in flight. */
  private boolean isProbing;

  private boolean isSuspended;

  AppendWindow(long nextIndex) {
    this.nextIndex = nextIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  long getLastCallId() {
    return lastCallId;
  }

  boolean isFull() {
    return isSuspended || requests.size() >= (isProbing ? 1 : MAX_REQUEST_COUNT);
  }

  /** Records a request that begins at the next index. A heartbeat has no entries. */
  void recordRequest(long callId, int entryCount, long nowNanos) {
    lastCallId = callId;
    if (entryCount > 0) {
      requests.addLast(new Request(nextIndex, nextIndex + entryCount - 1, nowNanos));
      nextIndex += entryCount;
    }
  }

  /** Records that the follower has synced all entries up to {@code matchIndex}. */
  void recordSuccess(long matchIndex) {
    isSuspended = false;
    while (!requests.isEmpty() && requests.getFirst().lastIndex() <= matchIndex) {
      requests.removeFirst();
      isProbing = false;
    }
  }

  /**
   * Continues at the index that the follower asks for. It may be below entries that the follower
   * has confirmed, if that has returned with an old or empty disk.
   */
  void recordRejection(long callId, long requestedIndex) {
    isSuspended = false;
    if (callId > lastStaleCallId) {
      restartAt(requestedIndex);
    }
  }

  /** Repeats all requests in flight if the oldest has timed out. */
  void expireRequests(long nowNanos) {
    if (!requests.isEmpty() && nowNanos - requests.getFirst().sentNanos() > TIMEOUT_NANOS) {
      restartAt(requests.getFirst().firstIndex());
    }
  }

  /** Admits no entries until the follower answers a heartbeat, which spares reading them. */
  void suspend() {
    isSuspended = true;
  }

  void restartAt(long index) {
    nextIndex = index;
    requests.clear();
    lastStaleCallId = lastCallId;
    isProbing = true;
  }
}
