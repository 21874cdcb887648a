package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.MAX_FETCH_TIMEOUT_NANOS;

import io.ecstream.server.wire.FetchedResults;

/**
 * The timeout of the requests for results to one node. An answer has up to 1 MiB, so retries at a
 * fixed interval would fill a slow link with duplicates. The timeout is twice the duration of the
 * last transfer, and doubles at each retry of an unanswered request.
 */
final class FetchTimeout {
  private static final long NO_REQUEST = -1;

  private final long minTimeoutNanos;
  private long timeoutNanos;
  private long pendingOffset = NO_REQUEST;
  private long firstSendNanos;
  private long lastSendNanos;

  FetchTimeout(long minTimeoutNanos) {
    this.minTimeoutNanos = minTimeoutNanos;
    timeoutNanos = minTimeoutNanos;
  }

  /** Returns whether a request for {@code offset} is unanswered and has not timed out. */
  boolean isPending(long offset, long nowNanos) {
    return offset == pendingOffset && nowNanos - lastSendNanos < timeoutNanos;
  }

  /** Returns the timeout of this request. */
  long recordRequest(long offset, long nowNanos) {
    if (offset == pendingOffset) {
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_FETCH_TIMEOUT_NANOS);
    } else {
      pendingOffset = offset;
      firstSendNanos = nowNanos;
    }
    lastSendNanos = nowNanos;
    return timeoutNanos;
  }

  void recordAnswer(FetchedResults fetched, long nowNanos) {
    if (fetched.getFirstOffset() == pendingOffset) {
      pendingOffset = NO_REQUEST;
      timeoutNanos =
          Math.clamp(2 * (nowNanos - firstSendNanos), minTimeoutNanos, MAX_FETCH_TIMEOUT_NANOS);
    }
  }
}
