package io.ecstream.server.api;

import io.ecstream.protocol.HeartbeatHeader;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/** Makes a call's {@link HeartbeatHeader} available to its service method. */
public final class HeartbeatModeInterceptor implements ServerInterceptor {
  static final Context.Key<Boolean> IS_ON_DEMAND = Context.keyWithDefault("on-demand", false);
  static final Context.Key<Boolean> ACCEPTS_PROGRESS = Context.keyWithDefault("progress", false);

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    // The service method runs within startCall, so the requests need no context.
    Context context =
        Context.current()
            .withValues(
                IS_ON_DEMAND,
                HeartbeatHeader.isOnDemand(headers),
                ACCEPTS_PROGRESS,
                HeartbeatHeader.acceptsProgress(headers));
    Context previous = context.attach();
    try {
      return next.startCall(call, headers);
    } finally {
      context.detach(previous);
    }
  }
}
