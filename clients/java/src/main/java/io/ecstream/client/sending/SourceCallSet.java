package io.ecstream.client.sending;

import io.ecstream.protocol.v1.SourceWeight;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** A producer's calls, by source index: their ranks, and which of them must be open. */
final class SourceCallSet {
  private final List<SourceCall> calls = new ArrayList<>();
  private final int weightThreshold;
  private List<SourceCall> callsByPreference;
  private List<SourceCall> callsByRank;

  SourceCallSet(List<Integer> sourceOrder, int weightThreshold, long nowNanos) {
    this.weightThreshold = weightThreshold;
    addCalls(sourceOrder, nowNanos);
    callsByPreference = sourceOrder.stream().map(calls::get).toList();
    callsByRank = callsByPreference;
    callsByRank.get(0).presumeHealthy();
  }

  /**
   * Closes the calls to the sources that are added or removed; {@code abortCall} gets open ones.
   */
  void replaceSources(List<Integer> sourceOrder, IntConsumer abortCall, long nowNanos) {
    addCalls(sourceOrder, nowNanos);
    for (SourceCall call : calls) {
      if (callsByPreference.contains(call) != sourceOrder.contains(call.sourceIndex)) {
        if (call.isOpen()) {
          abortCall.accept(call.sourceIndex);
        }
        call.recordClose("is joining or leaving the cluster", nowNanos);
      }
    }
    callsByPreference = sourceOrder.stream().map(calls::get).toList();
    rankCalls();
  }

  /**
   * Ranks last the sources whose weight does not exceed the threshold. Any call's report suffices,
   * so that a producer does not alternate between two sources of which one has older weights.
   */
  void rankCalls() {
    Set<String> avoidedIds = new HashSet<>();
    for (SourceCall call : callsByPreference) {
      for (SourceWeight weight : call.getReportedWeights()) {
        if (weight.getWeight() <= weightThreshold) {
          avoidedIds.add(weight.getSourceId());
        }
      }
    }
    callsByRank =
        avoidedIds.isEmpty()
            ? callsByPreference
            : callsByPreference.stream()
                .sorted(Comparator.comparing(call -> avoidedIds.contains(call.getSourceId())))
                .toList();
  }

  /**
   * Marks the calls that must be open:
   *
   * <ul>
   *   <li>by rank up to the first that has not failed, and likewise up to a standby, which is in
   *       another zone if possible;
   *   <li>the active call, and any with unanswered requests;
   *   <li>those to addresses that the sources do not list, such as proxies, to learn their ids.
   * </ul>
   *
   * @param requiresHealth whether a call to an unhealthy source counts as failed
   */
  void markNeededCalls(SourceCall activeCall, boolean requiresHealth, long nowNanos) {
    boolean hasIds = false;
    for (SourceCall call : callsByRank) {
      hasIds |= call.isIdentified();
    }
    for (SourceCall call : callsByRank) {
      if (call.equals(activeCall) || !call.isIdle() || (hasIds && !call.isIdentified())) {
        call.markNeeded(nowNanos);
      }
    }
    int firstRank = markUntilWorking(0, call -> true, requiresHealth, nowNanos);
    if (firstRank < callsByRank.size()) {
      String zone = callsByRank.get(firstRank).getZone();
      Predicate<SourceCall> isRemote = call -> !call.getZone().equals(zone);
      if (markUntilWorking(firstRank + 1, isRemote, requiresHealth, nowNanos)
          == callsByRank.size()) {
        markUntilWorking(firstRank + 1, call -> true, requiresHealth, nowNanos);
      }
    }
  }

  boolean hasUsableCall(long nowNanos) {
    for (SourceCall call : callsByRank) {
      if (call.isUsable(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  SourceCall getCall(int sourceIndex) {
    return calls.get(sourceIndex);
  }

  /** Returns the calls to the current sources, by rank. */
  List<SourceCall> listCalls() {
    return callsByRank;
  }

  /** Returns the indexes of the usable sources that meet {@code condition}, by rank. */
  List<Integer> listUsable(Predicate<SourceCall> condition, long nowNanos) {
    List<Integer> indexes = new ArrayList<>();
    for (SourceCall call : callsByRank) {
      if (call.isUsable(nowNanos) && condition.test(call)) {
        indexes.add(call.sourceIndex);
      }
    }
    return indexes;
  }

  /** Returns the rank of the first eligible call that has not failed, or the number of calls. */
  private int markUntilWorking(
      int firstRank, Predicate<SourceCall> isEligible, boolean requiresHealth, long nowNanos) {
    for (int rank = firstRank; rank < callsByRank.size(); rank++) {
      SourceCall call = callsByRank.get(rank);
      if (isEligible.test(call)) {
        call.markNeeded(nowNanos);
        if (!call.hasFailed(requiresHealth, nowNanos)) {
          return rank;
        }
      }
    }
    return callsByRank.size();
  }

  private void addCalls(List<Integer> sourceOrder, long nowNanos) {
    while (calls.size() <= Collections.max(sourceOrder)) {
      calls.add(new SourceCall(calls.size(), nowNanos));
    }
  }
}
