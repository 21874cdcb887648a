package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.MAX_COPY_LOSS_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MAX_COPY_TARGET_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_COPY_LOSS_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_COPY_REORDER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_COPY_TARGET_TIMEOUT_NANOS;

/**
 * How long a record waits for the confirmation of its copy before it is sent again. The timeouts
 * grow with the measured latency and with the record's sends, so that copies do not multiply on a
 * saturated link or disk (journal/overload.md).
 */
final class CopyTimeouts {

  private static final int LATENCY_MULTIPLE = 3;
  private static final int LATENCY_GAIN_DIVISOR = 8;

  /** Enough to pass over one failed source and one failed sink. */
  private static final int MAX_FAST_SEND_COUNT = 3;

  private long latencyNanos;

  void recordLatency(long sampleNanos) {
    latencyNanos += (sampleNanos - latencyNanos) / LATENCY_GAIN_DIVISOR;
  }

  /** Returns the timeout for a target that confirms nothing, after {@code sendCount} sends. */
  long getInactivityTimeoutNanos(int sendCount) {
    return sendCount < MAX_FAST_SEND_COUNT
        ? Math.clamp(
            LATENCY_MULTIPLE * latencyNanos,
            MIN_COPY_TARGET_TIMEOUT_NANOS,
            MAX_COPY_TARGET_TIMEOUT_NANOS)
        : getLossTimeoutNanos();
  }

  /** Returns how much later than a copy a confirmed one must have been sent to overtake it. */
  long getReorderTimeoutNanos(int sendCount) {
    return sendCount < MAX_FAST_SEND_COUNT
        ? Math.max(MIN_COPY_REORDER_TIMEOUT_NANOS, latencyNanos)
        : getLossTimeoutNanos();
  }

  /** Returns the timeout for a target that confirms other records. */
  long getLossTimeoutNanos() {
    return Math.clamp(
        LATENCY_MULTIPLE * latencyNanos, MIN_COPY_LOSS_TIMEOUT_NANOS, MAX_COPY_LOSS_TIMEOUT_NANOS);
  }
}
