package io.ecstream.server.source;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.CommitRecord;
import java.util.Map;
import java.util.TreeMap;

/** Divides the sinks' credit among the sources, by their recent commits. */
final class CompetingSources {
  /** Several runs of each source, at the longest run interval. */
  private static final double TIME_CONSTANT_NANOS = 250e6;

  private static final class Load {
    double eventCount;
    int waitingCallCount;
  }

  private final String ownId;
  private final Map<String, Load> loadsBySource = new TreeMap<>();
  private long decayNanos;
  private double creditFraction = 1;
  private double meanEventsPerNano;
  private double totalEventsPerNano;

  CompetingSources(String ownId, long nowNanos) {
    this.ownId = ownId;
    decayNanos = nowNanos;
  }

  /**
   * Returns the larger of two fractions, which are both 1/n for n equal sources:
   *
   * <ul>
   *   <li>this source's fraction of the events, because it cannot carry its load with less;
   *   <li>the mean fraction of a waiting call, times this source's waiting calls, so that throttled
   *       producers get equal rates at whichever source. The mean is weighted by events. Without a
   *       waiting call, it is the mean fraction of a source, which covers a burst.
   * </ul>
   */
  double getCreditFraction() {
    return creditFraction;
  }

  /** Returns the mean rate of a source, weighted by events, as of the latest commit. */
  double getMeanEventsPerNano() {
    return meanEventsPerNano;
  }

  /** Returns the recent rate of all sources together. */
  double computeTotalEventsPerNano(long nowNanos) {
    return totalEventsPerNano
        * StrictMath.exp((double) (decayNanos - nowNanos) / TIME_CONSTANT_NANOS);
  }

  void recordProposal(MetadataState.AppliedProposal proposal, long nowNanos) {
    for (int index = 0; index < proposal.outcomes().size(); index++) {
      if (proposal.outcomes().get(index) instanceof Outcome.RangeResponses) {
        CommitRecord commit = proposal.commands().get(index).getCommitRecord();
        recordRun(
            commit.getRecord().getId().getSourceId(),
            commit.getRecord().getRowCount(),
            commit.getReport().getWaitingCallCount(),
            nowNanos);
      }
    }
  }

  void recordRun(String sourceId, int eventCount, int waitingCallCount, long nowNanos) {
    double decay = StrictMath.exp((double) (decayNanos - nowNanos) / TIME_CONSTANT_NANOS);
    decayNanos = nowNanos;
    totalEventsPerNano = decay * totalEventsPerNano + eventCount / TIME_CONSTANT_NANOS;
    loadsBySource.values().forEach(load -> load.eventCount *= decay);
    Load senderLoad = loadsBySource.computeIfAbsent(sourceId, _ -> new Load());
    senderLoad.eventCount += eventCount;
    senderLoad.waitingCallCount = waitingCallCount;
    loadsBySource.values().removeIf(load -> load.eventCount < 1);
    creditFraction = loadsBySource.isEmpty() ? 1 : computeFraction();
  }

  private double computeFraction() {
    double sum = 0;
    double squareSum = 0;
    double weightedCallSum = 0;
    for (Load load : loadsBySource.values()) {
      sum += load.eventCount;
      squareSum += load.eventCount * load.eventCount;
      weightedCallSum += load.eventCount * Math.max(1, load.waitingCallCount);
    }
    meanEventsPerNano = squareSum / sum / TIME_CONSTANT_NANOS;
    Load own = loadsBySource.getOrDefault(ownId, new Load());
    double callFactor =
        own.waitingCallCount == 0 ? 1 / sum : own.waitingCallCount / weightedCallSum;
    return Math.min(1, Math.max(own.eventCount, callFactor * squareSum) / sum);
  }
}
