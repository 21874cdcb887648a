package io.ecstream.server.source;

import java.util.List;

/**
 * The bytes that each Produce call may have unanswered. The busy calls share a total. One that uses
 * little of its credit counts as a fraction of a call, so that a thousand quiet producers do not
 * limit the rate of a busy one.
 */
final class CallCredit {
  /** A call counts in full once its requests take this fraction of its credit. */
  private static final double FULL_USE_FRACTION = 0.5;

  /** Up to this many busy calls count in full, however little they use. */
  private static final int MAX_EQUAL_CALL_COUNT = 16;

  /** With more, the total is still divided by at least this, since each may begin a flood. */
  private static final int MIN_SHARE_COUNT = 8;

  private final long totalBytes;
  private long creditBytes;

  CallCredit(long totalBytes) {
    this.totalBytes = totalBytes;
    creditBytes = totalBytes;
  }

  /** Returns the credit for the next heartbeat interval. {@code calls} include every busy one. */
  long updateCredit(List<ProduceCall> calls) {
    int busyCount = 0;
    double shareCount = 0;
    for (ProduceCall call : calls) {
      busyCount += call.getUnansweredCount() > 0 ? 1 : 0;
      shareCount +=
          Math.min(1, (double) call.getPendingBytes() / (FULL_USE_FRACTION * (double) creditBytes));
    }
    double divisor =
        busyCount <= MAX_EQUAL_CALL_COUNT
            ? Math.max(1, busyCount)
            : Math.max(MIN_SHARE_COUNT, shareCount);
    creditBytes = Math.max(1, (long) ((double) totalBytes / divisor));
    return creditBytes;
  }
}
