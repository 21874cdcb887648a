package io.ecstream.client;

import io.ecstream.protocol.ClusterIdHeader;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the expected cluster id with each call to the nodes of one role. Confined to the I/O
 * thread.
 *
 * <p>One stale address must not stop a client whose cluster still runs. So a mismatch of the
 * cluster id, or of the role, whose symptom is an unknown method, is reported as UNAVAILABLE, which
 * causes a failover, until every node has answered with one since the last accepted call.
 */
final class ClusterIdCheck {
  private final @Nullable String clusterId;
  private final Supplier<List<Integer>> nodeIndexes;
  private final BitSet mismatchedNodes = new BitSet();

  ClusterIdCheck(@Nullable String clusterId, Supplier<List<Integer>> nodeIndexes) {
    this.clusterId = clusterId;
    this.nodeIndexes = nodeIndexes;
  }

  <Q, R> ClientCall<Q, R> wrapCall(int nodeIndex, ClientCall<Q, R> call) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        if (clusterId != null) {
          headers.put(ClusterIdHeader.KEY, clusterId);
        }
        super.start(wrapListener(nodeIndex, listener), headers);
      }
    };
  }

  private <R> ClientCall.Listener<R> wrapListener(int nodeIndex, ClientCall.Listener<R> listener) {
    return new SimpleForwardingClientCallListener<>(listener) {
      // Only an accepted call has response headers.
      @Override
      public void onHeaders(Metadata headers) {
        mismatchedNodes.clear();
        super.onHeaders(headers);
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        boolean isMismatch =
            status.getCode() == ClusterIdHeader.MISMATCH_CODE
                || CallStatuses.isUnknownMethod(status);
        super.onClose(isMismatch ? recordMismatch(nodeIndex, status) : status, trailers);
      }
    };
  }

  /** Returns the status that the caller sees. */
  private Status recordMismatch(int nodeIndex, Status status) {
    mismatchedNodes.set(nodeIndex);
    return nodeIndexes.get().stream().allMatch(mismatchedNodes::get)
        ? status
        : Status.UNAVAILABLE.withDescription(status.getDescription());
  }
}
