package io.ecstream.server.security;

import io.ecstream.config.certificates.Identity;
import io.ecstream.protocol.v1.AdminGrpc;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;

/** Allows an admin certificate to every gRPC service, and a client certificate to all but Admin. */
public final class AuthorizationInterceptor implements ServerInterceptor {
  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    Optional<Identity> caller =
        Optional.ofNullable(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
            .flatMap(Identity::fromSession);
    Identity.Kind requiredKind =
        AdminGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())
            ? Identity.Kind.ADMIN
            : Identity.Kind.CLIENT;
    if (caller
        .map(Identity::kind)
        .filter(kind -> kind == requiredKind || kind == Identity.Kind.ADMIN)
        .isPresent()) {
      return next.startCall(call, headers);
    }
    String description =
        "%s requires a certificate of kind %s, found %s"
            .formatted(
                call.getMethodDescriptor().getFullMethodName(),
                requiredKind,
                caller.map(Identity::toString).orElse("no identity"));
    call.close(Status.PERMISSION_DENIED.withDescription(description), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
