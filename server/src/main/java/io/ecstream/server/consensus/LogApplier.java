package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RaftSnapshot;
import io.ecstream.server.wire.WitnessList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Applies the committed part of a {@link RaftLog} to the state machine, and compacts the log. */
final class LogApplier {
  private static final long MAX_BYTES_BETWEEN_SNAPSHOTS = 8 << 20;

  private final RaftLog log;
  private final Consensus.StateMachine stateMachine;
  private final int snapshotInterval;
  private final RandomGenerator random;
  private LogPosition appliedPosition = new LogPosition(0, 0);

  /** The number of applied entries that have content. */
  private long entryCount;

  private long snapshotDueCount;

  /** The last position at which {@link #shrinkLog} has created a snapshot, and its limit. */
  private LogPosition shrinkPosition = new LogPosition(0, 0);

  private long shrinkMaxBytes;

  /**
   * The end of the unapplied entries that {@link #findConfirmedList} has parsed, and their list.
   */
  private LogPosition scannedPosition = new LogPosition(0, 0);

  private WitnessList scannedList = WitnessList.getDefaultInstance();

  /** {@code snapshotInterval} is the largest number of entries between two snapshots. */
  LogApplier(
      RaftLog log,
      Consensus.StateMachine stateMachine,
      int snapshotInterval,
      RandomGenerator random) {
    this.log = log;
    this.stateMachine = stateMachine;
    this.snapshotInterval = snapshotInterval;
    this.random = random;
    restoreSnapshot();
    log.setBaseHash(stateMachine.getHistoryHash());
  }

  long getAppliedTerm() {
    return appliedPosition.term();
  }

  /** See {@link Consensus#getSyncedEntryCount}. */
  long getSyncedEntryCount() {
    return Math.max(0, entryCount - Math.max(0, appliedPosition.index() - log.getSyncedIndex()));
  }

  /** Returns the number of entries with content, committed or not. */
  long countLogEntries() {
    return entryCount
        + log.readEntriesAfter(appliedPosition.index(), Long.MAX_VALUE).stream()
            .filter(RaftEntry::hasContent)
            .count();
  }

  /** Returns the state machine to the log's snapshot. */
  void restoreSnapshot() {
    RaftSnapshot snapshot = log.getSnapshot();
    appliedPosition = LogPosition.fromMessage(snapshot.getPosition());
    entryCount = snapshot.getEntryCount();
    stateMachine.restoreSnapshot(snapshot.getState());
    scheduleSnapshot();
  }

  void applyEntries(long commitIndex) {
    long snapshotIndex = log.getSnapshot().getPosition().getIndex();
    if (appliedPosition.index() < snapshotIndex) {
      restoreSnapshot();
    }
    while (appliedPosition.index() < commitIndex) {
      RaftEntry entry = log.getEntry(appliedPosition.index() + 1);
      appliedPosition = new LogPosition(entry.getTerm(), appliedPosition.index() + 1);
      if (entry.hasContent()) {
        entryCount++;
        stateMachine.applyEntry(entry.getContent());
      }
    }
    if (entryCount >= snapshotDueCount
        || log.countBytes(snapshotIndex, commitIndex) >= MAX_BYTES_BETWEEN_SNAPSHOTS) {
      compactEntries(stateMachine.createSnapshot());
    }
  }

  /**
   * Replaces the applied entries with a snapshot, if that makes the log smaller and at most {@code
   * maxBytes}.
   */
  void shrinkLog(long maxBytes) {
    RaftSnapshot snapshot = log.getSnapshot();
    long snapshotIndex = snapshot.getPosition().getIndex();
    if (appliedPosition.index() <= snapshotIndex
        || (appliedPosition.equals(shrinkPosition) && maxBytes <= shrinkMaxBytes)) {
      return;
    }
    shrinkPosition = appliedPosition;
    shrinkMaxBytes = maxBytes;
    ByteString state = stateMachine.createSnapshot();
    if (state.size() - snapshot.getState().size()
            < log.countBytes(snapshotIndex, appliedPosition.index())
        && state.size() + log.countBytes(appliedPosition.index(), log.getLastIndex()) <= maxBytes) {
      compactEntries(state);
    }
  }

  private void compactEntries(ByteString state) {
    log.compactEntries(
        RaftSnapshot.newBuilder()
            .setPosition(appliedPosition.toMessage())
            .setEntryCount(entryCount)
            .setState(state)
            .build());
    scheduleSnapshot();
  }

  Optional<ByteString> createFirstEntry(long term) {
    return stateMachine.createFirstEntry(term);
  }

  /**
   * Returns a test of whether the log, committed or not, is verified to start with a position. It
   * is valid until the log changes.
   */
  Predicate<HistoryPosition> createHistoryCheck() {
    List<Long> unappliedHashes = new ArrayList<>();
    for (long index = appliedPosition.index() + 1; index <= log.getLastIndex(); index++) {
      if (log.getEntry(index).hasContent()) {
        unappliedHashes.add(log.getHistoryHash(index));
      }
    }
    return position -> {
      long unappliedCount = position.getEntryCount() - entryCount;
      if (log.getLastPosition().term() < position.getTerm()
          || unappliedCount > unappliedHashes.size()) {
        return false;
      }
      return unappliedCount > 0
          ? unappliedHashes.get((int) unappliedCount - 1) == position.getHistoryHash()
          : stateMachine.containsPosition(position);
    };
  }

  /**
   * Returns whether a restore wrote {@code mark}, and the log, committed or not, continues an
   * earlier restore of that backup: {@code witnessId} replaces the mark before it opens a session.
   */
  boolean continuesEarlierRestore(String witnessId, HistoryPosition mark) {
    return mark.hasRestoredIncarnation()
        && stateMachine.hasSessionOfOtherRestore(
            witnessId,
            mark,
            log.readEntriesAfter(appliedPosition.index(), Long.MAX_VALUE).stream()
                .map(RaftEntry::getContent)
                .toList());
  }

  /** Returns the latest witness list that the log, committed or not, confirms. */
  WitnessList findConfirmedList() {
    if (!log.containsPosition(scannedPosition)
        || scannedPosition.index() < appliedPosition.index()) {
      scannedPosition = appliedPosition;
      scannedList = WitnessList.getDefaultInstance();
    }
    for (RaftEntry entry : log.readEntriesAfter(scannedPosition.index(), Long.MAX_VALUE)) {
      scannedList =
          Witnesses.selectLaterList(
              scannedList, stateMachine.readConfirmedList(entry.getContent()));
    }
    scannedPosition = log.getLastPosition();
    return Witnesses.selectLaterList(stateMachine.getConfirmedList(), scannedList);
  }

  /** At random, so that the three controllers do not write their snapshots at the same time. */
  private void scheduleSnapshot() {
    snapshotDueCount = entryCount + snapshotInterval - random.nextInt(snapshotInterval / 2);
  }
}
