package io.ecstream.server.results;

import io.ecstream.protocol.EventValidator;
import io.ecstream.server.runtime.MemoryBudget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Bounds the heap of the reads that exceed what their Subscribe call has reserved, as one large
 * micro-batch does. They start in order of arrival. A read ends when its response is passed to
 * gRPC, so no client can prolong it.
 */
final class ReadBudget {
  /** A stream name and a text id with their lengths, and five numbers. */
  private static final int MAX_ROW_BYTES =
      2 * (EventValidator.MAX_STREAM_BYTES + Character.BYTES) + 5 * Long.BYTES;

  /** A source ends a run with the request at which it has 4 MiB of results, which has up to 8. */
  private static final int MAX_UNPACKED_BYTES = 12 << 20;

  private record Read(long byteCount, Runnable start) {}

  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private final MemoryBudget budget;

  ReadBudget(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns an upper bound on the heap that {@code entry} takes once it is unpacked. */
  static long estimateUnpackedBytes(ResultEntry entry) {
    return Math.min((entry.endOffset - entry.firstOffset) * MAX_ROW_BYTES, MAX_UNPACKED_BYTES);
  }

  static long countStoredBytes(List<ResultEntry> entries) {
    long byteCount = 0;
    for (ResultEntry entry : entries) {
      byteCount += entry.chargedBytes;
    }
    return byteCount;
  }

  /** Runs {@code start} once {@code byteCount} is charged. The read must release that. */
  void queueRead(long byteCount, Runnable start) {
    waitingReads.add(new Read(byteCount, start));
    startReads();
  }

  void releaseBytes(long byteCount) {
    budget.addBytes(-byteCount);
  }

  /** A read that exceeds the whole budget runs alone. */
  void startReads() {
    while (!waitingReads.isEmpty()
        && (budget.getUsedBytes() == 0
            || waitingReads.element().byteCount() <= budget.getFreeBytes())) {
      Read read = waitingReads.remove();
      budget.addBytes(read.byteCount());
      read.start().run();
    }
  }
}
