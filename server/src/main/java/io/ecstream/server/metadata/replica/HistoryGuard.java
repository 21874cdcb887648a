package io.ecstream.server.metadata.replica;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.LineageSegment;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers across restarts which history this node's data belongs to, so that controllers that
 * lost or rolled back their log cannot give the data another meaning.
 *
 * <p>A {@linkplain MetadataState#createHistoryMark mark} is the key of an empty record.
 */
final class HistoryGuard {
  private final RecordLog log;
  private final List<StoredRecord> storedMarks;
  private final Interval writeInterval = Interval.ofMillis(1000);
  private final Interval segmentWriteInterval = Interval.ofMillis(50);
  private final Map<String, Long> syncedCountsByController = new TreeMap<>();
  private MetadataSnapshot mark = MetadataSnapshot.getDefaultInstance();
  private boolean isWriting;

  HistoryGuard(RecordLog log) {
    this.log = log;
    storedMarks = new ArrayList<>(log.takeRecoveredRecords());
    for (StoredRecord record : storedMarks) {
      MetadataSnapshot stored = Protobufs.parseMessage(MetadataSnapshot.parser(), record.getKey());
      if (stored.getAppliedCount() > mark.getAppliedCount()) {
        mark = stored;
      }
    }
    syncedCountsByController.putAll(mark.getSyncedCountsMap());
  }

  /**
   * Records for the next mark that {@code controllerId} has synced {@code entryCount} entries of
   * this node's history. A later start with fewer is from an old copy of its disk.
   */
  void recordSyncedCount(String controllerId, long entryCount) {
    if (entryCount > 0) {
      syncedCountsByController.merge(controllerId, entryCount, Math::max);
    }
  }

  long getRecordedCount() {
    return mark.getAppliedCount();
  }

  HistoryPosition getMarkedPosition() {
    HistoryPosition.Builder position =
        HistoryPosition.newBuilder()
            .setTerm(getMarkedSegment().getTerm())
            .setEntryCount(mark.getAppliedCount())
            .setHistoryHash(mark.getHistoryHash())
            .setSegmentToken(getMarkedSegment().getToken())
            .putAllSyncedCounts(mark.getSyncedCountsMap());
    mark.getSessionsMap()
        .values()
        .forEach(
            session ->
                position
                    .setRestoredIncarnation(session.getIncarnation())
                    .setRestoreId(session.getRestoreId()));
    return position.build();
  }

  /**
   * Returns whether the mark is still the one that a restore wrote. The node must not open a
   * session until it is replaced, so that a log with such a session is known to continue another
   * restore.
   */
  boolean hasRestoredMark() {
    return mark.getSessionsCount() > 0;
  }

  /** Stops the node unless {@code state} is verified to continue the mark and {@code known}. */
  void verifyHistory(MetadataState state, HistoryPosition known) {
    // The first segment precedes the definition.
    long historyId = mark.getDefinition().getHistoryId();
    if ((historyId != 0 && historyId != state.getDefinition().getHistoryId())
        || !state.containsPosition(known)) {
      throw createContradiction(known.getEntryCount());
    }
    if (state.getLineage().isRestoredAfter(known)) {
      throw new FatalNodeException(
          "the controllers' history contradicts this node's data, which is from before the restore of a backup; empty this node's data_directory");
    }
    mark.getSessionsMap()
        .forEach(
            (nodeId, restored) -> {
              SessionState session = state.getSession(nodeId);
              if (session.getIncarnation() > restored.getIncarnation()
                  && session.getRestoreId() != restored.getRestoreId()) {
                throw new FatalNodeException(
                    "the controllers' history contradicts the restore of this node, because it continues an earlier restore of the same backup; to join that history, empty this node's data_directory, or to discard it, restore the controllers too");
              }
            });
  }

  /** Stops the node if the mark has {@code appliedCount} and another {@code historyHash}. */
  void verifyHash(long appliedCount, long historyHash) {
    if (appliedCount == mark.getAppliedCount() && historyHash != mark.getHistoryHash()) {
      throw createContradiction(appliedCount);
    }
  }

  /**
   * Stops the node if a history that is not longer than {@code known} cannot be its prefix. A
   * prefix with a later term than the last segment of {@code known} has that segment as its last.
   *
   * @param announced has the term of its last entry
   */
  static void verifyAnnouncement(HistoryPosition announced, HistoryPosition known) {
    if (announced.getEntryCount() <= known.getEntryCount()
        && announced.getTerm() > known.getTerm()
        && announced.getSegmentToken() != known.getSegmentToken()) {
      throw createContradiction(known.getEntryCount());
    }
  }

  static FatalNodeException createContradiction(long appliedCount) {
    return new FatalNodeException(
        "the controllers' history contradicts the %d entries that this node has seen; after restoring a backup, restore this node's data_directory too or empty it; otherwise restore the controllers' data directories"
            .formatted(appliedCount));
  }

  /** Marks a new segment at once, since its results must not pass for those of another history. */
  void recordProgress(MetadataState state, long nowNanos) {
    LineageSegment segment = state.getLineage().getLastSegment();
    Interval interval = segment.equals(getMarkedSegment()) ? writeInterval : segmentWriteInterval;
    if (isWriting
        || state.getAppliedCount() == mark.getAppliedCount()
        || !interval.tryRestart(nowNanos)) {
      return;
    }
    MetadataSnapshot nextMark =
        state.createHistoryMark().toBuilder().putAllSyncedCounts(syncedCountsByController).build();
    isWriting = true;
    log.append(
        nextMark.toByteString(),
        ByteString.EMPTY,
        stored -> {
          isWriting = false;
          if (stored.isPresent()) {
            storedMarks.forEach(log::release);
            storedMarks.clear();
            storedMarks.add(stored.get());
            mark = nextMark;
          }
        });
  }

  private LineageSegment getMarkedSegment() {
    return mark.getLineageCount() == 0 ? LineageSegment.getDefaultInstance() : mark.getLineage(0);
  }
}
