package io.ecstream.server.metadata;

import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SessionState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/** The current incarnation of each source and sink, and what it has proposed and synced. */
final class SessionTable {
  private final Map<String, SessionState> sessions;

  SessionTable(MetadataSnapshot snapshot) {
    sessions = new HashMap<>(snapshot.getSessionsMap());
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.putAllSessions(sessions);
  }

  SessionState getSession(String nodeId) {
    return sessions.getOrDefault(nodeId, SessionState.getDefaultInstance());
  }

  /** Returns whether any source or sink has been restarted or removed. */
  boolean hasEndedSession() {
    return sessions.values().stream().anyMatch(session -> session.getIncarnation() > 1);
  }

  /** Also withdraws the synced offsets, because the node may have lost its disk. */
  void openSession(String nodeId, long token, long maxResultIndexBytes) {
    long incarnation = getSession(nodeId).getIncarnation() + 1;
    sessions.put(
        nodeId,
        SessionState.newBuilder()
            .setIncarnation(incarnation)
            .setToken(token)
            .setMaxResultIndexBytes(maxResultIndexBytes)
            .setRestoreId(getSession(nodeId).getRestoreId())
            .build());
  }

  /** The earlier incarnation remains the current one. */
  void refuseSession(String nodeId, long token, String reason) {
    sessions.put(
        nodeId, getSession(nodeId).toBuilder().setRefusedToken(token).setRefusal(reason).build());
  }

  /** Ignores every later command of {@code nodeId}, and makes its uncommitted records obsolete. */
  void closeSession(String nodeId) {
    openSession(nodeId, /* token= */ 0, /* maxResultIndexBytes= */ 0);
  }

  /** Returns whether {@code list} is the next one of the current incarnation, and counts it. */
  boolean tryAdvanceSequence(String nodeId, CommandList list) {
    SessionState session = getSession(nodeId);
    if (list.getIncarnation() != session.getIncarnation()
        || list.getSequence() != session.getNextSequence()) {
      return false;
    }
    sessions.put(nodeId, session.toBuilder().setNextSequence(list.getSequence() + 1).build());
    return true;
  }

  void setNextRecordIndex(String sourceId, long nextRecordIndex) {
    sessions.put(
        sourceId, getSession(sourceId).toBuilder().setNextRecordIndex(nextRecordIndex).build());
  }

  void recordRestoreId(String nodeId, long restoreId) {
    sessions.put(nodeId, getSession(nodeId).toBuilder().setRestoreId(restoreId).build());
  }

  void recordDiskBytes(String nodeId, long diskBytes) {
    sessions.put(nodeId, getSession(nodeId).toBuilder().setDiskBytes(diskBytes).build());
  }

  /** Returns the size of the smallest file system that a member has reported. */
  long findMinDiskBytes() {
    return sessions.values().stream()
        .mapToLong(SessionState::getDiskBytes)
        .filter(diskBytes -> diskBytes > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void recordSyncedOffset(String nodeId, ReportSinkProgress report) {
    sessions.put(nodeId, SyncedOffsets.writeOffset(getSession(nodeId), report));
  }

  void withdrawSyncedOffsets(String nodeId) {
    sessions.put(
        nodeId,
        getSession(nodeId).toBuilder().clearSyncedOffset().clearOtherSyncedOffsets().build());
  }

  /** See {@link SyncedOffsets#findSafeOffset}. */
  long findSafeOffset(int sinkPair, BiPredicate<String, String> areSeparateCopies) {
    return SyncedOffsets.findSafeOffset(sessions, sinkPair, areSeparateCopies);
  }
}
