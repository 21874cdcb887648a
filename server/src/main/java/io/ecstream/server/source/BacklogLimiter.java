package io.ecstream.server.source;

import io.ecstream.server.runtime.Interval;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides whether a request fits under the backlog bound and the bound on uncommitted bytes.
 *
 * <p>A producer must leave free as many bytes as it has offered in about the last second, up to a
 * quarter of the bound. So a flooding producer is refused while a quiet one is still accepted.
 */
final class BacklogLimiter {
  private static final int RESERVE_DIVISOR = 4;

  private final long maxBacklogBytes;
  private final long maxUncommittedBytes;
  private final Map<String, Long> recentBytesByProducer = new HashMap<>();
  private final Interval halfLife = Interval.ofMillis(500);

  BacklogLimiter(long maxBacklogBytes, long maxUncommittedBytes) {
    this.maxUncommittedBytes = maxUncommittedBytes;
    this.maxBacklogBytes = maxBacklogBytes;
  }

  /** Returns the reason to refuse a request that would add {@code requestBytes}, if any. */
  Optional<String> findRefusalReason(
      String producerId, long requestBytes, long backlogBytes, long uncommittedBytes) {
    long recentBytes =
        recentBytesByProducer.merge(producerId, requestBytes, Long::sum) - requestBytes;
    if (exceedsBound(backlogBytes + uncommittedBytes, requestBytes, recentBytes, maxBacklogBytes)) {
      return Optional.of(
          "the backlog of %d bytes is near backlog.max_bytes (%d); subscribers must consume results first"
              .formatted(backlogBytes, maxBacklogBytes));
    }
    if (exceedsBound(uncommittedBytes, requestBytes, recentBytes, maxUncommittedBytes)) {
      return Optional.of(
          "the source is overloaded: " + uncommittedBytes + " bytes await their commit");
    }
    return Optional.empty();
  }

  void poll(long nowNanos) {
    if (halfLife.tryRestart(nowNanos)) {
      recentBytesByProducer.replaceAll((producerId, bytes) -> bytes / 2);
      recentBytesByProducer.values().removeIf(bytes -> bytes == 0);
    }
  }

  /**
   * With no bytes in use any request fits; otherwise the reserve, which its retries raise, could
   * refuse it forever.
   */
  private static boolean exceedsBound(
      long usedBytes, long requestBytes, long recentBytes, long boundBytes) {
    return usedBytes > 0
        && usedBytes + requestBytes + Math.min(recentBytes, boundBytes / RESERVE_DIVISOR)
            > boundBytes;
  }
}
