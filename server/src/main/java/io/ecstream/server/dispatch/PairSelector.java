package io.ecstream.server.dispatch;

import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.SinkPairState;
import java.util.List;
import java.util.OptionalInt;

/**
 * Selects the pair that decodes a source's next early dispatch. The active pairs take turns. One
 * that is behind another loses its turns, because each of its runs would delay all later results.
 */
final class PairSelector {
  /** Twice the longest interval between the reports of a busy sink. */
  static final long MAX_LAG_NANOS = 60_000_000;

  private final SinkReports reports;

  /** The progress of the pair that was ahead. */
  private final DelayedBatch minNextBatch = new DelayedBatch(MAX_LAG_NANOS);

  private long turn;

  /** Sources with different values of {@code firstTurn} start with different pairs. */
  PairSelector(SinkReports reports, long firstTurn) {
    this.reports = reports;
    turn = firstTurn;
  }

  /** Returns empty if no active pair is reporting. */
  OptionalInt selectPair(List<SinkPairState> pairs, long nowNanos) {
    int[] numbers =
        pairs.stream()
            .filter(SinkPairTable::isActive)
            .mapToInt(SinkPairState::getNumber)
            .filter(number -> reports.isReporting(number, nowNanos))
            .toArray();
    long maxNextBatch = 0;
    for (int number : numbers) {
      maxNextBatch = Math.max(maxNextBatch, reports.findNextBatch(number, nowNanos));
    }
    minNextBatch.recordBatch(maxNextBatch, nowNanos);
    for (int step = 0; step < numbers.length; step++) {
      int number = numbers[Math.floorMod(turn++, numbers.length)];
      if (reports.findNextBatch(number, nowNanos)
          >= Math.min(minNextBatch.getBatch(), maxNextBatch)) {
        return OptionalInt.of(number);
      }
    }
    return OptionalInt.empty();
  }
}
