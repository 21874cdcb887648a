package io.ecstream.server.consensus;

import java.util.function.Predicate;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses calls to the Raft port from nodes that are not controllers, and those that the {@link
 * AdmissionGate} rejects.
 */
final class InboundFilter implements ServerInterceptor {
  static final Status REFUSED_BY_GATE =
      Status.FAILED_PRECONDITION.withDescription(
          "this controller is not admitted yet, or the request's term or log position is below its admission floor");

  private final AdmissionGate gate;
  private final Predicate<Attributes> isController;

  InboundFilter(AdmissionGate gate, Predicate<Attributes> isController) {
    this.gate = gate;
    this.isController = isController;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!isController.test(call.getAttributes())) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              "raft_address requires a controller certificate"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q request) {
        if (!isRefused && !gate.allowsRequest(request)) {
          isRefused = true;
          call.close(REFUSED_BY_GATE, new Metadata());
        }
        if (!isRefused) {
          super.onMessage(request);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }
}
