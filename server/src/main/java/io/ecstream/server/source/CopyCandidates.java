package io.ecstream.server.source;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.holder.CopyPlacement;
import io.ecstream.server.runtime.NodeLiveness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The nodes that may hold a source's records, by index, and the order in which they get the next
 * copy: the local disk, and then the nodes with the fewest unconfirmed bytes.
 */
final class CopyCandidates {
  static final int LOCAL_INDEX = 0;

  /**
   * A sink gets a copy in preference to a source once that has this much more unconfirmed, so that
   * a burst spreads over all links (journal/runs.md).
   */
  private static final long SINK_BIAS_BYTES = 1 << 20;

  /** A slow source comes after the sinks, because its stalls would delay this source's runs too. */
  private static final long SLOW_SOURCE_BIAS_BYTES = 2 * SINK_BIAS_BYTES;

  private final NodeLiveness liveness;
  private final Predicate<String> isSlowSource;
  private final String sourceId;

  /** A node that has left keeps its index, since pending records refer to it. */
  private final List<String> ids = new ArrayList<>();

  /** For each candidate, the ids of the nodes that may hold a record together with it. */
  private final List<Set<String>> partnerIds = new ArrayList<>();

  /** The candidates that get copies. The order breaks ties. */
  private List<Integer> activeNodes = List.of();

  private Set<String> sinkIds = Set.of();
  private long[] unconfirmedBytes = {};

  CopyCandidates(String sourceId, NodeLiveness liveness, Predicate<String> isSlowSource) {
    this.isSlowSource = isSlowSource;
    this.sourceId = sourceId;
    this.liveness = liveness;
  }

  /** Only the members of {@code config} get later copies. One that was sent before still counts. */
  void replaceConfig(ClusterConfig config) {
    List<String> activeIds = CopyPlacement.listCandidateIds(config, sourceId);
    for (String id : activeIds) {
      if (!ids.contains(id)) {
        ids.add(id);
        partnerIds.add(new HashSet<>());
      }
      Set<String> partners = partnerIds.get(ids.indexOf(id));
      activeIds.forEach(partners::remove);
      partners.addAll(CopyPlacement.listEligibleIds(config, id));
    }
    activeNodes = activeIds.stream().map(ids::indexOf).toList();
    sinkIds = Set.copyOf(config.getNodeIds(NodeRole.SINK));
    unconfirmedBytes = Arrays.copyOf(unconfirmedBytes, ids.size());
  }

  List<String> getIds() {
    return ids;
  }

  boolean arePartners(int node, int other) {
    return partnerIds.get(node).contains(ids.get(other));
  }

  void addUnconfirmedBytes(int node, long byteCount) {
    unconfirmedBytes[node] += byteCount;
  }

  /** Returns the reachable nodes that meet {@code condition}, the preferred one first. */
  List<Integer> listReachableNodes(IntPredicate condition, long nowNanos) {
    return activeNodes.stream()
        .filter(node -> condition.test(node) && isReachable(node, nowNanos))
        .sorted(Comparator.comparingLong(this::getCostBytes))
        .toList();
  }

  /** Returns whether two nodes that may hold a record together are reachable. */
  boolean hasReachablePartners(long nowNanos) {
    List<Integer> nodes = listReachableNodes(_ -> true, nowNanos);
    return nodes.stream()
        .anyMatch(node -> nodes.stream().anyMatch(other -> arePartners(node, other)));
  }

  private long getCostBytes(int node) {
    if (node == LOCAL_INDEX) {
      return -1;
    }
    String id = ids.get(node);
    return unconfirmedBytes[node]
        + (sinkIds.contains(id) ? SINK_BIAS_BYTES : 0)
        + (isSlowSource.test(id) ? SLOW_SOURCE_BIAS_BYTES : 0);
  }

  private boolean isReachable(int node, long nowNanos) {
    return node == LOCAL_INDEX
        || liveness.getState(ids.get(node), nowNanos) == NodeLiveness.State.UP;
  }
}
