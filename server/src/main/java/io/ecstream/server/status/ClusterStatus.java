package io.ecstream.server.status;

import io.ecstream.server.runtime.NodeLiveness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster as one sink sees it: the immutable content of {@code /status}. */
public record ClusterStatus(
    String clusterId,
    String sinkId,
    long uptimeMs,
    boolean isHealthy,
    boolean isDriving,
    int dataPieceCount,
    int parityPieceCount,
    String loss,
    long modelVersion,
    long committedCount,
    long resultCount,
    long backlogBytes,
    long maxBacklogBytes,
    List<Node> nodes,
    List<SubscriptionLag> subscriptions,
    List<Sample> samples) {

  /** {@code state} is the lowercase name of a {@link NodeLiveness.State}. */
  public record Node(
      String id,
      String role,
      @Nullable Integer group,
      @Nullable String httpAddress,
      String state) {}

  /** {@code lag} counts the committed events from {@code position} on. */
  public record SubscriptionLag(String name, long position, long lag) {}

  /** The second that ends at {@code uptimeMs}. A figure without observations is null. */
  public record Sample(
      long uptimeMs,
      double resultsPerSecond,
      double codedUpdatesPerSecond,
      double lookaheadUpdatesPerSecond,
      double handoffUpdatesPerSecond,
      double erasuresPerSecond,
      double hedgesPerSecond,
      @Nullable Double latencyP50Ms,
      @Nullable Double latencyP99Ms,
      long backlogBytes,
      @Nullable Double modelLoss,
      @Nullable Double baselineLoss) {}
}
