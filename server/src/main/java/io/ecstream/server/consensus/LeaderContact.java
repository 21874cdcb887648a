package io.ecstream.server.consensus;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;

/**
 * The last append request or heartbeat that a follower has received.
 *
 * @param lastIndex the end of the log that the leader has sent so far
 */
record LeaderContact(String leaderId, long term, long lastIndex) {
  static LeaderContact fromRequest(AppendEntriesRequestProto append) {
    return new LeaderContact(
        RaftPeerId.valueOf(append.getServerRequest().getRequestorId()).toString(),
        append.getLeaderTerm(),
        append.getPreviousLog().getIndex() + append.getEntriesCount());
  }
}
