package io.ecstream.server.security;

import io.ecstream.config.ConfigException;
import io.ecstream.config.certificates.ClientScope;
import io.ecstream.config.certificates.Identity;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Allows an admin certificate to every gRPC service, a client certificate to all but Admin, and a
 * limited one to the methods that check the {@link Caller}'s scope or need none.
 */
public final class AuthorizationInterceptor implements ServerInterceptor {
  private static final Set<String> LIMITED_METHODS =
      Stream.of(
              IngestGrpc.getGetJobMethod(),
              IngestGrpc.getOpenProducerMethod(),
              IngestGrpc.getProduceMethod(),
              ResultsGrpc.getSubscribeMethod(),
              ResultsGrpc.getCommitPositionMethod(),
              ResultsGrpc.getOpenShardsMethod(),
              ResultsGrpc.getDivideSubscriptionMethod(),
              ResultsGrpc.getListSubscriptionsMethod(),
              ResultsGrpc.getListSinksMethod())
          .map(MethodDescriptor::getFullMethodName)
          .collect(Collectors.toUnmodifiableSet());

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    Optional<X509Certificate> certificate =
        Optional.ofNullable(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
            .flatMap(Identity::findPeerCertificate);
    Optional<Identity> identity = certificate.flatMap(Identity::fromCertificate);
    Identity.Kind kind = identity.map(Identity::kind).orElse(null);
    String method = call.getMethodDescriptor().getFullMethodName();
    Identity.Kind requiredKind =
        AdminGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())
            ? Identity.Kind.ADMIN
            : Identity.Kind.CLIENT;
    if (kind == requiredKind || kind == Identity.Kind.ADMIN) {
      return next.startCall(call, headers);
    }
    if (kind != Identity.Kind.LIMITED || !LIMITED_METHODS.contains(method)) {
      return denyCall(
          call,
          "%s requires a certificate of kind %s, found %s"
              .formatted(
                  method, requiredKind, identity.map(Identity::toString).orElse("no identity")));
    }
    String name = identity.orElseThrow().name();
    Caller caller;
    try {
      caller = new Caller(name, ClientScope.fromCertificate(certificate.orElseThrow()));
    } catch (ConfigException e) {
      return denyCall(call, "the certificate '%s' is invalid: %s".formatted(name, e.getMessage()));
    }
    return Contexts.interceptCall(caller.createContext(), call, headers, next);
  }

  private static <RequestT> ServerCall.Listener<RequestT> denyCall(
      ServerCall<RequestT, ?> call, String description) {
    call.close(Status.PERMISSION_DENIED.withDescription(description), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
