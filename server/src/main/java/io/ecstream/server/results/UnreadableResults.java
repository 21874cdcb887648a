package io.ecstream.server.results;

import io.ecstream.server.runtime.Interval;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The result records whose read failed. The failure may be transient and the record the last copy,
 * so each is retained and read again until it is consumed or its replacement is synced.
 */
final class UnreadableResults {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableResults.class);

  private final RecordLog log;
  private final Predicate<StoredRecord> restoreRecord;
  private final TreeMap<Long, StoredRecord> recordsByEndOffset = new TreeMap<>();
  private final Interval retryInterval = Interval.ofMillis(50);
  private long retriedEndOffset;
  private boolean isReading;

  /** {@code restoreRecord} receives a record that is readable again; true takes its ownership. */
  UnreadableResults(RecordLog log, Predicate<StoredRecord> restoreRecord) {
    this.log = log;
    this.restoreRecord = restoreRecord;
  }

  void addRecord(long firstOffset, long endOffset, StoredRecord record) {
    LOGGER.error(
        "The results at offsets {} to {} ({}) are damaged or unreadable; restoring them",
        firstOffset,
        endOffset - 1,
        record);
    recordsByEndOffset.put(endOffset, record);
  }

  /** Releases the record that ends at {@code endOffset}, if there is one. */
  void releaseRecord(long endOffset) {
    StoredRecord record = recordsByEndOffset.remove(endOffset);
    if (record != null) {
      log.release(record);
    }
  }

  void poll(long retainedOffset, long nowNanos) {
    while (!recordsByEndOffset.isEmpty() && recordsByEndOffset.firstKey() <= retainedOffset) {
      releaseRecord(recordsByEndOffset.firstKey());
    }
    if (!isReading && retryInterval.tryRestart(nowNanos)) {
      retryNextRecord();
    }
  }

  /** Reads the records in rotation, and continues without a delay while the reads succeed. */
  private void retryNextRecord() {
    if (recordsByEndOffset.isEmpty()) {
      return;
    }
    Map.Entry<Long, StoredRecord> next =
        Objects.requireNonNullElse(
            recordsByEndOffset.higherEntry(retriedEndOffset), recordsByEndOffset.firstEntry());
    retriedEndOffset = next.getKey();
    isReading = true;
    log.read(
        next.getValue(),
        value -> {
          isReading = false;
          if (value.isPresent()
              && recordsByEndOffset.entrySet().contains(next)
              && restoreRecord.test(next.getValue())) {
            recordsByEndOffset.remove(next.getKey());
            retryNextRecord();
          }
        });
  }
}
