package io.ecstream.server.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/** A first leader that was deposed before it had replicated its entry 0. */
class ConflictingFirstEntryTest {
  private static final int SEGMENT_BYTES = 1 << 20;

  /** Repeated, because the defect needs a heartbeat to precede the append of entry 0. */
  @RepeatedTest(12)
  void replacesAConflictingEntryAtIndex0(@TempDir Path directory) throws IOException {
    try (ControllerGroup group = new ControllerGroup(directory)) {
      group.setSegmentBytes(SEGMENT_BYTES);
      group.startAll();
      group.waitForConvergence();
      String followerId = ControllerGroup.listFollowerIds(group.waitForLeader()).getFirst();
      group.stopController(followerId);
      replaceLog(group, followerId);
      group.commitEntries(3);

      group.startController(followerId);

      group.waitForConvergence();
    }
  }

  /** Leaves one configuration entry, of a term below that of every leader. */
  private static void replaceLog(ControllerGroup group, String nodeId) throws IOException {
    Path logDirectory = group.getLogDirectory(nodeId);
    try (var segments = Files.newDirectoryStream(logDirectory, "log_*")) {
      for (Path segment : segments) {
        Files.delete(segment);
      }
    }
    RaftConfigurationProto.Builder configuration =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(
                ProtoUtils.toRaftPeerProtos(group.getSettings(nodeId).createGroup().getPeers()));
    try (SegmentedRaftLogOutputStream output =
        new SegmentedRaftLogOutputStream(
            logDirectory.resolve("log_inprogress_0").toFile(),
            /* append= */ false,
            SEGMENT_BYTES,
            SEGMENT_BYTES,
            ByteBuffer.allocateDirect(SEGMENT_BYTES))) {
      output.write(
          LogEntryProto.newBuilder()
              .setTerm(0)
              .setIndex(0)
              .setConfigurationEntry(configuration)
              .build());
    }
  }
}
