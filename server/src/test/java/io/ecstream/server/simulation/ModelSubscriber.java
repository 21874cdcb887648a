package io.ecstream.server.simulation;

import io.ecstream.client.receiving.SinkSelector;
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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reader of one subscription, whose sink the Java client's {@link SinkSelector} chooses. It
 * checks every result, including those that it reads again.
 */
final class ModelSubscriber implements SinkSelector.Transport {
  private static final long TICK_NANOS = 10_000_000;
  private static final long SAVE_INTERVAL_NANOS = 20_000_000;
  private static final long UNKNOWN_OFFSET = -1;

  /** Of a subscription that the configuration names. */
  private static final long CONFIGURED_CREATION_TOKEN = 0;

  private final SimulatedCluster cluster;
  private final String subscription;
  private final Runnable outputListener;
  private final List<SimulatedNode> sinks;
  private final SinkSelector selector;
  private @Nullable ClientCall<SubscribeResponse> call;

  /** The next offset of the call; unknown until a call without first_offset has answered. */
  private long nextOffset;

  private long durableOffset;
  private long committedOffset;
  private boolean isReading = true;

  /** Alternates from call to call. */
  private boolean acceptsPackedEvents;

  ModelSubscriber(SimulatedCluster cluster, String subscription, Runnable outputListener) {
    this.cluster = cluster;
    this.subscription = subscription;
    this.outputListener = outputListener;
    sinks = cluster.getNodes(NodeRole.SINK);
    selector = new SinkSelector(sinks.size(), sinks.indexOf(cluster.pickNode(NodeRole.SINK)), this);
    pollSelector();
    saveResults();
  }

  /** Returns the end of what this subscriber has saved, below which alone it commits. */
  long getDurableOffset() {
    return durableOffset;
  }

  /** A subscriber that does not read does not commit either. */
  void setReading(boolean isReading) {
    this.isReading = isReading;
    if (call != null) {
      call.setClientReading(isReading);
    }
    awaitResponse();
  }

  /** Forgets what was not saved, and resumes at the own offset or at the committed position. */
  void restart() {
    nextOffset = cluster.random.nextBoolean() ? durableOffset : UNKNOWN_OFFSET;
    selector.switchSink("restarted", getNowMillis());
  }

  @Override
  public void leaveSink(int sinkIndex, String reason) {
    if (call != null) {
      call.cancel();
      call = null;
    }
  }

  @Override
  public boolean isConnected(int sinkIndex) {
    return sinks.get(sinkIndex).findInstance().isPresent();
  }

  /** Each simulated call has its own connection. */
  @Override
  public void replaceConnection(int sinkIndex) {}

  @Override
  public void openCall(int sinkIndex) {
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
        new ClientCall<>(cluster, sinks.get(sinkIndex), this::handleResponse, this::handleClose);
    newCall.setClientReading(isReading);
    newCall.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .subscribe(request.build(), new ClientConnection(), newCall));
    call = newCall;
    awaitResponse();
  }

  private void awaitResponse() {
    if (isReading) {
      selector.tryAwaitResponse(getNowMillis());
    }
  }

  private void pollSelector() {
    if (call != null && call.isReset()) {
      handleClose(Status.UNAVAILABLE);
    }
    // A simulated sink that is not read sends nothing, not even the response that was awaited.
    if (isReading) {
      selector.poll(getNowMillis());
    }
    cluster.scheduler.schedule(TICK_NANOS, this::pollSelector);
  }

  private void saveResults() {
    if (isReading) {
      durableOffset = Math.max(durableOffset, nextOffset);
      if (durableOffset > committedOffset) {
        commitPosition();
      }
    }
    cluster.scheduler.schedule(SAVE_INTERVAL_NANOS, this::saveResults);
  }

  private long getNowMillis() {
    return cluster.scheduler.getNowNanos() / 1_000_000;
  }

  private SimulatedNode getSink() {
    return sinks.get(selector.getSinkIndex());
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
            getSink(),
            response -> committedOffset = Math.max(committedOffset, response.getPosition()),
            ModelSubscriber::requireRetryable);
    commitCall.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .commitPosition(request, new ClientConnection(), commitCall));
  }

  private void handleResponse(SubscribeResponse response) {
    if (nextOffset == UNKNOWN_OFFSET) {
      nextOffset = SinkSelector.getStartOffset(response);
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
    selector.handleResponse(response, nextOffset, !isReading, getNowMillis());
    awaitResponse();
  }

  private void handleClose(Status status) {
    if (status.getCode() == Status.Code.OUT_OF_RANGE && nextOffset < durableOffset) {
      // It was reading again what an earlier commit has released meanwhile.
      nextOffset = durableOffset;
    } else {
      requireRetryable(status);
    }
    selector.switchSink(status.toString(), getNowMillis());
  }

  private static void requireRetryable(Status status) {
    Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
        status.getCode() == Status.Code.UNAVAILABLE,
        () -> "a valid subscriber call failed with " + status);
  }

  @Override
  public String toString() {
    return "subscriber '%s' at offset %d on %s".formatted(subscription, nextOffset, getSink());
  }
}
