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

/** A producer's calls, by source index, and its preference among the current sources. */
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
        callsByPreference.stream()
            .sorted(Comparator.comparing(call -> avoidedIds.contains(call.getSourceId())))
            .toList();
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
    return callsByRank.stream()
        .filter(call -> call.isUsable(nowNanos) && condition.test(call))
        .map(call -> call.sourceIndex)
        .toList();
  }

  private void addCalls(List<Integer> sourceOrder, long nowNanos) {
    while (calls.size() <= Collections.max(sourceOrder)) {
      calls.add(new SourceCall(calls.size(), nowNanos));
    }
  }
}
