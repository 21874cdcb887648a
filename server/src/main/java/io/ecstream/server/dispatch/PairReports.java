package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_TIMEOUT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.SinkProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link SinkProgress} of the two sinks of a pair. Holders follow the one that is ahead.
 */
final class PairReports {
  private static final Comparator<SinkProgress> SEND_ORDER =
      Comparator.comparingLong(SinkProgress::getIncarnation)
          .thenComparingLong(SinkProgress::getSequence);
  private static final Comparator<SinkProgress> PROGRESS_ORDER =
      Comparator.<SinkProgress, Boolean>comparing(progress -> progress.getWindowBatches() > 0)
          .thenComparingLong(SinkProgress::getNextBatch)
          .thenComparingInt(SinkProgress::getWindowBatches);

  private record Report(SinkProgress progress, long arrivalNanos) {}

  private final Map<String, Report> reports = new TreeMap<>();
  private final Set<String> suspectedIds = new HashSet<>();
  private List<List<String>> suspectedLists = List.of();
  private @Nullable Report latest;
  private SinkProgress fastest = SinkProgress.getDefaultInstance();

  /** Returns the report of the sink that is ahead; one with an empty window before the first. */
  SinkProgress getFastest() {
    return fastest;
  }

  /**
   * Returns the credit of the sink that is ahead. A sink also lifts its limit after its own pause,
   * so the limit of another sink that keeps up then applies.
   */
  long getCreditEndOffset(long nowNanos) {
    long endOffset = fastest.getCreditEndOffset();
    for (Report report : reports.values()) {
      if (endOffset == Long.MAX_VALUE && isKeepingUp(report, nowNanos)) {
        endOffset = report.progress().getCreditEndOffset();
      }
    }
    return endOffset;
  }

  /** Returns whether either sink is reporting. */
  boolean isReporting(long nowNanos) {
    return latest != null && isCurrent(latest, nowNanos);
  }

  /** Returns the report of {@code sinkId}, unless that sink has stopped reporting. */
  @Nullable SinkProgress findCurrent(String sinkId, long nowNanos) {
    Report report = reports.get(sinkId);
    return report != null && isCurrent(report, nowNanos) ? report.progress() : null;
  }

  /** Returns the choice of processors for an unasked dispatch to this pair. */
  ProcessorPool.Choice createChoice(Network network) {
    return new ProcessorPool.Choice(id -> network.isConnected(id) && !isSuspected(id), "");
  }

  /** A sink with a bad link suspects every node, so the sinks that keep up must agree. */
  boolean isSuspected(String nodeId) {
    return suspectedIds.contains(nodeId);
  }

  /** Returns false for a report that a later one has overtaken. */
  boolean tryRecordProgress(String sinkId, SinkProgress progress, long nowNanos) {
    Report previous = reports.get(sinkId);
    if (previous != null && SEND_ORDER.compare(progress, previous.progress()) <= 0) {
      return false;
    }
    latest = new Report(progress, nowNanos);
    reports.put(sinkId, latest);
    fastest = progress;
    for (Report report : reports.values()) {
      if (isCurrent(report, nowNanos) && PROGRESS_ORDER.compare(report.progress(), fastest) > 0) {
        fastest = report.progress();
      }
    }
    updateSuspectedIds(nowNanos);
    return true;
  }

  private void updateSuspectedIds(long nowNanos) {
    List<List<String>> lists = new ArrayList<>();
    for (Report report : reports.values()) {
      if (isKeepingUp(report, nowNanos)) {
        lists.add(report.progress().getSuspectedIdsList());
      }
    }
    if (!lists.equals(suspectedLists)) {
      suspectedLists = lists;
      suspectedIds.clear();
      suspectedIds.addAll(fastest.getSuspectedIdsList());
      lists.forEach(ids -> suspectedIds.retainAll(Set.copyOf(ids)));
    }
  }

  private boolean isKeepingUp(Report report, long nowNanos) {
    SinkProgress progress = report.progress();
    return isCurrent(report, nowNanos)
        && progress.getNextBatch() + progress.getWindowBatches() >= fastest.getNextBatch();
  }

  private static boolean isCurrent(Report report, long nowNanos) {
    long timeoutNanos = MILLISECONDS.toNanos(report.progress().getTimeoutMillis());
    return nowNanos - report.arrivalNanos() < Math.max(SINK_PROGRESS_TIMEOUT_NANOS, timeoutNanos);
  }
}
