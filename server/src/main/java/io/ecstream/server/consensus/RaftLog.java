package io.ecstream.server.consensus;

import com.google.common.base.Preconditions;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RaftLogRecord;
import io.ecstream.server.wire.RaftSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Raft's persistent state in memory: term, vote, snapshot and entries. It records which part is
 * synced, and describes the rest as one record at a time, so a slow disk queues nothing.
 */
final class RaftLog {
  private static final long ENTRY_OVERHEAD_BYTES = 64;

  /** {@code endBytes} and {@code historyHash} cover the entries up to this one. */
  private record Slot(RaftEntry entry, long endBytes, long historyHash) {}

  /** The entries after {@code base}. */
  private final List<Slot> slots = new ArrayList<>();

  private RaftSnapshot snapshot = RaftSnapshot.getDefaultInstance();
  private LogPosition base = new LogPosition(0, 0);
  private long baseBytes;
  private long baseHash;
  private long term;
  private String votedId = "";
  private boolean isFormatted;

  /** The last index that is synced or being written. */
  private long writtenIndex;

  private long syncedIndex;
  private long writtenTerm;
  private long syncedTerm;
  private boolean needsSnapshotWrite = true;
  private boolean needsVoteWrite = true;
  private boolean isVoteSynced;

  /** Returns the state that the {@code records} of one file describe, as not yet synced. */
  static RaftLog fromRecords(List<RaftLogRecord> records) {
    RaftLog log = new RaftLog();
    for (RaftLogRecord record : records) {
      if (record.hasSnapshot()) {
        log.replaceWithSnapshot(record.getSnapshot());
      }
      log.setVote(record.getTerm(), record.getVotedId());
      log.isFormatted = record.getIsFormatted();
      log.truncateAfter(record.getFirstIndex() - 1);
      record.getEntriesList().forEach(log::appendEntry);
    }
    log.syncedTerm = log.term;
    return log;
  }

  long getTerm() {
    return term;
  }

  /** Returns the candidate that has this controller's vote in the current term, or "". */
  String getVotedId() {
    return votedId;
  }

  /** Returns whether the disk has no term, like that of a controller that was never admitted. */
  boolean isBlank() {
    return syncedTerm == 0;
  }

  /** Returns whether the disk is blank and lacks the marker of a new cluster. */
  boolean isUnformatted() {
    return isBlank() && !isFormatted;
  }

  /** Sets the marker of a new cluster. The record that stores the first term also removes it. */
  void markFormatted() {
    isFormatted = true;
  }

  boolean isVoteSynced() {
    return isVoteSynced;
  }

  void setVote(long term, String votedId) {
    Preconditions.checkArgument(term >= this.term, "term %s is below %s", term, this.term);
    this.term = term;
    this.votedId = votedId;
    needsVoteWrite = true;
    isVoteSynced = false;
  }

  RaftSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the index of the last entry that is compacted. */
  long getBaseIndex() {
    return base.index();
  }

