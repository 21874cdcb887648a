package io.ecstream.bench.chaos;

import java.util.List;
import java.util.Map;

/**
 * The outcome of a run of the fault suite.
 *
 * @param faults the completed faults, by the name of their kind
 * @param checkedCount the results that were compared with the uncoded run
 * @param rereadCount the results that were read again from a single sink and compared
 * @param violations one line per violated invariant
 */
public record ChaosReport(
    long seed,
    Map<String, Pauses> faults,
    long checkedCount,
    long rereadCount,
    List<String> violations) {

  /** The longest pauses from the start of a fault to the end of the recovery. */
  public record Pauses(int count, double maxAckPauseMs, double maxOutputPauseMs) {
    Pauses mergeWith(Pauses other) {
      return new Pauses(
          count + other.count,
          Math.max(maxAckPauseMs, other.maxAckPauseMs),
          Math.max(maxOutputPauseMs, other.maxOutputPauseMs));
    }
  }
}
