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
      ClientCall<ProduceRequest, ProduceResponse> call,
      ProducerChannels.Connection connection,
      SendQueue.Call messages) {
    boolean isWritable() {
      return !messages.hasUnsentMessage() && call.isReady();
    }
  }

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
                CallOptions.DEFAULT.withOnReadyThreshold(SendQueue.MAX_FLUSH_BYTES));
    ProducerChannels.Connection connection = shared.recordCallStart(sourceIndex);
    OpenCall open =
        new OpenCall(
            call, connection, connection.queue.addCall(call::sendMessage, listener::onWritable));
    calls.put(sourceIndex, open);
    call.start(new CallListener(sourceIndex, open), HeartbeatHeader.createProgressHeaders());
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

  @Override
  public boolean isCongested(int sourceIndex, long nowNanos) {
    return getOpenCall(sourceIndex).messages().isCongested(nowNanos);
  }

  @Override
  public long getQueueDelayNanos(int sourceIndex, long nowNanos) {
    return getConnection(sourceIndex).queue.getDelayNanos(nowNanos);
  }

  @Override
  public long getTransferNanos(int sourceIndex) {
    return getOpenCall(sourceIndex).messages().getTransferNanos();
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
    } else if (getOpenCall(sourceIndex).isWritable()) {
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
      ProduceRequest message = bundle.build();
      long byteCount = bundleBytes;
      bundle = null;
      bundleBytes = 0;
      getOpenCall(bundleSourceIndex)
          .messages()
          .addMessage(message, byteCount, shared.getChannels().getClockNanos());
    }
  }

  void cancelCalls() {
    calls.values().forEach(open -> cancelCall(open, "the producer has stopped"));
    calls.clear();
  }

  private OpenCall getOpenCall(int sourceIndex) {
    return Objects.requireNonNull(calls.get(sourceIndex));
  }

  private ProducerChannels.Connection getConnection(int sourceIndex) {
    return getOpenCall(sourceIndex).connection();
  }

  /** Returns whether it was the last call of its connection. */
  private boolean cancelCall(OpenCall open, String reason) {
    open.call().cancel(reason, null);
    return recordCallEnd(open);
  }

  private boolean recordCallEnd(OpenCall open) {
    open.messages().recordEnd();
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
        call.messages().recordResponse(response, shared.getChannels().getClockNanos());
        if (response.getStatus() != ProduceResponse.Status.STATUS_RECEIVING) {
          listener.onResponse(sourceIndex, response);
        }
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
        recordCallEnd(call);
        listener.onClosed(sourceIndex, status);
      }
    }
  }
}
