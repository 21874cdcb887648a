package io.ecstream.server.source;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.wire.RecordReference;
import java.util.Map;
import java.util.TreeMap;

/** Divides the sinks' credit among the sources, by their recent commits. */
final class CompetingSources {
  /** Several runs of each source, at the longest run interval. */
  private static final double TIME_CONSTANT_NANOS = 250e6;

  private final String ownId;
  private final Map<String, Double> eventCountsBySource = new TreeMap<>();
  private long decayNanos;
  private double creditFraction = 1;

  CompetingSources(String ownId, long nowNanos) {
    this.ownId = ownId;
    decayNanos = nowNanos;
  }

  /**
   * Returns this source's fraction of the events, because it cannot carry its load with less. The
   * result is at least the mean of all sources' fractions, weighted by their events, so that a
   * source can grow beside an overloaded one. That mean is 1/n for n equal sources.
   */
  double getCreditFraction() {
    return creditFraction;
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
    creditFraction =
        sum == 0
            ? 1
            : Math.max(eventCountsBySource.getOrDefault(ownId, 0.0), squareSum / sum) / sum;
  }
}
