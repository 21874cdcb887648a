package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;

/** The reader of one subscription. It checks every result, including those that it reads again. */
final class ModelSubscriber {
  private static final long TICK_NANOS = 20_000_000;
  private static final long INACTIVITY_TIMEOUT_NANOS = 100_000_000;
  private static final long UNKNOWN_OFFSET = -1;

  /** Of a subscription that the configuration names. */
  private static final long CONFIGURED_CREATION_TOKEN = 0;

  private final SimulatedCluster cluster;
  private final String subscription;
  private final Runnable outputListener;
  private SimulatedNode sink;
  private ClientCall<SubscribeResponse> call;

  /** The next offset of the call; unknown until a call without first_offset has answered. */
  private long nextOffset;

  private long durableOffset;
  private long committedOffset;
  private long lastMessageNanos;
  private boolean isUnhealthy;
  private boolean isReading = true;

  /** Alternates from call to call. */
  private boolean acceptsPackedEvents;

  ModelSubscriber(SimulatedCluster cluster, String subscription, Runnable outputListener) {
    this.cluster = cluster;
    this.subscription = subscription;
    this.outputListener = outputListener;
    sink = cluster.pickNode(NodeRole.SINK);
    call = subscribe();
    runTick();
  }

  /** Returns the end of what this subscriber has saved, below which alone it commits. */
  long getDurableOffset() {
    return durableOffset;
  }

  /** A subscriber that does not read does not commit either. */
  void setReading(boolean isReading) {
    this.isReading = isReading;
    call.setClientReading(isReading);
  }

  /** Forgets what was not saved, and resumes at the own offset or at the committed position. */
  void restart() {
    nextOffset = cluster.random.nextBoolean() ? durableOffset : UNKNOWN_OFFSET;
    switchSink();
  }

  private void runTick() {
    if (isReading) {
      if (isUnhealthy
          || cluster.scheduler.getNowNanos() - lastMessageNanos > INACTIVITY_TIMEOUT_NANOS) {
        switchSink();
      }
      durableOffset = Math.max(durableOffset, nextOffset);
      if (durableOffset > committedOffset) {
        commitPosition();
      }
    }
    cluster.scheduler.schedule(TICK_NANOS, this::runTick);
  }

  private void switchSink() {
    call.cancel();
    sink = cluster.getNextNode(sink);
    call = subscribe();
  }

  private ClientCall<SubscribeResponse> subscribe() {
    isUnhealthy = false;
    lastMessageNanos = cluster.scheduler.getNowNanos();
    acceptsPackedEvents = !acceptsPackedEvents;
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder()
            .setSubscription(subscription)
            .setAcceptsPackedEvents(acceptsPackedEvents)
            .setAcceptsTextIds(true);
    if (nextOffset != UNKNOWN_OFFSET) {
      request.setFirstOffset(nextOffset).setExpectedCreationToken(CONFIGURED_CREATION_TOKEN);
    }
    ClientCall<SubscribeResponse> newCall =
        new ClientCall<>(cluster, sink, this::handleResponse, this::handleClose);
    newCall.setClientReading(isReading);
    newCall.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .subscribe(request.build(), new ClientConnection(), newCall));
    return newCall;
  }

  private void commitPosition() {
    CommitPositionRequest request =
        CommitPositionRequest.newBuilder()
            .setSubscription(subscription)
            .setNextOffset(durableOffset)
            .setExpectedCreationToken(CONFIGURED_CREATION_TOKEN)
            .build();
    ClientCall<Subscription> commitCall =
        new ClientCall<>(
            cluster,
            sink,
            response -> committedOffset = Math.max(committedOffset, response.getPosition()),
            ModelSubscriber::requireRetryable);
    commitCall.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .commitPosition(request, new ClientConnection(), commitCall));
  }

  private void handleResponse(SubscribeResponse response) {
    lastMessageNanos = cluster.scheduler.getNowNanos();
    isUnhealthy |= !response.getIsHealthy();
    if (nextOffset == UNKNOWN_OFFSET) {
      nextOffset =
          response.getBatchesCount() > 0
              ? response.getBatches(0).getFirstOffset()
              : response.getNextOffset();
      Invariant.RETENTION_FOLLOWS_POSITIONS.requireCondition(
          nextOffset <= durableOffset,
          () -> this + " resumes at " + nextOffset + ", past what it has consumed");
    }
    for (ResultBatch batch : response.getBatchesList()) {
      Invariant.OFFSETS_ARE_CONSECUTIVE.requireCondition(
          batch.getFirstOffset() == nextOffset,
          () -> this + " got offset " + batch.getFirstOffset());
      cluster
          .history
          .getExpectedResults()
          .verifyResults(acceptsPackedEvents ? EventPacker.unpackResults(batch) : batch);
      nextOffset += Columns.countResults(batch);
      outputListener.run();
    }
    Invariant.OFFSETS_ARE_CONSECUTIVE.requireCondition(
        response.getNextOffset() == nextOffset,
        () -> this + " got next_offset " + response.getNextOffset());
  }

  private void handleClose(Status status) {
    isUnhealthy = true;
    if (status.getCode() == Status.Code.OUT_OF_RANGE && nextOffset < durableOffset) {
      // It was reading again what an earlier commit has released meanwhile.
      nextOffset = durableOffset;
    } else {
      requireRetryable(status);
    }
  }

  private static void requireRetryable(Status status) {
    Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
        status.getCode() == Status.Code.UNAVAILABLE,
        () -> "a valid subscriber call failed with " + status);
  }

  @Override
  public String toString() {
    return "subscriber '%s' at offset %d on %s".formatted(subscription, nextOffset, sink);
  }
}
