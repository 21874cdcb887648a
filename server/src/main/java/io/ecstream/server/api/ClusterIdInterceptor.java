package io.ecstream.server.api;

import io.ecstream.protocol.ClusterIdHeader;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/** Rejects a call whose {@link ClusterIdHeader} names another cluster. The header is optional. */
public final class ClusterIdInterceptor implements ServerInterceptor {
  private final String clusterId;

  public ClusterIdInterceptor(String clusterId) {
    this.clusterId = clusterId;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String expectedId = headers.get(ClusterIdHeader.KEY);
    if (expectedId == null || expectedId.equals(clusterId)) {
      return next.startCall(call, headers);
    }
    String description =
        ("the client expects cluster_id '%s', but this node has '%s' (another cluster has taken"
                + " over the address, or the client's configuration is out of date)")
            .formatted(expectedId, clusterId);
    call.close(
        ClusterIdHeader.MISMATCH_CODE.toStatus().withDescription(description), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
