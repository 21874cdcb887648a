package io.ecstream.server.dispatch;

import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.Trainer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the sinks have reported, and what follows from the reports of all pairs. */
public final class SinkReports {
  private final TreeMap<Integer, PairReports> reportsByPair = new TreeMap<>();
  private Trainer trainer = Trainer.TRAINER_NONE;
  private long creditEndOffset;

  PairReports getPair(int sinkPair) {
    return reportsByPair.computeIfAbsent(sinkPair, _ -> new PairReports());
  }

  /** Returns the choice of the first active pair that reports, so that all runs follow one plan. */
  public Trainer getTrainer() {
    return trainer;
  }

  /** Returns the lowest credit of the pairs that report. */
  public long getCreditEndOffset() {
    return creditEndOffset;
  }

  /** Returns the report of {@code sinkId}, unless that sink has stopped reporting. */
  public @Nullable SinkProgress findCurrent(int sinkPair, String sinkId, long nowNanos) {
    return getPair(sinkPair).findCurrent(sinkId, nowNanos);
  }

  /** Returns whether either sink of a pair is reporting. */
  public boolean isReporting(int sinkPair, long nowNanos) {
    return getPair(sinkPair).isReporting(nowNanos);
  }

  /** Returns the progress of the faster sink of a pair, or the largest value if neither reports. */
  public long findNextBatch(int sinkPair, long nowNanos) {
    PairReports reports = getPair(sinkPair);
    return reports.isReporting(nowNanos) ? reports.getFastest().getNextBatch() : Long.MAX_VALUE;
  }

  /** Returns whether the pair of {@code entry} is reporting and has yet to finish it. */
  public boolean isInProgress(OrderedBatch entry, long nowNanos) {
    PairReports reports = getPair(entry.getSinkPair());
    return reports.getFastest().getNextBatch() <= entry.getBatch() && reports.isReporting(nowNanos);
  }

  void recordProgress(String sinkId, SinkProgress progress, long nowNanos) {
    if (!getPair(progress.getSinkPair()).tryRecordProgress(sinkId, progress, nowNanos)) {
      return;
    }
    creditEndOffset = Long.MAX_VALUE;
    for (PairReports reports : reportsByPair.reversed().values()) {
      if (reports.isReporting(nowNanos)) {
        Trainer chosen = reports.getFastest().getTrainer();
        trainer = chosen == Trainer.TRAINER_NONE ? trainer : chosen;
        creditEndOffset = Math.min(creditEndOffset, reports.getCreditEndOffset(nowNanos));
      }
    }
  }
}
