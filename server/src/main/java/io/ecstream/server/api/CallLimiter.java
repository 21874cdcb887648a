package io.ecstream.server.api;

import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Bounds a node's open calls of each method. gRPC itself bounds only those of one connection. */
public final class CallLimiter implements ServerInterceptor {
  private static final int MAX_CALL_COUNT = 2048;

  private final int maxSubscribeCount;
  private final Map<String, Semaphore> permitsByMethod = new ConcurrentHashMap<>();

  /** {@code budgetBytes} bounds the results that wait for subscribers who have stopped reading. */
  public CallLimiter(int budgetBytes) {
    maxSubscribeCount = budgetBytes / ResultsService.MAX_BYTES_PER_SUBSCRIBER;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String method = call.getMethodDescriptor().getFullMethodName();
    int limit =
        method.equals(ResultsGrpc.getSubscribeMethod().getFullMethodName())
            ? maxSubscribeCount
            : MAX_CALL_COUNT;
    Semaphore permits = permitsByMethod.computeIfAbsent(method, _ -> new Semaphore(limit));
    if (!permits.tryAcquire()) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription(
              "this node has its limit of %d open calls of %s; close other clients or retry"
                  .formatted(limit, method)),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    // gRPC calls exactly one of these, once it has released the buffers of the call.
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onCancel() {
        permits.release();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        permits.release();
        super.onComplete();
      }
    };
  }
}
