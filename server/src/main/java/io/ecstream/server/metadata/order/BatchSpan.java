package io.ecstream.server.metadata.order;

import com.google.common.base.Preconditions;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RowRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive entries of the order: a change, or micro-batches of one run, normally all of them.
 * Only the first is kept as a message. Each following one has a single row range, which continues
 * the preceding rows, and is one little-endian 64-bit value, also in a snapshot:
 *
 * <pre>
 * bits  0 to 21  the events of the span up to the end of this micro-batch
 * bits 22 to 38  its labelled events
 * bits 39 to 63  its result bytes
 * </pre>
 */
public final class BatchSpan {
  private static final int END_EVENT_COUNT_BITS = 22;
  private static final int LABELLED_COUNT_BITS = 17;
  private static final int RESULT_BYTES_SHIFT = END_EVENT_COUNT_BITS + LABELLED_COUNT_BITS;
  private static final int MIN_CAPACITY_BYTES = 16 * Long.BYTES;
  private static final byte[] NO_BATCHES = {};
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final OrderedBatch first;

  /** No value below {@code followingByteCount} ever changes. */
  private byte[] following;

  private int followingByteCount;

  BatchSpan(OrderedBatch first) {
    this(first, NO_BATCHES);
  }

  private BatchSpan(OrderedBatch first, byte[] followingBytes) {
    this.first = first;
    following = followingBytes;
    followingByteCount = followingBytes.length;
  }

  static BatchSpan fromMessage(OrderedBatch message) {
    byte[] bytes = message.getFollowingBatches().toByteArray();
    Preconditions.checkArgument(
        bytes.length % Long.BYTES == 0, "following_batches has %s bytes", bytes.length);
    return bytes.length == 0
        ? new BatchSpan(message)
        : new BatchSpan(message.toBuilder().clearFollowingBatches().build(), bytes);
  }

  OrderedBatch toMessage() {
    return followingByteCount == 0
        ? first
        : first.toBuilder()
            .setFollowingBatches(UnsafeByteOperations.unsafeWrap(following, 0, followingByteCount))
            .build();
  }

  /** The other entries have the same record, sink pair, job epoch and skip. */
  public OrderedBatch getFirst() {
    return first;
  }

  public long getEndBatch() {
    return first.getBatch() + getBatchCount();
  }

  public long getEventCount() {
    return countEvents(getBatchCount());
  }

  int getBatchCount() {
    return 1 + followingByteCount / Long.BYTES;
  }

  OrderedBatch createBatch(long batchNumber) {
    int index = Math.toIntExact(batchNumber - first.getBatch());
    if (index == 0) {
      return first;
    }
    int eventCount = countEvents(index + 1) - countEvents(index);
    return first.toBuilder()
        .setBatch(batchNumber)
        .setFirstOffset(first.getFirstOffset() + countEvents(index))
        .setEventCount(eventCount)
        .setLabelledCount(first.hasSkip() ? 0 : getLabelledCount(index))
        .setResultBytes(getResultBytes(index))
        .clearAcceptedRows()
        .addAcceptedRows(
            RowRange.newBuilder().setFirstRow(findFirstRow(index)).setRowCount(eventCount).build())
        .build();
  }

  /** Returns false, and changes nothing, if the micro-batch needs a span of its own. */
  boolean tryAppendBatch(int firstRow, int eventCount, int labelledCount, long resultBytes) {
    boolean canAppend =
        firstRow == findFirstRow(getBatchCount())
            && getEventCount() + eventCount < 1 << END_EVENT_COUNT_BITS
            && labelledCount >>> LABELLED_COUNT_BITS == 0
            && resultBytes >>> (Long.SIZE - RESULT_BYTES_SHIFT) == 0;
    if (canAppend) {
      appendBatch(eventCount, labelledCount, resultBytes);
    }
    return canAppend;
  }

  /** Returns the entries from {@code firstBatch} up to, but excluding, {@code endBatch}. */
  BatchSpan createSubspan(long firstBatch, long endBatch) {
    BatchSpan subspan = new BatchSpan(createBatch(firstBatch));
    int endIndex = Math.toIntExact(endBatch - first.getBatch());
    for (int index = Math.toIntExact(firstBatch - first.getBatch()) + 1;
        index < endIndex;
        index++) {
      subspan.appendBatch(
          countEvents(index + 1) - countEvents(index),
          getLabelledCount(index),
          getResultBytes(index));
    }
    return subspan;
  }

  /**
   * {@code newFirst} may differ only in the fields that all entries share, and in its labels. The
   * spans share their array, since only the commit that has created a span appends to it.
   */
  BatchSpan withFirst(OrderedBatch newFirst) {
    BatchSpan changed = new BatchSpan(newFirst, following);
    changed.followingByteCount = followingByteCount;
    return changed;
  }

  private void appendBatch(int eventCount, int labelledCount, long resultBytes) {
    long value =
        (getEventCount() + eventCount)
            | (long) labelledCount << END_EVENT_COUNT_BITS
            | resultBytes << RESULT_BYTES_SHIFT;
    if (followingByteCount == following.length) {
      following = Arrays.copyOf(following, Math.max(MIN_CAPACITY_BYTES, 2 * following.length));
    }
    LONG_VIEW.set(following, followingByteCount, value);
    followingByteCount += Long.BYTES;
  }

  /** Returns the events of the first {@code batchCount} entries, of which there is at least one. */
  private int countEvents(int batchCount) {
    return batchCount == 1
        ? first.getEventCount()
        : (int) readValue(batchCount - 1) & ((1 << END_EVENT_COUNT_BITS) - 1);
  }

  /** A first entry that has a following one lists its rows, since it lacks some of the record's. */
  private int findFirstRow(int batchIndex) {
    RowRange rows = first.getAcceptedRowsList().getLast();
    return rows.getFirstRow()
        + rows.getRowCount()
        + countEvents(batchIndex)
        - first.getEventCount();
  }

  private int getLabelledCount(int batchIndex) {
    return (int) (readValue(batchIndex) >>> END_EVENT_COUNT_BITS)
        & ((1 << LABELLED_COUNT_BITS) - 1);
  }

  private long getResultBytes(int batchIndex) {
    return readValue(batchIndex) >>> RESULT_BYTES_SHIFT;
  }

  private long readValue(int batchIndex) {
    return (long) LONG_VIEW.get(following, (batchIndex - 1) * Long.BYTES);
  }
}
