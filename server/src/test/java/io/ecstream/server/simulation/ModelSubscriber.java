package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.List;

/** The reader of one subscription. It checks every result, including those that it reads again. */
final class ModelSubscriber implements SimulatedReceiver.Reader {
  private static final long SAVE_INTERVAL_NANOS = 20_000_000;
  private static final long UNKNOWN_OFFSET = -1;

  /** Of a subscription that the configuration names. */
  private static final long CONFIGURED_CREATION_TOKEN = 0;

  private final SimulatedCluster cluster;
  private final String subscription;
  private final Runnable outputListener;
  private SimulatedReceiver receiver;

  /** Unknown until a sink has accepted a request without first_offset. */
  private long nextOffset;

  private long durableOffset;

  /** Names at least the results below {@link #durableOffset}. */
  private HistoryToken durableToken = HistoryToken.getDefaultInstance();

  private long committedOffset;
  private boolean isCommitting = true;
  private boolean isReading = true;

  ModelSubscriber(SimulatedCluster cluster, String subscription, Runnable outputListener) {
    this.cluster = cluster;
    this.subscription = subscription;
    this.outputListener = outputListener;
    receiver = createReceiver();
    saveResults();
  }

  /** Returns the end of what this subscriber has saved, below which alone it commits. */
  long getDurableOffset() {
    return durableOffset;
  }

  /** Returns the end of what this subscriber has received. */
  long getNextOffset() {
    return nextOffset;
  }

  void stopReceiving() {
    receiver.stopReceiving();
  }

  void stopCommitting() {
    isCommitting = false;
  }

  /** A subscriber that does not read does not commit either. */
  void setReading(boolean isReading) {
    this.isReading = isReading;
    receiver.setReading(isReading);
  }

  /** Forgets what was not saved, and resumes at the own offset or at the committed position. */
  void restart() {
    nextOffset = cluster.random.nextBoolean() ? durableOffset : UNKNOWN_OFFSET;
    receiver.stopReceiving();
    receiver = createReceiver();
  }

  /** Forgets the results that it has saved but not committed, and reads them again. */
  void restartAtCommittedOffset() {
    durableOffset = committedOffset;
    restart();
  }

  @Override
  public void onAccepted(long firstOffset) {
    nextOffset = firstOffset;
    Invariant.RETENTION_FOLLOWS_POSITIONS.requireCondition(
        nextOffset <= durableOffset, () -> this + " resumes past what it has consumed");
  }

  @Override
  public void onResults(List<ResultBatch> runs, long endOffset) {
    for (ResultBatch batch : runs) {
      Invariant.OFFSETS_ARE_CONSECUTIVE.requireCondition(
          batch.getFirstOffset() == nextOffset,
          () -> this + " got offset " + batch.getFirstOffset());
      cluster.history.getExpectedResults().verifyResults(batch);
      nextOffset += Columns.countResults(batch);
      outputListener.run();
    }
    Invariant.OFFSETS_ARE_CONSECUTIVE.requireCondition(
        endOffset == nextOffset, () -> this + " got next_offset " + endOffset);
  }

  @Override
  public void onStopped(Status status) {
    // It may have been reading again what an earlier commit has released meanwhile.
    Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
        status.getCode() == Status.Code.OUT_OF_RANGE && nextOffset < durableOffset,
        () -> this + " failed with " + status);
    nextOffset = durableOffset;
    receiver = createReceiver();
  }

  private SimulatedReceiver createReceiver() {
    SubscribeRequest.Builder request = SubscribeRequest.newBuilder().setSubscription(subscription);
    if (nextOffset != UNKNOWN_OFFSET) {
      request
          .setFirstOffset(nextOffset)
          .setHistoryToken(durableToken)
          .setExpectedCreationToken(CONFIGURED_CREATION_TOKEN);
    }
    SimulatedReceiver newReceiver = new SimulatedReceiver(cluster, request.build(), this);
    newReceiver.setReading(isReading);
    return newReceiver;
  }

  private void saveResults() {
    if (isReading) {
      if (nextOffset > durableOffset) {
        durableOffset = nextOffset;
        durableToken = receiver.getHistoryToken();
      }
      if (isCommitting && durableOffset > committedOffset) {
        commitPosition();
      }
    }
    cluster.scheduler.schedule(SAVE_INTERVAL_NANOS, this::saveResults);
  }

  private void commitPosition() {
    CommitPositionRequest request =
        CommitPositionRequest.newBuilder()
            .setSubscription(subscription)
            .setNextOffset(durableOffset)
            .setHistoryToken(durableToken)
            .setExpectedCreationToken(CONFIGURED_CREATION_TOKEN)
            .build();
    ClientCall<Subscription> commitCall =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> committedOffset = Math.max(committedOffset, response.getPosition()),
            ModelSubscriber::requireRetryable);
    commitCall.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .commitPosition(request, new ClientConnection(), commitCall));
  }

  private static void requireRetryable(Status status) {
    Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
        status.getCode() == Status.Code.UNAVAILABLE, () -> "a valid commit failed with " + status);
  }

  @Override
  public String toString() {
    return "subscriber '%s' at offset %d".formatted(subscription, nextOffset);
  }
}
