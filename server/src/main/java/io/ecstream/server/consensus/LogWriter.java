package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.storage.DiskExecutor;
import io.ecstream.server.wire.RaftLogRecord;

/** Syncs the changes of a {@link RaftLog} off the role thread, all that are waiting at once. */
final class LogWriter {
  private static final long RETRY_DELAY_NANOS = 200_000_000;

  /** An idle controller has no later sync that could show its recovery. */
  private static final long SLOW_SYNC_HOLD_NANOS = 2_000_000_000;

  private final Environment environment;
  private final RaftLog log;
  private final LogFiles files;
  private final DiskExecutor executor;
  private boolean isWriting;
  private boolean hasFailed;
  private long writeStartNanos;
  private long slowEndNanos;

  LogWriter(Environment environment, RaftLog log, LogFiles files, DiskExecutor executor) {
    this.environment = environment;
    this.log = log;
    this.files = files;
    this.executor = executor;
    slowEndNanos = environment.getNanoTime();
  }

  /** Returns whether the last write has failed. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** See {@link LogFiles#takeCompactionLimit}. Returns 0 during a write, which owns the files. */
  long takeCompactionLimit() {
    return isWriting ? 0 : files.takeCompactionLimit();
  }

  /** Returns whether the current or the last write is slow. */
  boolean isSlow(long nowNanos) {
    return nowNanos - slowEndNanos < 0
        || (isWriting && nowNanos - writeStartNanos > REPLICATION_STALL_TIMEOUT_NANOS);
  }

  void poll(long nowNanos) {
    if (isWriting || (hasFailed && nowNanos - writeStartNanos < RETRY_DELAY_NANOS)) {
      return;
    }
    RaftLogRecord.Builder record = log.startWrite().orElse(null);
    if (record != null) {
      isWriting = true;
      writeStartNanos = nowNanos;
      long randomToken = environment.getRandom().nextLong();
      executor.submit(
          _ -> {
            files.writeRecord(record, randomToken);
            return true;
          },
          result -> finishWrite(result.isPresent()));
    }
  }

  private void finishWrite(boolean isSynced) {
    long nowNanos = environment.getNanoTime();
    boolean isSlow = nowNanos - writeStartNanos > REPLICATION_STALL_TIMEOUT_NANOS;
    slowEndNanos = isSlow ? nowNanos + SLOW_SYNC_HOLD_NANOS : nowNanos;
    isWriting = false;
    hasFailed = !isSynced;
    log.finishWrite(isSynced);
  }
}
