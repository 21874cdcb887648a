package io.ecstream.server.status;

import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.wire.FeatureFigures;
import io.ecstream.server.wire.SourceReport;
import io.ecstream.server.wire.StageTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The latest report of each source, and the offset from its clock to that of this sink. */
final class SourceReports {
  /** Two monotonic clocks are assumed to diverge by at most one part in this many. */
  private static final long CLOCK_DRIFT_DIVISOR = 1000;

  private record Received(SourceReport report, long receiveNanos, long clockOffsetNanos) {}

  private final Map<String, Received> reportsBySource = new TreeMap<>();

  /**
   * Returns what converts a time of {@code report} to this sink's clock when added. It is the least
   * difference between a receive time and a send time, so a delayed report does not affect it, and
   * it is too high by the shortest network delay.
   */
  long recordReport(String sourceId, SourceReport report, long nowNanos) {
    long offsetNanos = nowNanos - report.getSendNanos();
    Received previous = reportsBySource.get(sourceId);
    if (previous != null && previous.report().getStartNanos() == report.getStartNanos()) {
      long driftNanos = (nowNanos - previous.receiveNanos()) / CLOCK_DRIFT_DIVISOR;
      offsetNanos = Math.min(offsetNanos, previous.clockOffsetNanos() + driftNanos);
    }
    reportsBySource.put(sourceId, new Received(report, nowNanos, offsetNanos));
    return offsetNanos;
  }

  List<ClusterStatus.Source> listSources(long nowNanos) {
    return streamCurrent(nowNanos)
        .map(entry -> describeSource(entry.getKey(), entry.getValue().report()))
        .toList();
  }

  Stream<StageTime> streamStageTimes(long nowNanos) {
    return streamCurrent(nowNanos)
        .flatMap(entry -> entry.getValue().report().getStageTimesList().stream());
  }

  /** Omits a source whose latest report is older than the liveness timeout. */
  private Stream<Map.Entry<String, Received>> streamCurrent(long nowNanos) {
    return reportsBySource.entrySet().stream()
        .filter(
            entry -> nowNanos - entry.getValue().receiveNanos() < Timeouts.LIVENESS_TIMEOUT_NANOS);
  }

  private static ClusterStatus.Source describeSource(String sourceId, SourceReport report) {
    return new ClusterStatus.Source(
        sourceId,
        report.getFailure(),
        report.getRefusalReason(),
        report.getAcceptedPerSecond(),
        report.getLabelsPerSecond(),
        report.getRefusedPerSecond(),
        report.getUncommittedAgeNanos() / 1e6,
        report.getFeaturesList().stream().map(SourceReports::describeFeature).toList());
  }

  private static ClusterStatus.FeatureState describeFeature(FeatureFigures feature) {
    return new ClusterStatus.FeatureState(
        feature.getName(),
        feature.getDrift(),
        feature.getClippedRatio(),
        feature.getMissingRatio());
  }
}
