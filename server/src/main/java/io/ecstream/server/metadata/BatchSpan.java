package io.ecstream.server.metadata;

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
 * Only the first is kept as a message. Each following one has a single row range, and differs from
 * the first in four little-endian 32-bit values, which are also its form in a snapshot:
 *
 * <pre>
 * | first row | events of the span up to its end | labelled events | result bytes |
 * </pre>
 */
public final class BatchSpan {
  private static final int FIRST_ROW_POSITION = 0;
  private static final int END_EVENT_COUNT_POSITION = 4;
  private static final int LABELLED_COUNT_POSITION = 8;
  private static final int RESULT_BYTES_POSITION = 12;
  private static final int BYTES_PER_BATCH = 16;
  private static final int MIN_CAPACITY_BYTES = 16 * BYTES_PER_BATCH;
  private static final byte[] NO_BATCHES = {};
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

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
        bytes.length % BYTES_PER_BATCH == 0, "following_batches has %s bytes", bytes.length);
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
    return 1 + followingByteCount / BYTES_PER_BATCH;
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
        .setLabelledCount(first.hasSkip() ? 0 : readValue(index, LABELLED_COUNT_POSITION))
        .setResultBytes(readValue(index, RESULT_BYTES_POSITION))
        .clearAcceptedRows()
        .addAcceptedRows(
            RowRange.newBuilder()
                .setFirstRow(readValue(index, FIRST_ROW_POSITION))
                .setRowCount(eventCount)
                .build())
        .build();
  }

  void appendBatch(int firstRow, int eventCount, int labelledCount, int resultBytes) {
    int endEventCount = Math.addExact(countEvents(getBatchCount()), eventCount);
    if (followingByteCount == following.length) {
      following = Arrays.copyOf(following, Math.max(MIN_CAPACITY_BYTES, 2 * following.length));
    }
    INT_VIEW.set(following, followingByteCount + FIRST_ROW_POSITION, firstRow);
    INT_VIEW.set(following, followingByteCount + END_EVENT_COUNT_POSITION, endEventCount);
    INT_VIEW.set(following, followingByteCount + LABELLED_COUNT_POSITION, labelledCount);
    INT_VIEW.set(following, followingByteCount + RESULT_BYTES_POSITION, resultBytes);
    followingByteCount += BYTES_PER_BATCH;
  }

  /** Returns the entries from {@code firstBatch} up to, but excluding, {@code endBatch}. */
  BatchSpan createSubspan(long firstBatch, long endBatch) {
    BatchSpan subspan = new BatchSpan(createBatch(firstBatch));
    int endIndex = Math.toIntExact(endBatch - first.getBatch());
    for (int index = Math.toIntExact(firstBatch - first.getBatch()) + 1;
        index < endIndex;
        index++) {
      subspan.appendBatch(
          readValue(index, FIRST_ROW_POSITION),
          countEvents(index + 1) - countEvents(index),
          readValue(index, LABELLED_COUNT_POSITION),
          readValue(index, RESULT_BYTES_POSITION));
    }
    return subspan;
  }

  /** {@code newFirst} may differ only in the fields that all entries share, and in its labels. */
  BatchSpan withFirst(OrderedBatch newFirst) {
    return new BatchSpan(newFirst, Arrays.copyOf(following, followingByteCount));
  }

  /** Returns the events of the first {@code batchCount} entries, of which there is at least one. */
  private int countEvents(int batchCount) {
    return batchCount == 1
        ? first.getEventCount()
        : readValue(batchCount - 1, END_EVENT_COUNT_POSITION);
  }

  private int readValue(int batchIndex, int valuePosition) {
    return (int) INT_VIEW.get(following, (batchIndex - 1) * BYTES_PER_BATCH + valuePosition);
  }
}
