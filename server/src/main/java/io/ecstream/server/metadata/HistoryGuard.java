package io.ecstream.server.metadata;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.MetadataSnapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers across restarts which history this node's data belongs to, so that controllers that
 * lost or rolled back their log cannot give the data another meaning.
 *
 * <p>A mark is the key of an empty record: a snapshot reduced to history id, count and hash.
 */
final class HistoryGuard {
  private final RecordLog log;
  private final List<StoredRecord> storedMarks;
  private final Interval writeInterval = Interval.ofMillis(1000);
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
  }

  long getRecordedCount() {
    return mark.getAppliedCount();
  }

  /** Stops the node if {@code state}, which is not behind the mark, has another history. */
  void verifyHistory(MetadataState state) {
    if (mark.getAppliedCount() > 0
        && state.getDefinition().getHistoryId() != mark.getDefinition().getHistoryId()) {
      throw createContradiction(mark.getAppliedCount());
    }
    verifyHash(state.getAppliedCount(), state.getHistoryHash());
  }

  /** Stops the node if the mark has {@code appliedCount} and another {@code historyHash}. */
  void verifyHash(long appliedCount, long historyHash) {
    if (appliedCount == mark.getAppliedCount() && historyHash != mark.getHistoryHash()) {
      throw createContradiction(appliedCount);
    }
  }

  static FatalNodeException createContradiction(long appliedCount) {
    return new FatalNodeException(
        "the controllers' history contradicts the %d entries that this node has seen; restore the controllers' data directories, or start a new cluster with empty ones on every node"
            .formatted(appliedCount));
  }

  void recordProgress(MetadataState state, long nowNanos) {
    if (isWriting
        || state.getAppliedCount() == mark.getAppliedCount()
        || !writeInterval.tryRestart(nowNanos)) {
      return;
    }
    MetadataSnapshot nextMark =
        MetadataSnapshot.newBuilder()
            .setAppliedCount(state.getAppliedCount())
            .setHistoryHash(state.getHistoryHash())
            .setDefinition(
                ClusterDefinition.newBuilder().setHistoryId(state.getDefinition().getHistoryId()))
            .build();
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
}
