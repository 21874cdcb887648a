package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.LinkProbe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Compares this controller's round trips to its peers with the peers' round trips to each other.
 */
final class SlowLinkDetector {
  static final int PROBE_PERIOD_MILLIS = 40;
  private static final long REPLY_TIMEOUT_NANOS = 300_000_000;

  /** A link is slow if 6 of its last 10 round trips were outliers. */
  private static final int SLOW_REPLY_COUNT = 6;

  private static final int WINDOW_MASK = (1 << 10) - 1;

  /** The last reply of a peer. Bit n of {@code outlierBits} is for the n-th reply before it. */
  private record Link(long receivedNanos, long roundTripNanos, int outlierBits) {}

  private final List<String> peerIds;
  private final BiConsumer<String, LinkProbe> sender;
  private final Interval probeInterval = Interval.ofMillis(PROBE_PERIOD_MILLIS);
  private final Map<String, Link> links = new HashMap<>();

  SlowLinkDetector(List<String> peerIds, BiConsumer<String, LinkProbe> sender) {
    this.peerIds = peerIds;
    this.sender = sender;
  }

  void poll(long nowNanos) {
    links.values().removeIf(link -> nowNanos - link.receivedNanos() > REPLY_TIMEOUT_NANOS);
    if (probeInterval.tryRestart(nowNanos)) {
      LinkProbe request = LinkProbe.newBuilder().setSentNanos(nowNanos).build();
      peerIds.forEach(peerId -> sender.accept(peerId, request));
    }
  }

  void handleProbe(String peerId, LinkProbe probe, long nowNanos) {
    if (probe.getIsReply()) {
      recordReply(peerId, probe, nowNanos);
    } else {
      answerRequest(peerId, probe);
    }
  }

  /** Returns whether every peer answers, and the link to each one is slow. */
  boolean isSlowerThanPeers() {
    return !links.isEmpty()
        && links.size() == peerIds.size()
        && links.values().stream()
            .allMatch(link -> Integer.bitCount(link.outlierBits()) >= SLOW_REPLY_COUNT);
  }

  private void answerRequest(String requesterId, LinkProbe request) {
    LinkProbe.Builder reply = request.toBuilder().setIsReply(true);
    Map<String, Link> otherLinks = new HashMap<>(links);
    otherLinks.remove(requesterId);
    if (otherLinks.size() == peerIds.size() - 1) {
      otherLinks.values().stream()
          .mapToLong(Link::roundTripNanos)
          .max()
          .ifPresent(reply::setPeerRoundTripNanos);
    }
    sender.accept(requesterId, reply.build());
  }

  private void recordReply(String peerId, LinkProbe reply, long nowNanos) {
    long roundTripNanos = nowNanos - reply.getSentNanos();
    Link previous = links.get(peerId);
    int outlierBits = 0;
    if (previous != null && reply.hasPeerRoundTripNanos()) {
      boolean isOutlier = Latencies.isOutlier(roundTripNanos, reply.getPeerRoundTripNanos());
      outlierBits = ((previous.outlierBits() << 1) | (isOutlier ? 1 : 0)) & WINDOW_MASK;
    }
    links.put(peerId, new Link(nowNanos, roundTripNanos, outlierBits));
  }
}
