package io.ecstream.server.backup;

import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.BackupLease;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ExpireBackupLease;
import io.ecstream.server.wire.UpdateBackupLease;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Proposes the clients' updates of backup leases, and the expiry of abandoned leases. */
final class LeaseRequests {
  /** A lease may retain this fraction of each limit of the backlog. */
  static final int BACKLOG_DIVISOR = 4;

  /** A client renews its lease every second. */
  private static final long LEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final MetadataReplica replica;

  /** When this sink first saw each lease in its current state, which a renewal changes. */
  private final Map<BackupLease, Long> firstSeenNanos = new HashMap<>();

  LeaseRequests(MetadataReplica replica) {
    this.replica = replica;
  }

  void updateLease(BackupLeaseRequest request, Responder<BackupLeaseResponse> responder) {
    if (request.getAction() == BackupLeaseRequest.Action.UNRECOGNIZED) {
      responder.fail(
          Status.INVALID_ARGUMENT.withDescription("unknown action " + request.getActionValue()));
      return;
    }
    UpdateBackupLease.Builder update =
        UpdateBackupLease.newBuilder()
            .setRequest(request)
            .setMaxRetainedBytes(replica.getMaxBacklogBytes() / BACKLOG_DIVISOR);
    replica.submitCommand(
        Command.newBuilder().setUpdateBackupLease(update),
        outcome -> Outcome.completeCall(outcome, BackupLeaseResponse.class, responder));
  }

  void poll(long nowNanos) {
    // Without controllers no renewal can be committed, so that time does not count.
    List<BackupLease> leases =
        replica.isConnected() ? replica.getState().getBackupLeases().listLeases() : List.of();
    firstSeenNanos.keySet().retainAll(leases);
    for (BackupLease lease : leases) {
      if (nowNanos - firstSeenNanos.computeIfAbsent(lease, _ -> nowNanos) > LEASE_TIMEOUT_NANOS) {
        firstSeenNanos.remove(lease);
        ExpireBackupLease.Builder expiry =
            ExpireBackupLease.newBuilder()
                .setToken(lease.getToken())
                .setExpectedRenewalCount(lease.getRenewalCount());
        replica.submitCommand(Command.newBuilder().setExpireBackupLease(expiry), _ -> {});
      }
    }
  }
}
