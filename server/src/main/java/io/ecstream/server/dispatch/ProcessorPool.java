package io.ecstream.server.dispatch;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the processors of each dispatch. The rate of the commits decides how many groups share
 * the work, counted from a first group, so that their code stays compiled. A backlog drains on the
 * same groups unless they would get over three times their share. Under light load the first group
 * advances quickly, which exercises every processor; under heavy load it is group 0
 * (journal/active-groups.md). A group rotates its parity. A suspected member is replaced by a
 * processor of another group, so that the code regains its slack.
 *
 * <p>If whole groups are in this holder's zone, they come first, and only the commits that this
 * zone dispatches count. Once those exceed its groups, the commits of all zones count again, so
 * that the groups of other zones share the work (journal/zones.md).
 */
final class ProcessorPool {
  /** 16 MB/s of payload per processor: a small share of a 1 Gbit/s link. */
  private static final long NANOS_PER_PAYLOAD_BYTE = 62;

  /**
   * 70 MB/s of unpacked rows per processor: about 15% of a core, and 50% before the JIT has run.
   */
  private static final long NANOS_PER_UNPACKED_BYTE = 14;

  private static final double LOAD_TIME_CONSTANT_NANOS = 1e9;

  /** A group can take this multiple of the two rates above. */
  private static final int PEAK_LOAD_FACTOR = 3;

  /** A group takes runs until this much is charged to it, which its send queues can hold. */
  private static final long BURST_NANOS = 40_000_000;

  /** Caps a group's estimated busy time, so that it is chosen again soon after an overload. */
  private static final long MAX_BUSY_NANOS = 200_000_000;

  /** A run of this many unpacked bytes means heavy load: about 100,000 events/s of 40 features. */
  private static final long HEAVY_RUN_BYTES = 256 << 10;

  record RunLoad(long payloadBytes, long unpackedBytes) {}

  /**
   * What restricts the processors of a dispatch.
   *
   * @param avoidedId a member of the group whose attempt has failed, or empty
   */
  record Choice(Predicate<String> isAvailable, String avoidedId) {}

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

  /** The number of groups that recent commits keep busy. */
  private static final class CommittedLoad {
    private double groupCount;
    private long updateNanos;

    CommittedLoad(long nowNanos) {
      updateNanos = nowNanos;
    }

    double getGroupCount(long nowNanos) {
      return groupCount
          * StrictMath.exp((double) (updateNanos - nowNanos) / LOAD_TIME_CONSTANT_NANOS);
    }

    void addCost(long costNanos, long nowNanos) {
      groupCount = getGroupCount(nowNanos) + (double) costNanos / LOAD_TIME_CONSTANT_NANOS;
      updateNanos = nowNanos;
    }
  }

  private final String holderId;
  private final int dataPieceCount;
  private final Interval advanceInterval = Interval.ofMillis(250);

  /** The preferred groups, then the others in descending order, which their own zones use last. */
  private final List<Group> groups = new ArrayList<>();

  private final CommittedLoad clusterLoad;
  private final CommittedLoad zoneLoad;

  /** The number of groups in this holder's zone or, if it has none, of all groups. */
  private int preferredCount;

  /** The nodes that prefer the same groups; empty if all groups are preferred. */
  private Set<String> zoneNodeIds = Set.of();

  private int sourceCount;
  private int zoneSourceCount;
  private long advanceCount;

  ProcessorPool(String holderId, ClusterConfig config, long nowNanos) {
    this.holderId = holderId;
    dataPieceCount = config.dataPieceCount();
    clusterLoad = new CommittedLoad(nowNanos);
    zoneLoad = new CommittedLoad(nowNanos);
    replaceConfig(config, nowNanos);
  }

  void replaceConfig(ClusterConfig config, long nowNanos) {
    String zone = config.getNode(holderId).zone();
    Set<String> localIds =
        config.nodes().stream()
            .filter(node -> zone == null || zone.equals(node.zone()))
            .map(NodeConfig::id)
            .collect(Collectors.toSet());
    List<List<String>> allGroups = List.copyOf(config.getProcessorGroups().values());
    List<List<String>> localGroups = allGroups.stream().filter(localIds::containsAll).toList();
    List<List<String>> preferredGroups = localGroups.isEmpty() ? allGroups : localGroups;
    groups.clear();
    Stream.concat(preferredGroups.stream(), allGroups.reversed().stream())
        .distinct()
        .forEach(ids -> groups.add(new Group(ids, nowNanos)));
    preferredCount = preferredGroups.size();
    zoneNodeIds = preferredCount < groups.size() ? localIds : Set.of();
    List<String> sourceIds = config.getNodeIds(NodeRole.SOURCE);
    sourceCount = sourceIds.size();
    zoneSourceCount = Math.max(1, (int) sourceIds.stream().filter(localIds::contains).count());
  }

  /** Returns whether {@code nodeId} and this holder are in one zone that has groups of its own. */
  boolean sharesZoneGroups(String nodeId) {
    return zoneNodeIds.contains(nodeId);
  }

  int getGroupCount() {
    return groups.size();
  }

