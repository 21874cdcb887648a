package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftSnapshot;
import java.io.IOException;

/** Writes the log of a controller that is restored from a backup: a snapshot without entries. */
public final class RestoredLog {
  private RestoredLog() {}

  /**
   * The index of the snapshot is its entry count, since a backup has no Raft index. The first start
   * raises the term to a fence, so no later entry shares a position with the discarded history.
   *
   * @param disk must have no log
   * @param position that of {@code state}
   */
  public static void writeLog(
      Disk disk, String clusterId, HistoryPosition position, ByteString state, long randomToken)
      throws IOException {
    RaftLog log = new RaftLog();
    log.replaceWithSnapshot(
        RaftSnapshot.newBuilder()
            .setPosition(new LogPosition(position.getTerm(), position.getEntryCount()).toMessage())
            .setEntryCount(position.getEntryCount())
            .setState(state)
            .build());
    log.setVote(position.getTerm(), /* votedId= */ "");
    new LogFiles(disk, clusterId).writeRecord(log.startWrite().orElseThrow(), randomToken);
  }
}
