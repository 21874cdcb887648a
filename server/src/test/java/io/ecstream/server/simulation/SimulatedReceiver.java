package io.ecstream.server.simulation;

import io.ecstream.client.receiving.Endpoint;
import io.ecstream.client.receiving.ResultReceiver;
import io.ecstream.client.receiving.ResultRun;
import io.ecstream.client.receiving.StripePolicy;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One life of a subscriber: the Java client's {@link ResultReceiver} on simulated calls. */
final class SimulatedReceiver implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final long TICK_NANOS = 10_000_000;

  /** The application. */
  interface Reader {
    void onAccepted(long firstOffset);

    void onResults(List<ResultBatch> runs, long nextOffset);

    void onStopped(Status status);

    /** Returns whether to continue after {@code range}, instead of stopping there. */
    default boolean tryAcceptSkip(OffsetRange range) {
      return false;
    }
  }

  private final SimulatedCluster cluster;
  private final Reader reader;
  private final ResultReceiver receiver;
  private final Map<Endpoint, ClientCall<SubscribeResponse>> calls = new LinkedHashMap<>();
  private boolean isReading = true;
  private boolean isStarted;
  private boolean isStopped;

  SimulatedReceiver(SimulatedCluster cluster, SubscribeRequest request, Reader reader) {
    this.cluster = cluster;
    this.reader = reader;
    List<String> addresses =
        cluster.getNodes(NodeRole.SINK).stream().map(SimulatedReceiver::getAddress).toList();
    // About half of the subscribers change to stripes, at some point.
    StripePolicy stripePolicy =
        new StripePolicy(1L << cluster.random.nextInt(8, 22), cluster.random.nextInt(1, 50));
    receiver = new ResultReceiver(addresses, request, stripePolicy, this, this);
    cluster.scheduler.schedule(0, this::runTick);
  }

  void setReading(boolean isReading) {
    this.isReading = isReading;
    calls.values().forEach(call -> call.setClientReading(isReading));
  }

  /** Returns a token that names at least the delivered results. */
  HistoryToken getHistoryToken() {
    return receiver.getHistoryToken();
  }

  void stopReceiving() {
    isStopped = true;
    List.copyOf(calls.keySet()).forEach(this::cancelCall);
  }

  /** Each simulated call finds its sink by the address. */
  @Override
  public void setSinks(List<String> addresses) {}

  @Override
  public void openCall(Endpoint endpoint, SubscribeRequest request) {
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            cluster,
            findSink(endpoint.address()),
            response -> {
              receiver.handleResponse(endpoint, response, getNowMillis());
              pollReceiver();
            },
            status -> handleClose(endpoint, status));
    call.setClientReading(isReading);
    // The mix covers the encoding for clients that do not accept packed events.
    SubscribeRequest message =
        request.toBuilder().setAcceptsPackedEvents(cluster.random.nextBoolean()).build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(message, new ClientConnection(), call));
    calls.put(endpoint, call);
  }

  @Override
  public void cancelCall(Endpoint endpoint) {
    Objects.requireNonNull(calls.remove(endpoint)).cancel();
  }

  /** A simulated call sends while the subscriber reads. */
  @Override
  public void requestResponse(Endpoint endpoint) {}

  /** Each simulated call has its own connection. */
  @Override
  public void replaceConnection(Endpoint endpoint) {}

  @Override
  public boolean isFull() {
    return !isReading;
  }

  @Override
  public void onAccepted(SubscribeRequest request, boolean isFiltered) {
    reader.onAccepted(request.getFirstOffset());
  }

  @Override
  public void onResults(List<ResultRun> runs, long nextOffset) {
    reader.onResults(runs.stream().map(ResultRun::toMessage).toList(), nextOffset);
  }

  @Override
  public void onProblem(String address, Status status, boolean isFailover) {}

  @Override
  public void onStopped(String address, Status status) {
    Optional<OffsetRange> skipped = SkippedOffsets.findRange(status);
    if (skipped.isPresent() && reader.tryAcceptSkip(skipped.get())) {
      receiver.continueAfterSkip(skipped.get().getEndOffset());
      return;
    }
    stopReceiving();
    reader.onStopped(status);
  }

  private static String getAddress(SimulatedNode sink) {
    return Objects.requireNonNullElse(sink.config.apiAddress(), sink.config.address());
  }

  private SimulatedNode findSink(String address) {
    return cluster.getAllNodes().stream()
        .filter(sink -> sink.config.role() == NodeRole.SINK)
        .filter(sink -> getAddress(sink).equals(address))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no sink has the address " + address));
  }

  private void runTick() {
    for (Endpoint endpoint : List.copyOf(calls.keySet())) {
      ClientCall<SubscribeResponse> call = calls.get(endpoint);
      if (call != null && call.isReset()) {
        handleClose(endpoint, Status.UNAVAILABLE);
      }
    }
    pollReceiver();
    if (!isStopped) {
      cluster.scheduler.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void handleClose(Endpoint endpoint, Status status) {
    cancelCall(endpoint);
    receiver.handleClose(endpoint, status, status.getCode() == Status.Code.UNAVAILABLE);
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
