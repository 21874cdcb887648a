package io.ecstream.server.source;

import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Decides whether a request fits under the backlog bound and the bound on uncommitted bytes.
 *
 * <p>A producer must leave free as many bytes as it occupies, up to a quarter of the bound. So a
 * flooding producer is refused, for as long as its events are retained, while a quiet one is still
 * accepted.
 */
record BacklogLimiter(
    BacklogShares shares, long maxBacklogBytes, LongSupplier uncommittedLimit, int sourceCount) {
  private static final int RESERVE_DIVISOR = 4;
  private static final int QUIET_RESERVE_DIVISOR = 8;

  /** Returns the reason to refuse a request that would add {@code requestBytes}, if any. */
  Optional<String> findRefusalReason(String producerId, long requestBytes, long backlogBytes) {
    long uncommittedBytes = shares.getUncommittedBytes();
    long maxUncommittedBytes = uncommittedLimit.getAsLong();
    if (exceedsBacklog(producerId, requestBytes, backlogBytes, maxBacklogBytes)) {
      return Optional.of(
          "the backlog of %d bytes is near backlog.max_bytes (%d); subscribers must consume results first"
              .formatted(backlogBytes, maxBacklogBytes));
    }
    if (!exceedsBound(uncommittedBytes, requestBytes, Long.MAX_VALUE, maxUncommittedBytes)) {
      return Optional.empty();
    }
    long ownUncommittedBytes = shares.getUncommittedBytes(producerId);
    // A busy producer that has just moved to this source occupies nothing here.
    long reservedBytes =
        shares.isQuiet(producerId)
            ? ownUncommittedBytes
            : Math.max(ownUncommittedBytes, maxUncommittedBytes / QUIET_RESERVE_DIVISOR);
    if (exceedsBound(uncommittedBytes, requestBytes, reservedBytes, maxUncommittedBytes)) {
      return Optional.of(
          "the source is overloaded: " + uncommittedBytes + " bytes await their commit");
    }
    return Optional.empty();
  }

  /** Returns whether the request must be refused if the backlog's bound is {@code boundBytes}. */
  boolean exceedsBacklog(String producerId, long requestBytes, long backlogBytes, long boundBytes) {
    // Far from the bound, no producer's share needs to be looked up.
    long maxUsedBytes = backlogBytes + sourceCount * shares.getUncommittedBytes();
    if (!exceedsBound(maxUsedBytes, requestBytes, Long.MAX_VALUE, boundBytes)) {
      return false;
    }
    long ownUncommittedBytes = shares.getUncommittedBytes(producerId);
    long ownBytes = ownUncommittedBytes + shares.getBacklogBytes(producerId);
    // Each other source may have accepted as much from a similar producer.
    long unseenBytes = (sourceCount - 1) * ownUncommittedBytes;
    return exceedsBound(
        backlogBytes + shares.getUncommittedBytes() + unseenBytes,
        requestBytes,
        ownBytes,
        boundBytes);
  }

  /**
   * Applies {@link #exceedsBacklog} to the backlog at which the order would be full. Below half of
   * its limit, the entries are too few for that estimate.
   */
  boolean exceedsOrder(
      String producerId, long requestBytes, long backlogBytes, double usedFraction) {
    long boundBytes = (long) ((double) backlogBytes / usedFraction);
    return usedFraction >= 0.5
        && boundBytes < maxBacklogBytes
        && exceedsBacklog(producerId, requestBytes, backlogBytes, boundBytes);
  }

  private static boolean exceedsBound(
      long usedBytes, long requestBytes, long ownBytes, long boundBytes) {
    return usedBytes > 0
        && usedBytes + requestBytes + Math.min(ownBytes, boundBytes / RESERVE_DIVISOR) > boundBytes;
  }
}
