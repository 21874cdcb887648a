package io.ecstream.client;

import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A Produce call to one source, reopened whenever it ends. It stays open while the producer uses
 * another source, so that its heartbeats show whether it is usable. Confined to the I/O thread.
 */
final class SourceStream {
  private static final long REOPEN_DELAY_MILLIS = 20;

  /** Bounds what is serialized ahead of the socket, and thus wasted on a failover. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private final NodeChannels channels;
  private final int nodeIndex;
  private final Listener listener;
  private final TransitDelayDetector delayDetector = new TransitDelayDetector();
  private @Nullable ClientCall<ProduceRequest, ProduceResponse> call;
  private boolean hasResponded;
  private boolean isHealthy;
  private long lastActivityMillis = -REOPEN_DELAY_MILLIS;
  private long usableSinceMillis;
  private String failure = "no response";

  interface Listener {
    /** A request was answered. */
    void onResponse(SourceStream stream, ProduceResponse response);

    /** The stream may have become writable, usable or unusable. */
    void onStateChanged();

    /** The call ended, so its requests will not be answered. */
    void onClosed(SourceStream stream, Status status);
  }

  SourceStream(NodeChannels channels, int nodeIndex, Listener listener) {
    this.channels = channels;
    this.nodeIndex = nodeIndex;
    this.listener = listener;
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  /** Returns whether the source has responded within the inactivity timeout and can commit. */
  boolean isUsable() {
    return isResponsive() && isHealthy;
  }

  boolean isResponsive() {
    return hasResponded && getInactivityMillis() < NodeChannels.INACTIVITY_TIMEOUT_MILLIS;
  }

  /** Returns whether the requests of the open call are overdue at the source. */
  boolean isDelayed() {
    return isOpen() && delayDetector.isDelayed();
  }

  boolean isOpen() {
    return call != null;
  }

  /** Returns whether the call is new or unresponsive, for less than {@code timeoutMillis}. */
  boolean isResponsePending(long timeoutMillis) {
    return isOpen() && !isResponsive() && getInactivityMillis() < timeoutMillis;
  }

  long getUsableMillis() {
    return isUsable() ? channels.getClockMillis() - usableSinceMillis : 0;
  }

  String describeProblem() {
    return channels.describeNode(nodeIndex) + ": " + findProblem();
  }

  private String findProblem() {
    if (!isResponsive()) {
      return hasResponded ? "no heartbeat" : failure;
    }
    if (!isHealthy) {
      return "reports that it cannot commit";
    }
    return isDelayed() ? "requests are delayed in transit" : "no commit";
  }

  boolean isWritable() {
    return call != null && call.isReady();
  }

  void sendRequest(ProduceRequest request) {
    Objects.requireNonNull(call).sendMessage(request);
    delayDetector.recordSentRequests(1 + request.getBundledRequestsCount());
  }

  /** Ends the call without notifying the listener, and drops its unsent requests. */
  void cancelCall() {
    if (call != null) {
      call.cancel("the producer abandoned the call", null);
      discardCall("no response");
    }
  }

  void handleTick() {
    if (call == null && getInactivityMillis() >= REOPEN_DELAY_MILLIS) {
      openCall();
    } else if (call != null && getInactivityMillis() >= NodeChannels.CONNECTION_TIMEOUT_MILLIS) {
      cancelCall();
      channels.replaceConnection(nodeIndex);
      listener.onClosed(this, Status.DEADLINE_EXCEEDED);
    }
  }

  private long getInactivityMillis() {
    return channels.getClockMillis() - lastActivityMillis;
  }

  private void discardCall(String reason) {
    call = null;
    hasResponded = false;
    failure = reason;
    lastActivityMillis = channels.getClockMillis();
  }

  private void openCall() {
    var newCall =
        channels.createCall(
            nodeIndex,
            IngestGrpc.getProduceMethod(),
            CallOptions.DEFAULT.withOnReadyThreshold(MAX_BUFFERED_BYTES));
    call = newCall;
    delayDetector.startCall();
    lastActivityMillis = channels.getClockMillis();
    newCall.start(new CallListener(newCall), new Metadata());
    newCall.request(Integer.MAX_VALUE);
  }

  private void handleResponse(ProduceResponse response) {
    if (!isUsable()) {
      usableSinceMillis = channels.getClockMillis();
    }
    hasResponded = true;
    lastActivityMillis = channels.getClockMillis();
    if (response.getStatus() == ProduceResponse.Status.STATUS_HEARTBEAT) {
      isHealthy = response.getIsHealthy();
      if (response.hasReceivedRequestCount()) {
        delayDetector.recordHeartbeat(
            response.getReceivedRequestCount(), channels.getClockMillis());
      }
      listener.onStateChanged();
    } else {
      listener.onResponse(this, response);
    }
  }

  /** Ignores the late callbacks of a cancelled call. */
  @SuppressWarnings("ReferenceEquality") // Calls are compared by identity.
  private final class CallListener extends ClientCall.Listener<ProduceResponse> {
    private final ClientCall<ProduceRequest, ProduceResponse> ownCall;

    CallListener(ClientCall<ProduceRequest, ProduceResponse> ownCall) {
      this.ownCall = ownCall;
    }

    @Override
    public void onMessage(ProduceResponse response) {
      if (call == ownCall) {
        handleResponse(response);
        response.getBundledResponsesList().forEach(this::onMessage);
      }
    }

    @Override
    public void onReady() {
      listener.onStateChanged();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (call == ownCall) {
        discardCall(NodeChannels.describeStatus(status));
        listener.onClosed(SourceStream.this, status);
      }
    }
  }
}
