package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

import io.ecstream.server.metadata.replica.MetadataReplica;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether this sink may have missed commits for longer than the outage timeout, during a
 * pause or without controllers. Sources have then ignored its credit, or must ignore it.
 */
final class OrderFreshness {
  private final MetadataReplica replica;
  private @Nullable Long lastConnectedNanos;
  private boolean isStale;
  private boolean isReading;

  OrderFreshness(MetadataReplica replica) {
    this.replica = replica;
  }

  /** Returns true from such an interruption until the replica has the commits that it missed. */
  boolean checkStale(long nowNanos) {
    // The opening of the session has made the replica current at the first call.
    isStale |=
        lastConnectedNanos != null && nowNanos - lastConnectedNanos > SCORING_OUTAGE_TIMEOUT_NANOS;
    if (replica.isConnected()) {
      lastConnectedNanos = nowNanos;
      if (isStale && !isReading) {
        isReading = true;
        replica.readCurrentState(
            _ -> isReading = false,
            _ -> {
              isReading = false;
              isStale = false;
            });
      }
    }
    return isStale;
  }
}
