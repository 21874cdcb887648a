package io.ecstream.server.source;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.wire.RecordReference;
import java.util.Map;
import java.util.TreeMap;

/** Counts the sources that use the sinks' credit, from the recent commits of all sources. */
final class CompetingSources {
  /** Several runs of each source, at the longest run interval. */
  private static final double TIME_CONSTANT_NANOS = 250e6;

  private final Map<String, Double> eventCountsBySource = new TreeMap<>();
  private long decayNanos;
  private double effectiveCount = 1;

  CompetingSources(long nowNanos) {
    decayNanos = nowNanos;
  }

  /**
   * Returns n if n sources have committed equal numbers of events, and at least 1. A source with
   * few events counts in part.
   */
  double getEffectiveCount() {
    return effectiveCount;
  }

  void recordProposal(MetadataState.AppliedProposal proposal, long nowNanos) {
    for (int index = 0; index < proposal.outcomes().size(); index++) {
      if (proposal.outcomes().get(index) instanceof Outcome.RangeResponses) {
        RecordReference record = proposal.commands().get(index).getCommitRecord().getRecord();
        recordRun(record.getId().getSourceId(), record.getRowCount(), nowNanos);
      }
    }
  }

  void recordRun(String sourceId, int eventCount, long nowNanos) {
    double decay = StrictMath.exp((double) (decayNanos - nowNanos) / TIME_CONSTANT_NANOS);
    decayNanos = nowNanos;
    eventCountsBySource.replaceAll((_, count) -> count * decay);
    eventCountsBySource.merge(sourceId, (double) eventCount, Double::sum);
    eventCountsBySource.values().removeIf(count -> count < 1);
    double sum = 0;
    double squareSum = 0;
    for (double count : eventCountsBySource.values()) {
      sum += count;
      squareSum += count * count;
    }
    effectiveCount = eventCountsBySource.isEmpty() ? 1 : sum * sum / squareSum;
  }
}
