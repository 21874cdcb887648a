package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.files.FileSync;
import io.ecstream.server.wire.ConsensusSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects Ratis to {@link EntryDelivery}, and takes snapshots without delaying any entry. */
final class RaftStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftStateMachine.class);
  private static final CompletableFuture<Message> EMPTY_REPLY =
      CompletableFuture.completedFuture(Message.EMPTY);

  private final EntryDelivery delivery;
  private final RaftDirectory directory;
  private final int snapshotInterval;
  private final Consumer<Throwable> failureListener;
  private final LogDirectorySyncer directorySyncer;
  private final SnapshotStore snapshotStore = new SnapshotStore();

  /** Drops a snapshot while another waits, and after {@link #close}. */
  private final ExecutorService snapshotWriter =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(1),
          Thread.ofPlatform().name("raft-snapshot").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile AppliedPrefix appliedPrefix = AppliedPrefix.EMPTY;
  private volatile boolean isPaused;
  private long requestedSnapshotIndex = RaftLog.INVALID_LOG_INDEX;
  private long reportedSnapshotIndex = RaftLog.INVALID_LOG_INDEX;

  RaftStateMachine(
      EntryDelivery delivery,
      RaftDirectory directory,
      RaftSettings settings,
      Consumer<Throwable> failureListener) {
    this.delivery = delivery;
    this.directory = directory;
    snapshotInterval = settings.snapshotInterval();
    this.failureListener = failureListener;
    directorySyncer = new LogDirectorySyncer(directory, settings.syncListener());
  }

  /** Returns the submitted bytes of {@code entry}. */
  static ByteString getContent(LogEntryProto entry) {
    return UnsafeByteOperations.unsafeWrap(
        entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  AppliedPrefix getAppliedPrefix() {
    return appliedPrefix;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    snapshotStore.init(storage);
    // The state machine may hold entries of an earlier Raft server that this log lacks.
    applyUpdate(AppliedPrefix.EMPTY, target -> target.restoreSnapshot(ByteString.EMPTY));
    reinitialize();
  }

  /** Ratis pauses the state machine while it installs the leader's snapshot. */
  @Override
  public void pause() {
    isPaused = true;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo latest = snapshotStore.loadLatestSnapshot();
    if (latest != null) {
      Path file = latest.getFile().getPath();
      FileSync.syncPath(file);
      ConsensusSnapshot snapshot = SnapshotStore.readSnapshot(file);
      applyUpdate(
          new AppliedPrefix(latest.getTerm(), latest.getIndex(), snapshot.getEntryCount()),
          target -> target.restoreSnapshot(snapshot.getState()));
      setLastAppliedTermIndex(latest.getTermIndex());
      reportedSnapshotIndex = latest.getIndex();
    }
    directory.syncDirectories();
    isPaused = false;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    ByteString content = getContent(entry);
    applyUpdate(
        new AppliedPrefix(entry.getTerm(), entry.getIndex(), appliedPrefix.entryCount() + 1),
        target -> target.applyEntry(content));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return EMPTY_REPLY;
  }

  /** Ratis has applied an entry of its own, such as the first of a term. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    applyUpdate(new AppliedPrefix(term, index, appliedPrefix.entryCount()), _ -> {});
    super.notifyTermIndexUpdated(term, index);
  }

  /**
   * Starts a snapshot in the background, or returns the index of one that has finished, up to which
   * Ratis then purges. Ratis repeats the call after each group of entries until it gets an index.
   */
  @Override
  public long takeSnapshot() {
    SnapshotInfo latest = snapshotStore.getLatestSnapshot();
    if (latest != null && latest.getIndex() > reportedSnapshotIndex) {
      reportedSnapshotIndex = latest.getIndex();
      return reportedSnapshotIndex;
    }
    TermIndex lastEntry = getLastAppliedTermIndex();
    if (lastEntry.getIndex() - requestedSnapshotIndex >= snapshotInterval) {
      requestedSnapshotIndex = lastEntry.getIndex();
      long entryCount = appliedPrefix.entryCount();
      delivery.requestState(
          state -> snapshotWriter.execute(() -> writeSnapshot(lastEntry, entryCount, state)));
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  @Override
  public SnapshotStore getStateMachineStorage() {
    return snapshotStore;
  }

  @Override
  public DataApi data() {
    return directorySyncer;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    failureListener.accept(cause);
  }

  @Override
  public void close() {
    snapshotWriter.close();
  }

  private void applyUpdate(AppliedPrefix prefix, Consumer<Consensus.StateMachine> update) {
    appliedPrefix = prefix;
    delivery.queueUpdate(prefix, update);
  }

  private void writeSnapshot(TermIndex lastEntry, long entryCount, ByteString state) {
    try {
      snapshotStore.writeSnapshot(lastEntry, entryCount, state);
    } catch (IOException exception) {
      LOGGER.warn(
          "Cannot write the snapshot at {}; the log is kept until a later one succeeds: {}",
          lastEntry,
          exception.toString());
    }
  }
}
