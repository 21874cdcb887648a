package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.COPY_TARGET_BACKOFF_NANOS;
import static io.ecstream.server.runtime.Timeouts.OVERTAKEN_TARGET_BACKOFF_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.holder.CopyPlacement;
import io.ecstream.server.runtime.PeerMonitor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that can hold a source's second copy. The one with the fewest unconfirmed bytes is
 * chosen, and a sink only if every other source is unavailable or far behind this source's own
 * disk. But each of only two sources would then receive every event, so at high rates the standby
 * sink shares their copies (journal/second-copy-placement.md).
 */
final class CopyTargets {
  private static final long SINK_BIAS_BYTES = 8 << 20;
  private static final long OVERTAKEN_BIAS_BYTES = SINK_BIAS_BYTES / 2;

  /** About 40 MB/s. Below that, copies stay on the sources, so a sink may fail along with one. */
  private static final long SHARING_BIAS_BYTES = 256 << 10;

  /** One candidate. */
  static final class Target {
    final String nodeId;
    private long biasBytes;
    private long backoffEndNanos;
    long unconfirmedBytes;
    long lastSyncNanos;

    /** The highest index, among all sends of this source, of a copy that the node has confirmed. */
    long confirmedSendIndex;

    private Target(String nodeId, long nowNanos) {
      this.nodeId = nodeId;

      lastSyncNanos = nowNanos;
      backoffEndNanos = nowNanos;
    }

    /** The overtaken copies no longer count as unconfirmed, but still occupy the link. */
    void recordOvertaking(long nowNanos) {
      backoffEndNanos = nowNanos + OVERTAKEN_TARGET_BACKOFF_NANOS;
    }

    private long getCost(long localUnsyncedBytes, long nowNanos) {
      return unconfirmedBytes
          + (biasBytes == 0 ? 0 : biasBytes + localUnsyncedBytes)
          + (nowNanos - backoffEndNanos < 0 ? OVERTAKEN_BIAS_BYTES : 0);
    }
  }

  private final PeerMonitor peers;
  private final List<Target> targets = new ArrayList<>();
  private final List<Target> sinks;
  private final long standbyBiasBytes;
  private long localUnsyncedBytes;

  CopyTargets(String sourceId, ClusterConfig config, PeerMonitor peers, long nowNanos) {
    this.peers = peers;
    List<String> sourceIds = config.getNodeIds(NodeRole.SOURCE);
    for (int step = 1; step < sourceIds.size(); step++) {
      String nodeId = sourceIds.get((sourceIds.indexOf(sourceId) + step) % sourceIds.size());
      targets.add(new Target(nodeId, nowNanos));
    }
    sinks = config.getNodeIds(NodeRole.SINK).stream().map(id -> new Target(id, nowNanos)).toList();
    targets.addAll(sinks);
    standbyBiasBytes = sourceIds.size() == 2 ? SHARING_BIAS_BYTES : SINK_BIAS_BYTES;
    recordDriver(sinks.getFirst().nodeId);
    List<String> eligibleIds = CopyPlacement.listEligibleIds(config, sourceId);
    targets.removeIf(target -> !eligibleIds.contains(target.nodeId));
  }

  /** Returns the best available target; if there is none, the one after {@code previous}. */
  Target selectTarget(@Nullable Target previous, long nowNanos) {
    Target best = findAvailableTarget(nowNanos);
    return best != null ? best : targets.get((targets.indexOf(previous) + 1) % targets.size());
  }

  @Nullable Target findAvailableTarget(long nowNanos) {
    Target best = null;
    for (Target target : targets) {
      if ((best == null
              || target.getCost(localUnsyncedBytes, nowNanos)
                  < best.getCost(localUnsyncedBytes, nowNanos))
          && peers.isAvailable(target.nodeId, nowNanos)) {
        best = target;
      }
    }
    return best;
  }

  /** Notes which sink drives the processors, and so has the least capacity to spare. */
  void recordDriver(String sinkId) {
    for (Target sink : sinks) {
      sink.biasBytes = standbyBiasBytes + (sink.nodeId.equals(sinkId) ? SINK_BIAS_BYTES : 0);
    }
  }

  void addLocalUnsyncedBytes(long byteCount) {
    localUnsyncedBytes += byteCount;
  }

  void recordSync(String nodeId, long nowNanos) {
    for (Target target : targets) {
      if (target.nodeId.equals(nodeId)) {
        target.lastSyncNanos = nowNanos;
      }
    }
  }

  /**
   * Avoids a node for {@code COPY_TARGET_BACKOFF_NANOS}, and after that until it has answered a
   * ping.
   */
  void penalizeTarget(String nodeId, long nowNanos) {
    peers.expectReply(nodeId, nowNanos);
    peers.penalizePeer(nodeId, nowNanos + COPY_TARGET_BACKOFF_NANOS);
  }
}
