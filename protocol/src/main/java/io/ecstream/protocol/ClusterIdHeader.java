package io.ecstream.protocol;

import io.grpc.Metadata;
import io.grpc.Status;

/** The optional request header in which a client names the {@code cluster_id} that it expects. */
public final class ClusterIdHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("ecstream-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

  /** The status of a call to a node of another cluster. The API uses it for nothing else. */
  public static final Status.Code MISMATCH_CODE = Status.Code.FAILED_PRECONDITION;

  private ClusterIdHeader() {}
}
