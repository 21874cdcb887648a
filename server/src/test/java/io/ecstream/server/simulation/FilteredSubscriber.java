package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.subscriptions.SubscriptionState;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates and reads a subscription with a filter, and compares what it receives with the matching
 * rows of the reference run. It commits, and reopens at, only the offset after its last result.
 */
final class FilteredSubscriber implements SimulatedReceiver.Reader {
  private static final long TICK_NANOS = 20_000_000;

  private final SimulatedCluster cluster;
  private final CreateSubscriptionRequest options;
  private @Nullable SimulatedReceiver receiver;
  private long nextOffset;
  private long durableOffset;
  private HistoryToken durableToken = HistoryToken.getDefaultInstance();
  private long committedOffset;
  private long creationToken;
  private boolean isReading = true;
  private boolean mayPause;
  private boolean mayRestart = true;
  private boolean isExpired;

  FilteredSubscriber(
      SimulatedCluster cluster, String name, StreamFilter.Builder filter, long maxLag) {
    this.cluster = cluster;
    options =
        CreateSubscriptionRequest.newBuilder()
            .setName(name)
            .setFilter(filter)
            .setMaxLag(maxLag)
            .setStartAtEnd(maxLag > 0)
            .build();
    mayPause = maxLag > 0;
    runTick();
  }

  /**
   * Returns whether it was told of its expiry, or the position has reached the end of the order.
   */
  boolean isFinished() {
    long endOffset = cluster.history.getExpectedResults().getEndOffset();
    return isExpired
        || (receiver != null
            && nextOffset == endOffset
            && getSubscription().getPosition() == endOffset);
  }

  /** Reads from now on, so that a pause of its own does not count toward a time limit. */
  void stopPausing() {
    mayPause = false;
    mayRestart = false;
    if (!isReading && receiver != null) {
      isReading = true;
      receiver.setReading(true);
    }
  }

  private void runTick() {
    if (isExpired) {
      return;
    }
    cluster.scheduler.schedule(TICK_NANOS, this::runTick);
    if (receiver == null) {
      createSubscription();
      return;
    }
    if (mayPause && cluster.random.nextInt(40) == 0) {
      isReading = !isReading;
      receiver.setReading(isReading);
    }
    if (isReading && mayRestart && cluster.random.nextInt(100) == 0) {
      restartReceiver();
    }
    if (isReading && durableOffset > committedOffset) {
      commitPosition();
    }
  }

  private void createSubscription() {
    ClientCall<Subscription> creation =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> {
              if (receiver == null) {
                creationToken = response.getCreationToken();
                durableOffset = response.getPosition() - response.getSkippedCount();
                restartReceiver();
              }
            },
            this::handleFailure);
    creation.sendToServer(
        SinkRole.class, role -> role.getRequests().createSubscription(options, creation));
  }

  private void restartReceiver() {
    if (receiver != null) {
      receiver.stopReceiving();
    }
    nextOffset = durableOffset;
    receiver =
        new SimulatedReceiver(
            cluster,
            SubscribeRequest.newBuilder()
                .setSubscription(options.getName())
                .setFirstOffset(nextOffset)
                .setHistoryToken(durableToken)
                .build(),
            this);
  }

  private void commitPosition() {
    CommitPositionRequest message =
        CommitPositionRequest.newBuilder()
            .setSubscription(options.getName())
            .setNextOffset(durableOffset)
            .setHistoryToken(durableToken)
            .setExpectedCreationToken(creationToken)
            .build();
    ClientCall<Subscription> commit =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            _ -> committedOffset = Math.max(committedOffset, message.getNextOffset()),
            this::handleFailure);
    commit.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests().commitPosition(message, new ClientConnection(), commit));
  }

  @Override
  public void onAccepted(long firstOffset) {}

  @Override
  public void onResults(List<ResultBatch> runs, long endOffset) {
    List<ResultRow> actual = runs.stream().flatMap(ResultRow::streamRows).toList();
    List<ResultRow> expected =
        ResultRow.listExpectedRows(
            cluster,
            nextOffset,
            endOffset,
            stream -> ResultRow.matchesFilter(options.getFilter(), stream));
    Invariant.RESULTS_MATCH_EVENTS.requireCondition(
        actual.equals(expected),
        () -> "%s got %s, expected %s".formatted(options.getName(), actual, expected));
    nextOffset = endOffset;
    if (!actual.isEmpty()) {
      durableOffset = actual.getLast().offset() + 1;
      durableToken = Objects.requireNonNull(receiver).getHistoryToken();
    }
  }

  @Override
  public void onStopped(Status status) {
    handleFailure(status);
  }

  private void handleFailure(Status status) {
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      long lag =
          cluster.history.getState().getOrder().getCheckpoint().getNextOffset()
              - getSubscription().getPosition();
      Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
          options.getMaxLag() > 0
              && lag > options.getMaxLag()
              && String.valueOf(status.getDescription()).contains("expired"),
          () -> options.getName() + " failed with " + status);
      isExpired = true;
    }
  }

  private SubscriptionState getSubscription() {
    return cluster
        .history
        .getState()
        .getSubscriptions()
        .findSubscription(options.getName())
        .orElseThrow();
  }
}
