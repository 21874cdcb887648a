package io.ecstream.server.metadata.subscriptions;

import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ResultSpan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToLongFunction;

/** The range and the backlog charge of the retained results. */
final class ResultSpans {
  private final Deque<ResultSpan> spans = new ArrayDeque<>();
  private long retainedOffset;
  private long chargedBytes;
  private long batchCount;

  ResultSpans(MetadataSnapshot snapshot) {
    retainedOffset = snapshot.getRetainedOffset();
    snapshot.getResultSpansList().forEach(this::restoreSpan);
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllResultSpans(spans).setRetainedOffset(retainedOffset);
  }

  long getRetainedOffset() {
    return retainedOffset;
  }

  long getEndOffset() {
    return spans.isEmpty() ? retainedOffset : spans.getLast().getEndOffset();
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  long getBatchCount() {
    return batchCount;
  }

  /**
   * Sums {@code field} of the spans that end after {@code startOffset}, up to {@code endOffset}.
   */
  long sumSpans(ToLongFunction<ResultSpan> field, long startOffset, long endOffset) {
    return spans.stream()
        .takeWhile(span -> span.getEndOffset() <= endOffset)
        .filter(span -> span.getEndOffset() > startOffset)
        .mapToLong(field)
        .sum();
  }

  /** Extends the last span while that is charged less than {@code minSpanBytes}. */
  void addResults(int eventCount, long resultBytes, long minSpanBytes) {
    long endOffset = getEndOffset() + eventCount;
    long spanBytes = BacklogCharge.computeRecordCharge(resultBytes);
    long spanBatchCount = 1;
    chargedBytes += spanBytes;
    batchCount++;
    if (!spans.isEmpty() && spans.getLast().getChargedBytes() < minSpanBytes) {
      ResultSpan last = spans.removeLast();
      spanBytes += last.getChargedBytes();
      spanBatchCount += last.getBatchCount();
    }
    spans.addLast(
        ResultSpan.newBuilder()
            .setEndOffset(endOffset)
            .setChargedBytes(spanBytes)
            .setBatchCount(spanBatchCount)
            .build());
  }

  void releaseResultsBelow(long offset) {
    retainedOffset = offset;
    while (!spans.isEmpty() && spans.getFirst().getEndOffset() <= retainedOffset) {
      ResultSpan released = spans.removeFirst();
      chargedBytes -= released.getChargedBytes();
      batchCount -= released.getBatchCount();
    }
  }

  private void restoreSpan(ResultSpan span) {
    long spanBatchCount =
        span.getBatchCount() > 0
            ? span.getBatchCount()
            : BacklogCharge.computeMaxBatchCount(
                span.getChargedBytes(), span.getEndOffset() - getEndOffset());
    spans.addLast(span.toBuilder().setBatchCount(spanBatchCount).build());
    chargedBytes += span.getChargedBytes();
    batchCount += spanBatchCount;
  }
}
