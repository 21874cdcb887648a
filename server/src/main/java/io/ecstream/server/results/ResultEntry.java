package io.ecstream.server.results;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import org.jspecify.annotations.Nullable;

/** One micro-batch of a {@link ResultStore}. */
final class ResultEntry {
  final long firstOffset;
  final long endOffset;
  final long chargedBytes;

  /** See {@link ResultKey#skipCount}. */
  final int skipCount;

  long queuedNanos;

  /** Exactly one of these two is set while the entry is in the store. */
  @Nullable ResultBatch unsynced;

  @Nullable StoredRecord stored;

  ResultEntry(long firstOffset, long endOffset, int valueBytes, int skipCount) {
    this.skipCount = skipCount;
    this.firstOffset = firstOffset;
    this.endOffset = endOffset;
    chargedBytes = BacklogCharge.computeRecordCharge(valueBytes);
  }
}