  long getLastIndex() {
    return base.index() + slots.size();
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** {@code index} is between the base index and the last index. */
  LogPosition getPosition(long index) {
    return index == base.index() ? base : new LogPosition(getEntry(index).getTerm(), index);
  }

  boolean containsPosition(LogPosition position) {
    return position.index() >= base.index()
        && position.index() <= getLastIndex()
        && getPosition(position.index()).equals(position);
  }

  RaftEntry getEntry(long index) {
    return getSlot(index).entry();
  }

  /** Returns the size of the entries after {@code startIndex} up to {@code endIndex}. */
  long countBytes(long startIndex, long endIndex) {
    return getEndBytes(endIndex) - getEndBytes(startIndex);
  }

  /** Returns the entries after {@code index}, until their size reaches {@code targetBytes}. */
  List<RaftEntry> readEntriesAfter(long index, long targetBytes) {
    List<RaftEntry> entries = new ArrayList<>();
    for (long end = index; end < getLastIndex() && countBytes(index, end) < targetBytes; end++) {
      entries.add(getEntry(end + 1));
    }
    return entries;
  }

  void appendEntry(RaftEntry entry) {
    long entryBytes = entry.getContent().size() + ENTRY_OVERHEAD_BYTES;
    long historyHash = getHistoryHash(getLastIndex());
    if (entry.hasContent()) {
      historyHash = Histories.extendHash(historyHash, entry.getContent());
    }
    slots.add(new Slot(entry, getEndBytes(getLastIndex()) + entryBytes, historyHash));
  }

  /** {@code index} is between the base index and the last index. */
  long getHistoryHash(long index) {
    return index == base.index() ? baseHash : getSlot(index).historyHash();
  }

  /** Sets the history hash at the base index, which a snapshot has only within its state. */
  void setBaseHash(long historyHash) {
    List<RaftEntry> entries = readEntriesAfter(base.index(), Long.MAX_VALUE);
    baseHash = historyHash;
    slots.clear();
    entries.forEach(this::appendEntry);
  }

  void truncateAfter(long index) {
    slots.subList(Math.toIntExact(index - base.index()), slots.size()).clear();
    writtenIndex = Math.min(writtenIndex, index);
    syncedIndex = Math.min(syncedIndex, index);
  }

  /** Takes a snapshot of this log. Entries since the preceding one stay, for lagging followers. */
  void compactEntries(RaftSnapshot next) {
    LogPosition nextBase = LogPosition.fromMessage(snapshot.getPosition());
    baseBytes = getEndBytes(nextBase.index());
    baseHash = getHistoryHash(nextBase.index());
    slots.subList(0, Math.toIntExact(nextBase.index() - base.index())).clear();
    base = nextBase;
    snapshot = next;
    needsSnapshotWrite = true;
  }

  /** Discards every entry, and continues from {@code replacement} with a base hash of 0. */
  void replaceWithSnapshot(RaftSnapshot replacement) {
    slots.clear();
    baseHash = 0;
    snapshot = replacement;
    base = LogPosition.fromMessage(replacement.getPosition());
    writtenIndex = 0;
    syncedIndex = 0;
    needsSnapshotWrite = true;
  }

  /** Makes the next record describe the whole state. */
  void requestSnapshotWrite() {
    needsSnapshotWrite = true;
  }

  /**
   * Returns the changes since the last write, if there are any. A record with a snapshot describes
   * the whole state. {@link #finishWrite} must follow before the next call.
   */
  Optional<RaftLogRecord.Builder> startWrite() {
    if (!needsSnapshotWrite && !needsVoteWrite && writtenIndex == getLastIndex()) {
      return Optional.empty();
    }
    long previousIndex = needsSnapshotWrite ? snapshot.getPosition().getIndex() : writtenIndex;
    RaftLogRecord.Builder record =
        RaftLogRecord.newBuilder()
            .setTerm(term)
            .setVotedId(votedId)
            .setIsFormatted(isFormatted && term == 0)
            .setFirstIndex(previousIndex + 1)
            .addAllEntries(readEntriesAfter(previousIndex, Long.MAX_VALUE));
    if (needsSnapshotWrite) {
      record.setSnapshot(snapshot);
    }
    writtenIndex = getLastIndex();
    writtenTerm = term;
    needsSnapshotWrite = false;
    needsVoteWrite = false;
    return Optional.of(record);
  }

  /** After a failure the file's end is unknown, so the next record describes the whole state. */
  void finishWrite(boolean isSynced) {
    if (isSynced) {
      syncedIndex = writtenIndex;
      syncedTerm = writtenTerm;
      isVoteSynced = !needsVoteWrite;
    } else {
      needsSnapshotWrite = true;
    }
  }

  private long getEndBytes(long index) {
    return index <= base.index() ? baseBytes : getSlot(index).endBytes();
  }

  private Slot getSlot(long index) {
    return slots.get(Math.toIntExact(index - base.index() - 1));
  }
}
