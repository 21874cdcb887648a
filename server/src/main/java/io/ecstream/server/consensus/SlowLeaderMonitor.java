package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Interval;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader resign whose disk or link is much slower than its peers'. Ratis commits no entry
 * before the leader has synced it, and followers start no election while heartbeats arrive. For the
 * role thread, except {@link #probeTermSync}.
 */
final class SlowLeaderMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderMonitor.class);

  /** Ratis refuses entries during a transfer. */
  private static final long TRANSFER_TIMEOUT_MILLIS = 200;

  /** For this long after resigning, the controller is no candidate and does not resign again. */
  private static final long RESIGNATION_BACKOFF_NANOS = 1_000_000_000;

  /** Keeps the health status steady between two slow syncs. */
  private static final long SLOW_DISK_HOLD_NANOS = 2_000_000_000;

  private final RaftServer.Division division;
  private final AdmissionGate gate;
  private final SlowDiskDetector diskDetector = new SlowDiskDetector();
  private final Interval sampleInterval = Interval.ofMillis(SlowDiskDetector.SAMPLE_PERIOD_MILLIS);
  private long backoffEndNanos = System.nanoTime();
  private long slowDiskEndNanos = System.nanoTime();
  private volatile long lastProbeNanos = System.nanoTime();

  SlowLeaderMonitor(RaftServer.Division division, AdmissionGate gate) {
    this.division = division;
    this.gate = gate;
  }

  /** Blocks while Ratis holds its monitor to sync the term, which then counts as a stall. */
  void probeTermSync() {
    synchronized (division) {
      lastProbeNanos = System.nanoTime();
    }
  }

  boolean isDiskSlow() {
    long nowNanos = System.nanoTime();
    return nowNanos - slowDiskEndNanos < 0
        || nowNanos - lastProbeNanos > SlowDiskDetector.STALL_TIMEOUT_NANOS;
  }

  /** Takes a sample, and resigns if that is due. */
  void poll(SlowLinkDetector linkDetector) {
    long nowNanos = System.nanoTime();
    if (!sampleInterval.tryRestart(nowNanos)) {
      return;
    }
    boolean isLinkSlow = linkDetector.isSlowerThanPeers();
    boolean isInBackoff = nowNanos - backoffEndNanos < 0;
    gate.setCandidacySuspended(isInBackoff);
    try {
      sampleLog(nowNanos);
      if (!isInBackoff
          && division.getInfo().isLeader()
          && (isLinkSlow || diskDetector.isTooSlowToLead())) {
        backoffEndNanos = nowNanos + RESIGNATION_BACKOFF_NANOS;
        resignLeadership(isLinkSlow);
      }
    } catch (IOException | IllegalStateException closing) {
      LOGGER.debug("The Raft server closed while it was sampled", closing);
    }
  }

  private void sampleLog(long nowNanos) {
    RaftLog log = division.getRaftLog();
    diskDetector.recordSample(
        log.getNextIndex() - 1, log.getFlushIndex(), getPeerSyncedIndex(), nowNanos);
    if (diskDetector.isSlowerThanPeers() || diskDetector.isStalled()) {
      if (!isDiskSlow()) {
        LOGGER.warn("Syncs of the Raft log are slow; check the disk of data_directory");
      }
      slowDiskEndNanos = nowNanos + SLOW_DISK_HOLD_NANOS;
    }
  }

  private long getPeerSyncedIndex() {
    long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
    if (matchIndexes == null || matchIndexes.length < 2) {
      return gate.getLeaderCommitIndex();
    }
    Arrays.sort(matchIndexes);
    return matchIndexes[matchIndexes.length / 2 - 1];
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed attempt is repeated after the backoff.
  private void resignLeadership(boolean isLinkSlow) throws IOException {
    LOGGER.warn(
        "Resigning as leader: this controller's {} is much slower than that of the others",
        isLinkSlow ? "network link" : "disk");
    // A transfer needs two round trips on the slow link. Without a successor, Ratis only steps
    // down.
    division
        .getRaftServer()
        .transferLeadershipAsync(
            new TransferLeadershipRequest(
                ClientId.randomId(),
                division.getId(),
                division.getMemberId().getGroupId(),
                /* callId= */ 0,
                isLinkSlow ? null : findSuccessor(),
                TRANSFER_TIMEOUT_MILLIS));
  }

  /** Returns the follower that replied last, or null if this controller no longer leads. */
  private @Nullable RaftPeerId findSuccessor() {
    synchronized (division) {
      return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
          .min(Comparator.comparingLong(ServerRpcProto::getLastRpcElapsedTimeMs))
          .map(follower -> RaftPeerId.valueOf(follower.getId().getId()))
          .orElse(null);
    }
  }
}
