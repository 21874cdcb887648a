package io.ecstream.server.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.ecstream.server.runtime.NodeLiveness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one sink sees it: the immutable content of {@code /status}. A figure without
 * observations is NaN, which is null in JSON.
 *
 * @param pendingAgeMs how long the oldest admitted event without a result has waited, or 0
 * @param latency of the events of all {@code samples}
 * @param sources those with a current report
 * @param subscriptions those with the highest lag, in descending order
 */
public record ClusterStatus(
    String clusterId,
    String sinkId,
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
    List<Source> sources,
    int subscriptionCount,
    List<SubscriptionLag> subscriptions,
    List<Sample> samples) {

  /** {@code state} is the lowercase name of a {@link NodeLiveness.State}. */
  public record Node(
      String id,
      String role,
      @Nullable Integer group,
      String host,
      @Nullable String httpAddress,
      String state) {}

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

  /** From admission at a source to the result at this sink. */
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
      @JsonUnwrapped Quality quality) {}
}
