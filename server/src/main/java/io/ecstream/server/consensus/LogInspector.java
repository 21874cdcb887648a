package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftStatus;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the log of a running Ratis server with the history of a witness or of the leader. */
record LogInspector(RaftServer.Division division, RaftStateMachine stateMachine) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogInspector.class);

  /**
   * Returns the status, or nothing if the log has failed or changed meanwhile. May block.
   *
   * @param deliveredHash the hash at the lower entry count of {@code witnessed} and {@code
   *     delivered}; absent if a snapshot has replaced that entry, in which case only terms are
   *     compared
   */
  Optional<RaftStatus> readStatus(
      HistoryPosition witnessed, AppliedPrefix delivered, OptionalLong deliveredHash) {
    try {
      // Ratis holds this monitor while it changes role or term.
      synchronized (division) {
        TermIndex lastEntry = getLastEntry();
        return Optional.of(
            RaftStatus.newBuilder()
                .setCurrentTerm(division.getInfo().getCurrentTerm())
                .setLastTerm(lastEntry.getTerm())
                .setLastIndex(lastEntry.getIndex())
                .setHasWitnessedHistory(
                    lastEntry.getTerm() >= witnessed.getTerm()
                        && lastEntry.getIndex() >= delivered.logIndex()
                        && (deliveredHash.isEmpty()
                            || hasHistory(witnessed, delivered, deliveredHash.getAsLong())))
                .build());
      }
    } catch (IOException | IllegalStateException | IndexOutOfBoundsException changed) {
      LOGGER.debug("The log was closed or purged while its status was read", changed);
      return Optional.empty();
    }
  }

  /**
   * Returns whether the sender of {@code append} lacks an entry that this server has applied. That
   * happens if the entry's other copy was lost while this controller was unreachable.
   */
  boolean hasDivergedFrom(AppendEntriesRequestProto append) {
    // Read before the current term, so that no entry of it was committed in a later term.
    AppliedPrefix applied = stateMachine.getAppliedPrefix();
    TermIndexProto previous = append.getPreviousLog();
    return append.hasPreviousLog()
        && append.getLeaderTerm() >= division.getInfo().getCurrentTerm()
        && applied.conflictsWith(new LogPosition(previous.getTerm(), previous.getIndex()));
  }

  private TermIndex getLastEntry() {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    if (lastEntry != null) {
      return lastEntry;
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return snapshot == null ? TermIndex.valueOf(0, 0) : snapshot.getTermIndex();
  }

  private boolean hasHistory(HistoryPosition witnessed, AppliedPrefix delivered, long deliveredHash)
      throws IOException {
    long historyHash = deliveredHash;
    long entryCount = delivered.entryCount();
    for (long index = delivered.logIndex() + 1; entryCount < witnessed.getEntryCount(); index++) {
      LogEntryProto entry = division.getRaftLog().get(index);
      if (entry == null) {
        return false;
      }
      if (entry.hasStateMachineLogEntry()) {
        entryCount++;
        historyHash = Histories.extendHash(historyHash, RaftStateMachine.getContent(entry));
      }
    }
    return historyHash == witnessed.getHistoryHash();
  }
}
