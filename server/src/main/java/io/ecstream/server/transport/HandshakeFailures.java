package io.ecstream.server.transport;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The latest failed handshake of each peer that dials this node. Thread-safe. */
final class HandshakeFailures {
  /** Many times the reconnect delay, so a failure expires only if its peer has stopped dialing. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_PEER_COUNT = 256;

  private record Failure(String description, long timeNanos) {}

  private final LinkedHashMap<String, Failure> failuresByPeer = new LinkedHashMap<>();

  synchronized void recordFailure(String peerId, String description) {
    failuresByPeer.putLast(peerId, new Failure(description, System.nanoTime()));
    if (failuresByPeer.size() > MAX_PEER_COUNT) {
      failuresByPeer.pollFirstEntry();
    }
  }

  /**
   * Describes the latest failure if at least as many peers fail as are connected. If fewer fail,
   * the wrong configuration is theirs.
   */
  synchronized Optional<String> findRejection(Set<String> connectedPeerIds) {
    long nowNanos = System.nanoTime();
    failuresByPeer.keySet().removeAll(connectedPeerIds);
    failuresByPeer.values().removeIf(failure -> nowNanos - failure.timeNanos() > EXPIRY_NANOS);
    int failedCount = failuresByPeer.size();
    if (failedCount == 0 || failedCount < connectedPeerIds.size()) {
      return Optional.empty();
    }
    return Optional.of(
        "the handshake fails with %d of %d peers: %s"
            .formatted(
                failedCount,
                failedCount + connectedPeerIds.size(),
                failuresByPeer.lastEntry().getValue().description()));
  }
}
