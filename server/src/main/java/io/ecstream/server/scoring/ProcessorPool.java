package io.ecstream.server.scoring;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.PeerMonitor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the processors of each dispatch. Work goes to as few groups as it needs, so that their
 * connections do not fall idle between runs, and that set moves through the fleet
 * (journal/fleet.md). A group rotates its parity. A suspected member is replaced by a processor of
 * another group, so that the code regains its slack.
 */
final class ProcessorPool {
  /** 16 MB/s per processor: a small share of a core and of a 1 Gbit/s link. */
  private static final long NANOS_PER_PIECE_BYTE = 62;

  private static final long NANOS_PER_DISPATCH = 2_000_000;

  /** Caps a group's estimated busy time, so that it is chosen again soon after an overload. */
  private static final long MAX_BUSY_NANOS = 200_000_000;

  private static final class Group {
    final List<String> memberIds;
    long busyEndNanos;
    int rotation;

    Group(List<String> memberIds, long nowNanos) {
      this.memberIds = memberIds;
      busyEndNanos = nowNanos;
    }

    List<String> rotateMembers() {
      List<String> rotated = new ArrayList<>(memberIds);
      rotation = (rotation + 1) % rotated.size();
      Collections.rotate(rotated, rotation);
      return rotated;
    }
  }

  private final PeerMonitor peers;
  private final int dataPieceCount;
  private final Interval advanceInterval = Interval.ofMillis(250);

  /** In order of preference. */
  private final List<Group> groups = new ArrayList<>();

  ProcessorPool(ClusterConfig config, PeerMonitor peers, long nowNanos) {
    this.peers = peers;
    dataPieceCount = config.dataPieceCount();
    replaceProcessors(config, nowNanos);
  }

  void replaceProcessors(ClusterConfig config, long nowNanos) {
    groups.clear();
    config.getProcessorGroups().values().forEach(ids -> groups.add(new Group(ids, nowNanos)));
  }

  int getGroupCount() {
    return groups.size();
  }

  /**
   * Returns k+r distinct processors, or empty while fewer than k are available.
   *
   * @param previous the attempt that this dispatch repeats, whose group it avoids
   */
  Optional<List<String>> selectProcessors(
      long runBytes, @Nullable Attempt previous, long nowNanos) {
    if (advanceInterval.tryRestart(nowNanos)) {
      Collections.rotate(groups, -1);
    }
    int groupIndex = selectGroupIndex(previous, nowNanos);
    Group group = groups.get(groupIndex);
    int groupSize = group.memberIds.size();
    List<String> selected = new ArrayList<>(groupSize);
    List<String> suspected = new ArrayList<>();
    for (String memberId : group.rotateMembers()) {
      (peers.isAvailable(memberId, nowNanos) ? selected : suspected).add(memberId);
    }
    for (int step = 1; step < groups.size() && selected.size() < groupSize; step++) {
      for (String spareId : groups.get((groupIndex + step) % groups.size()).rotateMembers()) {
        if (selected.size() < groupSize && peers.isAvailable(spareId, nowNanos)) {
          selected.add(spareId);
        }
      }
    }
    if (selected.size() < dataPieceCount) {
      // A suspected processor may have recovered since its last ping.
      peers.requestUrgentPings();
      return Optional.empty();
    }
    long busyNanos =
        Math.max(0, group.busyEndNanos - nowNanos)
            + NANOS_PER_DISPATCH
            + NANOS_PER_PIECE_BYTE * runBytes / dataPieceCount;
    group.busyEndNanos = nowNanos + Math.min(MAX_BUSY_NANOS, busyNanos);
    // Suspected members get parity, whose loss costs no gradient and no decoding.
    selected.addAll(suspected.subList(0, groupSize - selected.size()));
    return Optional.of(selected);
  }

  /** Returns the first group that is not busy, or else the one that will be free first. */
  private int selectGroupIndex(@Nullable Attempt previous, long nowNanos) {
    int bestIndex = 0;
    long bestWaitNanos = Long.MAX_VALUE;
    for (int index = 0; index < groups.size() && bestWaitNanos > 0; index++) {
      Group group = groups.get(index);
      long waitNanos = group.busyEndNanos - nowNanos;
      if (waitNanos < bestWaitNanos
          && (previous == null || !group.memberIds.contains(previous.processorIds.getFirst()))) {
        bestIndex = index;
        bestWaitNanos = waitNanos;
      }
    }
    return bestIndex;
  }
}
