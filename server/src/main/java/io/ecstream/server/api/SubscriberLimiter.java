package io.ecstream.server.api;

import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Makes each Subscribe call a {@link SubscribeCall} under one {@link SubscriberBudget}. */
public final class SubscriberLimiter implements ServerInterceptor {
  private static final String SUBSCRIBE_METHOD =
      ResultsGrpc.getSubscribeMethod().getFullMethodName();
  private static final Context.Key<SubscribeCall<?, ?>> CALL_KEY =
      Context.key("ecstream.subscribe-call");

  private final SubscriberBudget budget;

  /** Its thread starts with the first filtered response, and lasts as long as the process. */
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("api-writer").daemon().factory());

  /** {@code budgetBytes} bounds the results that wait for subscribers who have stopped reading. */
  public SubscriberLimiter(int budgetBytes) {
    budget = new SubscriberBudget(budgetBytes);
  }

  /** Must be called inside the Subscribe method. */
  static SubscribeCall<?, ?> getCall() {
    return CALL_KEY.get();
  }

  /** Returns the most Subscribe calls that can be admitted at once. */
  public int getMaxCallCount() {
    return budget.getMaxCallCount();
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    if (!SUBSCRIBE_METHOD.equals(call.getMethodDescriptor().getFullMethodName())) {
      return next.startCall(call, headers);
    }
    SubscribeCall<RequestT, ResponseT> limitedCall = new SubscribeCall<>(call, budget, writer);
    Context context = Context.current().withValue(CALL_KEY, limitedCall);
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, limitedCall, headers, next)) {
      @Override
      public void onMessage(RequestT message) {
        limitedCall.setRequest((SubscribeRequest) message);
        super.onMessage(message);
      }

      @Override
      public void onReady() {
        limitedCall.releaseSentBytes();
        // The role polls filtered calls, and a wake-up for each small response would cost more.
        if (!limitedCall.isFiltered()) {
          super.onReady();
        }
      }

      // gRPC calls exactly one of these two, once it has released the buffers of the call.
      @Override
      public void onCancel() {
        limitedCall.releaseCall();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        limitedCall.releaseCall();
        super.onComplete();
      }
    };
  }
}
