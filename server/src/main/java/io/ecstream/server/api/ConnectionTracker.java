package io.ecstream.server.api;

import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.server.sink.ClientConnection;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;

/** Gives each connection a {@link ClientConnection}, and makes it available to its calls. */
public final class ConnectionTracker extends ServerTransportFilter implements ServerInterceptor {
  private static final Attributes.Key<ClientConnection> ATTRIBUTE_KEY =
      Attributes.Key.create("ecstream.connection");
  private static final Context.Key<ClientConnection> CONTEXT_KEY =
      Context.key("ecstream.connection");

  /** Must be called inside a service method. */
  static ClientConnection getConnection() {
    return CONTEXT_KEY.get();
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    return attributes.toBuilder().set(ATTRIBUTE_KEY, new ClientConnection()).build();
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    // The Ingest service does not use it, and a context would add work to each of its requests.
    if (!ResultsGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      return next.startCall(call, headers);
    }
    Context context =
        Context.current().withValue(CONTEXT_KEY, call.getAttributes().get(ATTRIBUTE_KEY));
    return Contexts.interceptCall(context, call, headers, next);
  }
}
