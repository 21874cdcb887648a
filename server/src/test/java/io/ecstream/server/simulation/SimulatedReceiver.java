package io.ecstream.server.simulation;

import io.ecstream.client.receiving.ResultReceiver;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One life of a subscriber: the Java client's {@link ResultReceiver} on simulated calls. */
final class SimulatedReceiver implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final long TICK_NANOS = 10_000_000;

  /** The application. */
  interface Reader {
    void onAccepted(long firstOffset);

    void onResults(List<ResultBatch> runs, long nextOffset);

    void onStopped(Status status);
  }

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> sinks;
  private final Reader reader;
  private final ResultReceiver receiver;
  private final Map<Integer, ClientCall<SubscribeResponse>> calls = new TreeMap<>();
  private boolean isReading = true;
  private boolean isStarted;
  private boolean isStopped;

  SimulatedReceiver(SimulatedCluster cluster, SubscribeRequest request, Reader reader) {
    this.cluster = cluster;
    this.reader = reader;
    sinks = cluster.getNodes(NodeRole.SINK);
    receiver = new ResultReceiver(sinks.size(), request, this, this);
    cluster.scheduler.schedule(0, this::runTick);
  }

  void setReading(boolean isReading) {
    this.isReading = isReading;
    calls.values().forEach(call -> call.setClientReading(isReading));
  }

  void stopReceiving() {
    isStopped = true;
    List.copyOf(calls.keySet()).forEach(this::cancelCall);
  }

  @Override
  public void openCall(int sinkIndex, SubscribeRequest request) {
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            cluster,
            sinks.get(sinkIndex),
            response -> {
              receiver.handleResponse(sinkIndex, response, getNowMillis());
              pollReceiver();
            },
            status -> handleClose(sinkIndex, status));
    call.setClientReading(isReading);
    // The mix covers the encoding for clients that do not accept packed events.
    SubscribeRequest message =
        request.toBuilder().setAcceptsPackedEvents(cluster.random.nextBoolean()).build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(message, new ClientConnection(), call));
    calls.put(sinkIndex, call);
  }

  @Override
  public void cancelCall(int sinkIndex) {
    Objects.requireNonNull(calls.remove(sinkIndex)).cancel();
  }

  /** A simulated call sends while the subscriber reads. */
  @Override
  public void requestResponse(int sinkIndex) {}

  /** Each simulated call has its own connection. */
  @Override
  public void replaceConnection(int sinkIndex) {}

  @Override
  public boolean isFull() {
    return !isReading;
  }

  @Override
  public void onAccepted(SubscribeRequest request, boolean isFiltered) {
    reader.onAccepted(request.getFirstOffset());
  }

  @Override
  public void onResults(List<ResultBatch> runs, long nextOffset) {
    reader.onResults(runs, nextOffset);
  }

  @Override
  public void onProblem(int sinkIndex, Status status, boolean isFailover) {}

  @Override
  public void onStopped(int sinkIndex, Status status) {
    stopReceiving();
    reader.onStopped(status);
  }

  private void runTick() {
    for (int sinkIndex : List.copyOf(calls.keySet())) {
      ClientCall<SubscribeResponse> call = calls.get(sinkIndex);
      if (call != null && call.isReset()) {
        handleClose(sinkIndex, Status.UNAVAILABLE);
      }
    }
    pollReceiver();
    if (!isStopped) {
      cluster.scheduler.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void handleClose(int sinkIndex, Status status) {
    cancelCall(sinkIndex);
    receiver.handleClose(sinkIndex, status, status.getCode() == Status.Code.UNAVAILABLE);
    pollReceiver();
  }

  private void pollReceiver() {
    // A subscriber connects when it first reads.
    isStarted |= isReading;
    if (isStarted && !isStopped) {
      receiver.poll(getNowMillis());
    }
  }

  private long getNowMillis() {
    return cluster.scheduler.getNowNanos() / 1_000_000;
  }
}
