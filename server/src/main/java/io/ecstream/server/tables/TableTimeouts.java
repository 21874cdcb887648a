package io.ecstream.server.tables;

import io.ecstream.server.runtime.Timeouts;
import java.util.concurrent.TimeUnit;

/** The intervals of this package. None delays a result. */
final class TableTimeouts {
  /** Between a node's comparisons of its disk with the registry. */
  static final long TABLE_SCAN_INTERVAL_NANOS = Timeouts.PROGRESS_REPORT_INTERVAL_NANOS / 5;

  /** Without copies in two zones, until one more member makes one; also after a failed copy. */
  static final long TABLE_COPY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** From a snapshot being due, until the next sink takes it. */
  static final long SNAPSHOT_TAKEOVER_DELAY_NANOS = 2 * TABLE_COPY_TIMEOUT_NANOS;

  /** Without copies in two zones, until a call that needs them fails. */
  static final long TABLE_COMMAND_TIMEOUT_NANOS = 20 * TABLE_COPY_TIMEOUT_NANOS;

  private TableTimeouts() {}
}
