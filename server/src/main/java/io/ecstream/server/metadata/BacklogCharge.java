package io.ecstream.server.metadata;

/** What stored data counts against {@code backlog.max_bytes}: its size plus one disk block. */
public final class BacklogCharge {
  /** Covers the padding and the index entry of a record, so tiny micro-batches are bounded too. */
  private static final int RECORD_OVERHEAD_BYTES = 4096;

  private BacklogCharge() {}

  public static long computeRecordCharge(long recordBytes) {
    return recordBytes + RECORD_OVERHEAD_BYTES;
  }

  /** Returns the charge of a run of one micro-batch until its payload is released. */
  public static long computeBatchCharge(long payloadBytes, long resultBytes) {
    return computeRecordCharge(payloadBytes) + computeRecordCharge(resultBytes);
  }
}
