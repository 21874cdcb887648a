package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the log to one follower. The thread that appends an entry also sends it. This
 * appender's own thread sends heartbeats, and whatever may have to be read from the disk.
 */
final class NetworkLogAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkLogAppender.class);
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The follower learns of commits this often, and so applies them in groups. */
  private static final long COMMIT_INDEX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

  private static final int MAX_REQUEST_ENTRIES = 256;

  /** A request takes no further entry once it has this size. */
  private static final int TARGET_REQUEST_BYTES = 256 << 10;

  /** Ratis has the last entries of its log in memory. */
  private static final int CACHED_ENTRY_COUNT = 64;

  private final RaftEndpoint endpoint;
  private final String followerId;
  private final RaftRpcRequestProto header;
  private final long term;

  /** Replies to earlier calls belong to an earlier term or Raft server. */
  private final long firstCallId;

  /**
   * Its monitor guards it and the sampled commit index, and is never held during a disk read or a
   * call into Ratis's leader.
   */
  private final AppendWindow window;

  private final Interval commitIndexInterval = Interval.ofNanos(COMMIT_INDEX_INTERVAL_NANOS);
  private long sampledCommitIndex;
  private volatile @Nullable Thread thread;
  private volatile long lastSendNanos = System.nanoTime() - HEARTBEAT_INTERVAL_NANOS;

  NetworkLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower, RaftEndpoint endpoint) {
    super(server, state, follower);
    this.endpoint = endpoint;
    followerId = follower.getId().toString();
    header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(server.getId().toByteString())
            .setReplyId(follower.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(server.getMemberId().getGroupId()))
            .build();
    term = server.getInfo().getCurrentTerm();
    firstCallId = endpoint.allocateCallId();
    window = new AppendWindow(follower.getNextIndex());
  }

  @Override
  public void start() {
    endpoint.registerAppender(this);
    super.start();
  }

  /** Ratis orders the heartbeats of linearizable reads by these ids, and none are made. */
  @Override
  public long getCallId() {
    return endpoint.allocateCallId();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }

  /** Ratis calls it after each append and each commit. */
  @Override
  public void notifyLogAppender() {
    try {
      long nextIndex = findSendableIndex();
      if (nextIndex == RaftLog.INVALID_LOG_INDEX) {
        return;
      }
      if (getRaftLog().getNextIndex() - nextIndex > CACHED_ENTRY_COUNT
          || !sendRequest(nextIndex, MAX_REQUEST_ENTRIES)
          || findSendableIndex() != RaftLog.INVALID_LOG_INDEX) {
        LockSupport.unpark(thread);
      }
    } catch (IOException | IllegalStateException closed) {
      LOGGER.debug("Cannot read the entries for {}", followerId, closed);
    }
  }

  /** Returns whether the follower recognizes this leader. */
  boolean handleReply(long callId, AppendEntriesReplyProto reply) {
    if (!isOwnCall(callId) || !isRunning()) {
      return false;
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      onFollowerTerm(reply.getTerm());
      return false;
    }
    getFollower().updateLastRpcResponseTime();
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      // The match index of a heartbeat is invalid.
      synchronized (window) {
        window.recordSuccess(reply.getMatchIndex());
      }
      if (getFollower().updateMatchIndex(reply.getMatchIndex())) {
        getLeaderState().onFollowerSuccessAppendEntries(getFollower());
      }
    } else {
      synchronized (window) {
        window.recordRejection(callId, reply.getNextIndex());
      }
    }
    notifyLogAppender();
    return true;
  }

  @Override
  public void run() throws InterruptedException, IOException {
    thread = Thread.currentThread();
    while (isRunning()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (!sendEntriesOrSnapshot()) {
        long delayNanos = lastSendNanos + HEARTBEAT_INTERVAL_NANOS - System.nanoTime();
        if (delayNanos > 0) {
          LockSupport.parkNanos(delayNanos);
        } else {
          sendHeartbeat();
        }
      }
    }
  }

  private boolean isOwnCall(long callId) {
    synchronized (window) {
      return callId > firstCallId && callId <= window.getLastCallId();
    }
  }

  /** Returns the index of the next entry if it exists and the window has room for it. */
  private long findSendableIndex() {
    if (!isRunning()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    long endIndex = getRaftLog().getNextIndex();
    synchronized (window) {
      return !window.isFull() && window.getNextIndex() < endIndex
          ? window.getNextIndex()
          : RaftLog.INVALID_LOG_INDEX;
    }
  }

  /** Returns whether it made progress. */
  private boolean sendEntriesOrSnapshot() throws IOException {
    long nextIndex = findSendableIndex();
    if (nextIndex == RaftLog.INVALID_LOG_INDEX) {
      return false;
    }
    if (hasPrecedingEntry(nextIndex) && getRaftLog().getTermIndex(nextIndex) != null) {
      return sendRequest(nextIndex, MAX_REQUEST_ENTRIES);
    }
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    return snapshot != null && installSnapshot(snapshot);
  }

  private void sendHeartbeat() throws IOException {
    long nextIndex;
    synchronized (window) {
      window.expireRequests(System.nanoTime());
      nextIndex = window.getNextIndex();
    }
    lastSendNanos = System.nanoTime();
    sendRequest(nextIndex, 0);
  }

  private boolean hasPrecedingEntry(long index) {
    return index == RaftLog.LEAST_VALID_LOG_INDEX || getPrevious(index) != null;
  }

  /** Returns false if the entries are purged, or the request was dropped. */
  private boolean sendRequest(long firstIndex, int maxEntryCount) throws IOException {
    AppendEntriesRequestProto request = createRequest(firstIndex, maxEntryCount);
    // A leader that has stepped down may have read the entries of its successor.
    if (request == null || !isRunning()) {
      return false;
    }
    synchronized (window) {
      if (window.getNextIndex() != firstIndex || (maxEntryCount > 0 && window.isFull())) {
        return true;
      }
      long callId = endpoint.allocateCallId();
      if (!endpoint.sendRequest(
          followerId, RaftMessage.Type.TYPE_APPEND_ENTRIES, callId, request)) {
        window.suspend();
        return false;
      }
      lastSendNanos = System.nanoTime();
      window.recordRequest(callId, request.getEntriesCount(), lastSendNanos);
      return true;
    }
  }

  private @Nullable AppendEntriesRequestProto createRequest(long firstIndex, int maxEntryCount)
      throws IOException {
    RaftLog log = getRaftLog();
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder().setServerRequest(header).setLeaderTerm(term);
    TermIndex previous = getPrevious(firstIndex);
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    } else if (maxEntryCount > 0 && firstIndex != RaftLog.LEAST_VALID_LOG_INDEX) {
      return null;
    }
    long endIndex = Math.min(log.getNextIndex(), firstIndex + maxEntryCount);
    long requestBytes = 0;
    for (long index = firstIndex;
        index < endIndex && requestBytes < TARGET_REQUEST_BYTES;
        index++) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        return null;
      }
      request.addEntries(entry);
      requestBytes += entry.getSerializedSize();
    }
    // Ratis's follower takes a missing previous entry for one at index 0, and would commit one
    // entry more than the request verifies. A deposed first leader has a conflicting entry there.
    long verifiedIndex = (previous == null ? -1 : previous.getIndex()) + request.getEntriesCount();
    return request.setLeaderCommit(Math.min(sampleCommitIndex(), verifiedIndex)).build();
  }

  private long sampleCommitIndex() {
    synchronized (window) {
      if (commitIndexInterval.tryRestart(System.nanoTime())) {
        sampledCommitIndex = getRaftLog().getLastCommittedIndex();
      }
      return sampledCommitIndex;
    }
  }

  /** Blocks, and returns whether the follower now has {@code snapshot}. */
  private boolean installSnapshot(SnapshotInfo snapshot) throws InterruptedIOException {
    try {
      for (InstallSnapshotRequestProto chunk :
          newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        InstallSnapshotReplyProto reply = endpoint.installSnapshot(chunk);
        getFollower().updateLastRpcResponseTime();
        if (onFollowerTerm(reply.getTerm()) || !reply.getServerReply().getSuccess()) {
          throw new IOException("the result is " + reply.getResult());
        }
      }
    } catch (InterruptedIOException stopRequest) {
      throw stopRequest;
    } catch (IOException | IllegalStateException exception) {
      LOGGER.debug("Cannot send {} to {}", snapshot, followerId, exception);
      synchronized (window) {
        window.suspend();
      }
      return false;
    }
    synchronized (window) {
      window.restartAt(snapshot.getIndex() + 1);
    }
    return true;
  }
}
