package io.ecstream.server.api;

import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.HeartbeatHeader;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Bounds a node's open calls of each method; gRPC itself bounds only those of one connection. New
 * producers and subscribers are refused below that bound, so that open ones can replace a call.
 */
public final class CallLimiter implements ServerInterceptor {
  /** A producer has calls to two sources, so the cluster's limit grows with the sources. */
  private static final int MAX_PRODUCER_COUNT = 16_384;

  /** Has room for the producers of a failed source, which are most with three sources. */
  static final int MAX_PRODUCE_CALL_COUNT = MAX_PRODUCER_COUNT * 3 / 2;

  /** A Produce call that needs a heartbeat every 20 ms counts as this many. */
  private static final int PERIODIC_HEARTBEAT_PERMITS = 8;

  private static final int MAX_CALL_COUNT = 2304;
  private static final String PRODUCE_METHOD = IngestGrpc.getProduceMethod().getFullMethodName();
  private static final String SUBSCRIBE_METHOD =
      ResultsGrpc.getSubscribeMethod().getFullMethodName();

  private static final Status TOO_MANY_PRODUCERS =
      ClientLimits.createRefusal(
          "a source allows %d open producers, and each producer uses two sources; add sources, or close a producer. One of release 0.4.0 or earlier counts as %d, at every source"
              .formatted(MAX_PRODUCER_COUNT, PERIODIC_HEARTBEAT_PERMITS));

  private final int maxSubscribeCallCount;
  private final ConnectionLimiter connections;
  private final Map<String, Semaphore> permitsByMethod = new ConcurrentHashMap<>();

  public CallLimiter(int maxSubscribeCallCount, ConnectionLimiter connections) {
    this.connections = connections;
    this.maxSubscribeCallCount = maxSubscribeCallCount;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String method = call.getMethodDescriptor().getFullMethodName();
    Semaphore permits = getPermits(method);
    int permitCount =
        method.equals(PRODUCE_METHOD) && !HeartbeatHeader.isOnDemand(headers)
            ? PERIODIC_HEARTBEAT_PERMITS
            : 1;
    if (!permits.tryAcquire(permitCount)) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription(
              "this node has its limit of %d open calls of %s; close other clients or retry"
                  .formatted(getMaxCallCount(method), method)),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    connections.addCalls(1);
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(RequestT message) {
        if (isRefused) {
          return;
        }
        Status admission = checkNewClient(message);
        isRefused = !admission.isOk();
        if (isRefused) {
          call.close(admission, new Metadata());
        } else {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }

      // gRPC calls exactly one of these two, once it has released the buffers of the call.
      @Override
      public void onCancel() {
        super.onCancel();
        connections.releaseAfterRoleTasks(this::releaseCall);
      }

      @Override
      public void onComplete() {
        releaseCall();
        super.onComplete();
      }

      private void releaseCall() {
        permits.release(permitCount);
        connections.addCalls(-1);
      }
    };
  }

  /** An open producer also calls OpenProducer, to store its cursor or to fence itself. */
  private Status checkNewClient(Object message) {
    return switch (message) {
      case OpenProducerRequest request
          when !request.hasCursorUpdate() && request.getExpectedOwnerToken() == 0 ->
          MAX_PRODUCE_CALL_COUNT - getPermits(PRODUCE_METHOD).availablePermits()
                  >= MAX_PRODUCER_COUNT
              ? TOO_MANY_PRODUCERS
              : connections.checkNewClient();
      case SubscribeRequest request when !request.hasExpectedCreationToken() ->
          connections.checkNewClient();
      default -> Status.OK;
    };
  }

  private Semaphore getPermits(String method) {
    return permitsByMethod.computeIfAbsent(method, _ -> new Semaphore(getMaxCallCount(method)));
  }

  private int getMaxCallCount(String method) {
    if (method.equals(PRODUCE_METHOD)) {
      return MAX_PRODUCE_CALL_COUNT;
    }
    return method.equals(SUBSCRIBE_METHOD) ? maxSubscribeCallCount : MAX_CALL_COUNT;
  }
}
