package io.ecstream.client;

import io.ecstream.client.sending.RequestSender;
import io.ecstream.protocol.HeartbeatHeader;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The gRPC calls of a producer, which bundle the requests of one poll. For the I/O thread. */
final class SourceStreams implements RequestSender.Transport<PendingRequest> {
  /** Bounds what is serialized ahead of the socket, and thus sent in vain to a slow source. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private static final int MAX_BUNDLED_REQUESTS = 31;

  /** Nothing of a bundle commits before all of it has arrived. */
  private static final int FULL_BUNDLE_BYTES = 256 << 10;

  interface Listener {
    void onResponse(int sourceIndex, ProduceResponse response);

    void onWritable();

    long getCommittedSequence();

    void onClosed(int sourceIndex, Status status);
  }

  private record OpenCall(
      ClientCall<ProduceRequest, ProduceResponse> call, ProducerChannels.Connection connection) {}

  private final ProducerChannels shared;
  private final Listener listener;
  private final Map<Integer, OpenCall> calls = new HashMap<>();
  private ProduceRequest.@Nullable Builder bundle;
  private int bundleSourceIndex;
  private long bundleBytes;

  SourceStreams(ProducerChannels shared, Listener listener) {
    this.shared = shared;
    this.listener = listener;
  }

  @Override
  public void openCall(int sourceIndex) {
    var call =
        shared
            .getChannels()
            .createCall(
                sourceIndex,
                IngestGrpc.getProduceMethod(),
                CallOptions.DEFAULT.withOnReadyThreshold(MAX_BUFFERED_BYTES));
    OpenCall open = new OpenCall(call, shared.recordCallStart(sourceIndex));
    calls.put(sourceIndex, open);
    call.start(new CallListener(sourceIndex, open), HeartbeatHeader.createOnDemandHeaders());
    call.request(Integer.MAX_VALUE);
  }

  @Override
  public void abortCall(int sourceIndex) {
    OpenCall open = Objects.requireNonNull(calls.remove(sourceIndex));
    cancelCall(open, "the call has timed out");
    shared.replaceConnection(sourceIndex, open.connection());
  }

  @Override
  public void releaseCall(int sourceIndex) {
    OpenCall open = Objects.requireNonNull(calls.remove(sourceIndex));
    if (cancelCall(open, "the call is not needed")) {
      shared.replaceConnection(sourceIndex, open.connection());
    }
  }

  @Override
  public boolean isUnreachable(int sourceIndex) {
    return shared.getChannels().isUnreachable(sourceIndex);
  }

  @Override
  public boolean isConnectionReplaced(int sourceIndex) {
    return getConnection(sourceIndex).isReplaced();
  }

  /** The buffer of a call that has its connection to itself is bounded by gRPC. */
  @Override
  public boolean isCongested(int sourceIndex) {
    return getConnection(sourceIndex).isShared() && getSendMonitor(sourceIndex).isCongested();
  }

  @Override
  public boolean isLinkSlow(int sourceIndex) {
    return getSendMonitor(sourceIndex).isLinkSlow(System.nanoTime());
  }

  @Override
  public boolean tryReserveOpening() {
    return shared.getChannels().tryReserveOpening();
  }

  /** Call {@link #flushBundle} after the last request for a source. */
  @Override
  public boolean trySend(int sourceIndex, PendingRequest request) {
    ProduceRequest message =
        request.getFirstSequence() == listener.getCommittedSequence()
            ? request.message().toBuilder().setIsFirstUnacknowledged(true).build()
            : request.message();
    if (bundle != null) {
      bundle.addBundledRequests(message);
    } else if (Objects.requireNonNull(calls.get(sourceIndex)).call().isReady()) {
      bundle = message.toBuilder();
      bundleSourceIndex = sourceIndex;
    } else {
      return false;
    }
    bundleBytes += request.getByteCount();
    if (bundle.getBundledRequestsCount() == MAX_BUNDLED_REQUESTS
        || bundleBytes >= FULL_BUNDLE_BYTES) {
      flushBundle();
    }
    return true;
  }

  void flushBundle() {
    if (bundle != null) {
      Objects.requireNonNull(calls.get(bundleSourceIndex)).call().sendMessage(bundle.build());
      getSendMonitor(bundleSourceIndex).recordMessage(bundleBytes);
      bundle = null;
      bundleBytes = 0;
    }
  }

  void cancelCalls() {
    calls.values().forEach(open -> cancelCall(open, "the producer has stopped"));
    calls.clear();
  }

  private ProducerChannels.Connection getConnection(int sourceIndex) {
    return Objects.requireNonNull(calls.get(sourceIndex)).connection();
  }

  private SendMonitor getSendMonitor(int sourceIndex) {
    return shared.getSendMonitor(sourceIndex, getConnection(sourceIndex));
  }

  /** Returns whether it was the last call of its connection. */
  private boolean cancelCall(OpenCall open, String reason) {
    open.call().cancel(reason, null);
    return shared.recordCallEnd(open.connection());
  }

  /** Ignores the late callbacks of a cancelled call. */
  private final class CallListener extends ClientCall.Listener<ProduceResponse> {
    private final int sourceIndex;
    private final OpenCall call;

    CallListener(int sourceIndex, OpenCall call) {
      this.sourceIndex = sourceIndex;
      this.call = call;
    }

    @Override
    public void onMessage(ProduceResponse response) {
      if (call.equals(calls.get(sourceIndex))) {
        listener.onResponse(sourceIndex, response);
        response.getBundledResponsesList().forEach(this::onMessage);
      }
    }

    @Override
    public void onReady() {
      listener.onWritable();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (calls.remove(sourceIndex, call)) {
        shared.recordCallEnd(call.connection());
        listener.onClosed(sourceIndex, status);
      }
    }
  }
}
