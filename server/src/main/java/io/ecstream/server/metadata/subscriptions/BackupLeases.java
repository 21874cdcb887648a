package io.ecstream.server.metadata.subscriptions;

import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.BackupLease;
import io.ecstream.server.wire.ExpireBackupLease;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.UpdateBackupLease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The leases by which running backups retain results that the subscriptions have consumed. The log
 * has no clock, so a sink proposes the expiry of a lease whose renewal count has stopped rising.
 */
public final class BackupLeases {
  public static final int MAX_LEASE_COUNT = 8;

  private final SubscriptionTable subscriptions;
  private final List<BackupLease> leases;

  public BackupLeases(MetadataSnapshot snapshot, SubscriptionTable subscriptions) {
    this.subscriptions = subscriptions;
    leases = new ArrayList<>(snapshot.getBackupLeasesList());
    if (!leases.isEmpty()) {
      publishLeasedOffset();
    }
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllBackupLeases(leases);
  }

  public List<BackupLease> listLeases() {
    return Collections.unmodifiableList(leases);
  }

  public Outcome updateLease(UpdateBackupLease command) {
    BackupLeaseRequest request = command.getRequest();
    long token = request.getToken();
    if (request.getAction() == BackupLeaseRequest.Action.ACTION_END) {
      endLeases(lease -> lease.getToken() == token);
    } else if (leases.stream().anyMatch(lease -> lease.getToken() == token)) {
      leases.replaceAll(lease -> lease.getToken() == token ? renewLease(lease, request) : lease);
    } else if (request.getAction() == BackupLeaseRequest.Action.ACTION_OPEN) {
      if (leases.size() >= MAX_LEASE_COUNT) {
        return LimitSets.createRefusal(
            "%d backups are running or were just interrupted, which is the limit; repeat the backup later"
                .formatted(MAX_LEASE_COUNT));
      }
      leases.add(
          BackupLease.newBuilder()
              .setToken(token)
              .setNextOffset(subscriptions.findConsumedOffset())
              .setMaxRetainedBytes(command.getMaxRetainedBytes())
              .build());
    }
    publishLeasedOffset();
    return new Outcome.Answered(BackupLeaseResponse.getDefaultInstance());
  }

  /** Returns the tables that the lease with {@code token} retains; none if it has ended. */
  public Set<Long> listTableIds(long token) {
    return leases.stream()
        .filter(lease -> lease.getToken() == token)
        .flatMap(lease -> lease.getTableIdsList().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Outcome retainTables(long token, Set<Long> addedIds) {
    if (leases.stream().noneMatch(lease -> lease.getToken() == token)) {
      return LimitSets.createRefusal(
          "the backup's lease has ended, because it was suspended or fell behind the subscribers; repeat the backup");
    }
    Set<Long> ids = listTableIds(token);
    ids.addAll(addedIds);
    leases.replaceAll(
        lease ->
            lease.getToken() == token
                ? lease.toBuilder().clearTableIds().addAllTableIds(ids).build()
                : lease);
    return Outcome.APPLIED;
  }

  public Outcome expireLease(ExpireBackupLease command) {
    endLeases(
        lease ->
            lease.getToken() == command.getToken()
                && lease.getRenewalCount() == command.getExpectedRenewalCount());
    return Outcome.APPLIED;
  }

  /** Keeps a slow backup from filling the backlog, at which producers would be refused. */
  public void endOversizedLeases() {
    endLeases(
        lease ->
            subscriptions.sumConsumedBytes(lease.getNextOffset()) > lease.getMaxRetainedBytes());
  }

  public void endLeases(Predicate<BackupLease> condition) {
    if (leases.removeIf(condition)) {
      publishLeasedOffset();
    }
  }

  private static BackupLease renewLease(BackupLease lease, BackupLeaseRequest request) {
    return lease.toBuilder()
        .setNextOffset(Math.max(lease.getNextOffset(), request.getNextOffset()))
        .setRenewalCount(lease.getRenewalCount() + 1)
        .build();
  }

  private void publishLeasedOffset() {
    subscriptions.setLeasedOffset(
        leases.stream().mapToLong(BackupLease::getNextOffset).min().orElse(Long.MAX_VALUE));
  }
}
