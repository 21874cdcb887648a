package io.ecstream.server.backup;

import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.wire.BackupLease;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.UpdateBackupLease;
import java.util.HashSet;
import java.util.Set;

/**
 * Ends the leases that retain too many consumed micro-batches. The log limits only their bytes,
 * because each source derives the limit on micro-batches from the heaps.
 */
public final class LeaseBatchLimit {
  private final MetadataReplica replica;

  /** The tokens of the leases whose end is proposed and not yet applied. */
  private final Set<Long> endingTokens = new HashSet<>();

  public LeaseBatchLimit(MetadataReplica replica) {
    this.replica = replica;
  }

  /** {@code maxBatchCount} is the limit of the whole backlog. */
  public void endOversizedLeases(long maxBatchCount) {
    MetadataState state = replica.getState();
    for (BackupLease lease : state.getBackupLeases().listLeases()) {
      long token = lease.getToken();
      if (state.getSubscriptions().countConsumedBatches(lease.getNextOffset())
              > maxBatchCount / LeaseRequests.BACKLOG_DIVISOR
          && endingTokens.add(token)) {
        BackupLeaseRequest.Builder request =
            BackupLeaseRequest.newBuilder()
                .setToken(token)
                .setAction(BackupLeaseRequest.Action.ACTION_END);
        replica.submitCommand(
            Command.newBuilder()
                .setUpdateBackupLease(UpdateBackupLease.newBuilder().setRequest(request)),
            _ -> endingTokens.remove(token));
      }
    }
  }
}
