package io.ecstream.server.metadata.command;

/** What stored data counts against {@code backlog.max_bytes}: its size plus one disk block. */
public final class BacklogCharge {
  /** Covers the padding and the index entry of a record, so tiny micro-batches are bounded too. */
  private static final int RECORD_OVERHEAD_BYTES = 4096;

  /** Stream length, event id, label and prediction. */
  public static final int RESULT_BYTES_PER_EVENT = 2 + 8 + 8 + 8;

  private BacklogCharge() {}

  /** Returns an upper bound on the micro-batches whose results have {@code chargedBytes} in all. */
  public static long computeMaxBatchCount(long chargedBytes, long eventCount) {
    long count = (chargedBytes - eventCount * RESULT_BYTES_PER_EVENT) / RECORD_OVERHEAD_BYTES;
    return Math.max(1, Math.min(count, eventCount));
  }

  public static long computeRecordCharge(long recordBytes) {
    return recordBytes + RECORD_OVERHEAD_BYTES;
  }

  /** Returns the charge of a run of one micro-batch until its payload is released. */
  public static long computeBatchCharge(long payloadBytes, long resultBytes) {
    return computeRecordCharge(payloadBytes) + computeRecordCharge(resultBytes);
  }
}