  /** Counts the new commits. The first holders of {@code zoneCommits} {@link #sharesZoneGroups}. */
  void recordCommits(RunLoad allCommits, RunLoad zoneCommits, long nowNanos) {
    clusterLoad.addCost(computeCostNanos(allCommits), nowNanos);
    zoneLoad.addCost(computeCostNanos(zoneCommits), nowNanos);
  }

  /** Returns whether at least k processors are available. */
  boolean hasDataProcessors(Choice choice) {
    int count = 0;
    for (Group group : groups) {
      for (String memberId : group.memberIds) {
        if (choice.isAvailable().test(memberId) && ++count == dataPieceCount) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns k+r distinct processors, which include unavailable ones if too few are available. */
  List<String> selectProcessors(RunLoad run, Choice choice, long nowNanos) {
    if (run.unpackedBytes() >= HEAVY_RUN_BYTES) {
      // A group's first heavy load costs 20 CPU seconds of compilation, so all holders use the same
      // ones.
      advanceCount = 0;
      advanceInterval.restart(nowNanos);
    } else if (advanceInterval.tryRestart(nowNanos)) {
      advanceCount++;
    }
    boolean isWithinZone =
        !zoneNodeIds.isEmpty() && zoneLoad.getGroupCount(nowNanos) <= preferredCount;
    double activeCount = (isWithinZone ? zoneLoad : clusterLoad).getGroupCount(nowNanos);
    Group group = groups.get(selectGroupIndex(activeCount, choice, nowNanos));
    int groupSize = group.memberIds.size();
    List<String> selected = new ArrayList<>(groupSize);
    List<String> suspected = new ArrayList<>();
    for (String memberId : group.rotateMembers()) {
      (choice.isAvailable().test(memberId) ? selected : suspected).add(memberId);
    }
    addSpares(selected, group, activeCount, choice);
    // The other sources are assumed to send as much.
    long busyNanos =
        Math.max(0, group.busyEndNanos - nowNanos)
            + (isWithinZone ? zoneSourceCount : sourceCount)
                * computeCostNanos(run)
                / PEAK_LOAD_FACTOR;
    group.busyEndNanos = nowNanos + Math.min(MAX_BUSY_NANOS, busyNanos);
    // Suspected members get parity, whose loss costs no gradient and no decoding.
    selected.addAll(suspected.subList(0, groupSize - selected.size()));
    return selected;
  }

  /**
   * Fills {@code selected} up to the size of {@code group}. The members of the other active groups
   * take turns. An idle group gives its first members, so that only those have to compile their
   * code (journal/spare-processors.md). The group of a failed attempt comes last.
   */
  private void addSpares(List<String> selected, Group group, double activeCount, Choice choice) {
    int groupSize = group.memberIds.size();
    int turnCount = Math.clamp((long) Math.ceil(activeCount), 1, preferredCount);
    int firstStep = Math.floorMod(groups.indexOf(group) - advanceCount, preferredCount);
    List<String> avoidedIds = List.of();
    for (int step = 0; step < groups.size() && selected.size() < groupSize; step++) {
      boolean isActive = step < turnCount;
      Group spares =
          groups.get(
              computeGroupIndex(advanceCount, isActive ? (firstStep + step) % turnCount : step));
      if (spares.equals(group)) {
        continue;
      }
      if (spares.memberIds.contains(choice.avoidedId())) {
        avoidedIds = spares.memberIds;
      } else {
        addAvailable(selected, isActive ? spares.rotateMembers() : spares.memberIds, choice);
      }
    }
    addAvailable(selected, avoidedIds, choice);
  }

  /** Fills {@code selected} up to the size of {@code memberIds}, which is that of every group. */
  private static void addAvailable(List<String> selected, List<String> memberIds, Choice choice) {
    for (String memberId : memberIds) {
      if (selected.size() < memberIds.size() && choice.isAvailable().test(memberId)) {
        selected.add(memberId);
      }
    }
  }

  private long computeCostNanos(RunLoad run) {
    return Math.max(
            NANOS_PER_PAYLOAD_BYTE * run.payloadBytes(),
            NANOS_PER_UNPACKED_BYTE * run.unpackedBytes())
        / dataPieceCount;
  }

  /** Returns the preferred groups in cyclic order from {@code firstIndex}, and then the others. */
  private int computeGroupIndex(long firstIndex, int step) {
    return step < preferredCount ? Math.floorMod(firstIndex + step, preferredCount) : step;
  }

  /**
   * Returns the least busy of the first {@code activeCount} groups, unless it is full and a later
   * one is not. A group without an available member, as after the loss of its zone, does not count.
   */
  private int selectGroupIndex(double activeCount, Choice choice, long nowNanos) {
    int bestIndex = 0;
    long bestWaitNanos = Long.MAX_VALUE;
    int availableCount = 0;
    for (int step = 0;
        step < groups.size() && (availableCount < activeCount || bestWaitNanos > BURST_NANOS);
        step++) {
      int index = computeGroupIndex(advanceCount, step);
      Group group = groups.get(index);
      if (group.memberIds.stream().noneMatch(choice.isAvailable())) {
        continue;
      }
      availableCount++;
      long waitNanos = group.busyEndNanos - nowNanos;
      if (waitNanos < bestWaitNanos && !group.memberIds.contains(choice.avoidedId())) {
        bestIndex = index;
        bestWaitNanos = waitNanos;
      }
    }
    return bestIndex;
  }
}
