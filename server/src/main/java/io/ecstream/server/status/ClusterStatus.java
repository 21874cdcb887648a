package io.ecstream.server.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.ChallengerReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one sink sees it: the immutable content of {@code /status}. A figure without
 * observations is NaN, which is null in JSON.
 *
 * @param clusterVersion 0 until this sink has the cluster's metadata
 * @param resultCount the offset that this sink and every other pair have reached
 * @param removedIds the sources and sinks that have been removed
 * @param sinkPairs empty until this sink has the cluster's metadata
 * @param pendingAgeMs how long the oldest admitted event without a result has waited, or 0
 * @param latency of the events of the period, {@link Delays#periodMs}
 * @param model null until this sink has the cluster's metadata
 * @param sources those with a current report
 * @param subscriptions those with the highest lag, in descending order
 */
public record ClusterStatus(
    String clusterId,
    String sinkId,
    int clusterVersion,
    long uptimeMs,
    boolean isHealthy,
    boolean hasLostResults,
    int dataPieceCount,
    int parityPieceCount,
    String loss,
    long modelVersion,
    long committedCount,
    long resultCount,
    long backlogBytes,
    long maxBacklogBytes,
    double pendingAgeMs,
    Latency latency,
    List<Node> nodes,
    List<String> removedIds,
    List<SinkPair> sinkPairs,
    List<Source> sources,
    int subscriptionCount,
    List<SubscriptionLag> subscriptions,
    List<Sample> samples,
    Delays delays,
    @Nullable ModelState model) {

  /**
   * What explains the latency of the latest {@code periodMs}.
   *
   * @param isStarting this sink has not had the time to hear from the other nodes
   * @param pauseMs the longest time between two polls of this sink's role thread
   * @param isRecovering this sink has not had the time to hear from the other nodes since a pause
   */
  public record Delays(
      long periodMs,
      boolean isStarting,
      double pauseMs,
      boolean isRecovering,
      List<Stage> stages) {}

  /** The fields are those of the message {@code StageTime}. */
  public record Stage(String name, String nodeId, double maxMs) {}

  /**
   * The state after the committed changes.
   *
   * @param isReplaced the model comes from an import, a rollback, a job update or a promotion
   * @param challengers null while no sink trains any
   */
  public record ModelState(
      boolean isFrozen,
      long jobEpoch,
      boolean isReplaced,
      @Nullable ModelChange lastChange,
      @Nullable Challengers challengers) {}

  /** The leading comparison. The fields are those of the message {@code ChallengerReport}. */
  public record Challengers(
      String sinkId,
      long firstOffset,
      long labelCount,
      double trainedRatio,
      boolean hasLateLabels,
      double labelDelayMs,
      List<Candidate> candidates) {

    static Challengers fromReport(ChallengerReport report) {
      return new Challengers(
          report.getSinkId(),
          report.getFirstOffset(),
          report.getLabelCount(),
          (double) report.getUpdateCount() / Math.max(1, report.getServedUpdateCount()),
          report.getHasLateLabels(),
          report.hasLabelDelayNanos() ? report.getLabelDelayNanos() / 1e6 : Double.NaN,
          report.getCandidatesList().stream()
              .map(
                  losses ->
                      new Candidate(losses.getName(), losses.getLoss(), losses.getDelayedLoss()))
              .toList());
    }
  }

  /** The fields are those of the message {@code ChallengerLosses}. */
  public record Candidate(String name, double loss, double delayedLoss) {}

  /** {@code time} is an ISO 8601 instant, and null until scoring has reached {@code batch}. */
  public record ModelChange(String kind, long batch, long firstOffset, @Nullable String time) {}

  /**
   * A node as this sink sees it.
   *
   * @param zone null in a cluster without zones
   * @param state the lowercase name of a {@link NodeLiveness.State}
   * @param membership of a source or sink: {@code joining}, {@code active} or {@code leaving}
   * @param responseMs see {@link ResponseTimes#getMaxMs}
   * @param supportedVersions null unless the node is connected
   */
  public record Node(
      String id,
      String role,
      @Nullable Integer group,
      String host,
      @Nullable String zone,
      @Nullable String httpAddress,
      String state,
      @Nullable String membership,
      double responseMs,
      ClusterVersion.@Nullable Range supportedVersions) {}

  /**
   * Two sinks with the same results.
   *
   * @param isRequired the pair has or gets results that a subscriber may read
   * @param lagMs see {@link PairProgress#getMaxLagMs}
   */
  public record SinkPair(
      int number, List<String> sinkIds, boolean isRequired, boolean hasLostResults, double lagMs) {}

  /** The fields are those of the message {@code SourceReport}. */
  public record Source(
      String id,
      String failure,
      String refusalReason,
      double acceptedPerSecond,
      double labelsPerSecond,
      double refusedPerSecond,
      double uncommittedAgeMs,
      List<FeatureState> features) {}

  /** The fields are those of the message {@code FeatureFigures}. */
  public record FeatureState(String name, double drift, double clippedRatio, double missingRatio) {}

  /** {@code lag} counts the committed events from {@code position} on; 0 if expired. */
  public record SubscriptionLag(String name, long position, long lag, boolean isExpired) {}

  /** From admission at a source to the result at this sink and at every other pair. */
  public record Latency(double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

  /**
   * See {@link ModelQuality}, and {@link SampleWindow#computeShift} for the shifts.
   *
   * @param baselineLoss the loss of always predicting {@code meanLabel}
   * @param servedRatio the share of the labels that carry a served prediction
   */
  public record Quality(
      double modelLoss,
      double baselineLoss,
      double servedRatio,
      double meanPrediction,
      double meanLabel,
      double predictionShift,
      double labelShift) {}

  /** The second that ends at {@code uptimeMs}. */
  public record Sample(
      long uptimeMs,
      double acceptedPerSecond,
      double labelsPerSecond,
      double refusedPerSecond,
      double resultsPerSecond,
      double codedUpdatesPerSecond,
      double lookaheadUpdatesPerSecond,
      double handoffUpdatesPerSecond,
      double erasuresPerSecond,
      double hedgesPerSecond,
      @JsonUnwrapped(prefix = "latency_") Latency latency,
      double pendingAgeMs,
      long backlogBytes,
      @JsonUnwrapped Quality quality) {

    Sample withQuality(Quality newQuality) {
      return new Sample(
          uptimeMs,
          acceptedPerSecond,
          labelsPerSecond,
          refusedPerSecond,
          resultsPerSecond,
          codedUpdatesPerSecond,
          lookaheadUpdatesPerSecond,
          handoffUpdatesPerSecond,
          erasuresPerSecond,
          hedgesPerSecond,
          latency,
          pendingAgeMs,
          backlogBytes,
          newQuality);
    }
  }
}
