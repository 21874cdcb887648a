package io.ecstream.server.api;

import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Bounds a node's open calls of each method. gRPC itself bounds only those of one connection. */
public final class CallLimiter implements ServerInterceptor {
  private static final int MAX_CALL_COUNT = 2048;

  private static final int FILTERED_BUFFER_BYTES = 256 << 10;

  /** The buffer, and the response that exceeds it. */
  private static final int MAX_BYTES_PER_FILTERED_SUBSCRIBER = 1 << 20;

  /**
   * Any other call has one permit, as does a stripe. A call with a filter or notices keeps only one
   * from its first response on. A call that continues an earlier one gets one if fewer than all are
   * available, so that waiting subscribers do not displace a reading one.
   */
  private static final int PERMITS_PER_SUBSCRIBER =
      ResultsService.MAX_BYTES_PER_SUBSCRIBER / MAX_BYTES_PER_FILTERED_SUBSCRIBER;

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
    boolean isSubscribe = method.equals(ResultsGrpc.getSubscribeMethod().getFullMethodName());
    int limit = isSubscribe ? maxSubscribeCount : MAX_CALL_COUNT;
    Semaphore permits =
        permitsByMethod.computeIfAbsent(
            method, _ -> new Semaphore(isSubscribe ? limit * PERMITS_PER_SUBSCRIBER : limit));
    if (!permits.tryAcquire()) {
      refuseCall(call, limit);
      return new ServerCall.Listener<>() {};
    }
    AtomicInteger heldCount = new AtomicInteger(1);
    ServerCall<RequestT, ResponseT> limitedCall =
        new SimpleForwardingServerCall<>(call) {
          private boolean hasSmallBuffer;

          @Override
          public void sendMessage(ResponseT message) {
            if (message instanceof SubscribeResponse response && !hasSmallBuffer) {
              if ((response.hasFiltered() || response.getIsNotice())
                  && heldCount.compareAndSet(PERMITS_PER_SUBSCRIBER, 1)) {
                permits.release(PERMITS_PER_SUBSCRIBER - 1);
              }
              hasSmallBuffer = heldCount.get() == 1;
              if (hasSmallBuffer) {
                call.setOnReadyThreshold(FILTERED_BUFFER_BYTES);
              }
            }
            super.sendMessage(message);
          }
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(limitedCall, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(RequestT message) {
        if (isRefused) {
          return;
        }
        if (message instanceof SubscribeRequest request && request.getStripeCount() <= 1) {
          if (permits.tryAcquire(PERMITS_PER_SUBSCRIBER - 1)) {
            heldCount.addAndGet(PERMITS_PER_SUBSCRIBER - 1);
          } else if (!request.hasExpectedCreationToken()) {
            isRefused = true;
            refuseCall(call, limit);
            return;
          }
        }
        super.onMessage(message);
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
        permits.release(heldCount.getAndSet(0));
        super.onCancel();
      }

      @Override
      public void onComplete() {
        permits.release(heldCount.getAndSet(0));
        super.onComplete();
      }
    };
  }

  private static void refuseCall(ServerCall<?, ?> call, int limit) {
    call.close(
        Status.RESOURCE_EXHAUSTED.withDescription(
            "this node has its limit of %d open calls of %s; close other clients or retry"
                .formatted(limit, call.getMethodDescriptor().getFullMethodName())),
        new Metadata());
  }
}
