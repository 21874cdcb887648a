package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RaftAppendReply;
import io.ecstream.server.wire.RaftEntry;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Extends and commits the log during one term. Its own sync is one of three, so the two followers
 * commit without a leader whose disk is slow.
 */
final class Leader {
  private final RaftLog log;
  private final Map<Peer, Replicator> replicators = new LinkedHashMap<>();

  /** An entry of an earlier term is committed only together with one of this term. */
  private final long firstIndex;

  Leader(RaftLog log, List<Peer> peers, Optional<ByteString> firstContent, long nowNanos) {
    this.log = log;
    for (Peer peer : peers) {
      replicators.put(peer, new Replicator(log, peer, nowNanos));
    }
    RaftEntry.Builder firstEntry = RaftEntry.newBuilder().setTerm(log.getTerm());
    firstContent.ifPresent(firstEntry::setContent);
    log.appendEntry(firstEntry.build());
    firstIndex = log.getLastIndex();
  }

  void appendEntry(ByteString content) {
    log.appendEntry(RaftEntry.newBuilder().setTerm(log.getTerm()).setContent(content).build());
  }

  void handleReply(Peer peer, RaftAppendReply reply) {
    Objects.requireNonNull(replicators.get(peer)).handleReply(reply);
  }

  /** Sends what is due, and returns the new commit index. */
  long poll(long commitIndex, long nowNanos) {
    long[] syncedIndexes = new long[replicators.size() + 1];
    int count = 0;
    for (Replicator replicator : replicators.values()) {
      syncedIndexes[count++] = replicator.getSyncedIndex(nowNanos);
    }
    syncedIndexes[count] = log.getSyncedIndex();
    Arrays.sort(syncedIndexes);
    long majorityIndex = syncedIndexes[count / 2];
    long nextCommitIndex =
        majorityIndex >= firstIndex ? Math.max(commitIndex, majorityIndex) : commitIndex;
    for (Replicator replicator : replicators.values()) {
      replicator.sendAppends(nextCommitIndex, nowNanos);
    }
    return nextCommitIndex;
  }
}
