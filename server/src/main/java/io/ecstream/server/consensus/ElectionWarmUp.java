package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.RAFT_RETRY_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.RaftMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** Runs elections among three members in memory, so that the first real one loads no class. */
public final class ElectionWarmUp {
  private static final List<String> MEMBER_IDS = List.of("0", "1", "2");
  private static final int ELECTION_COUNT = 4;
  private static final int POLLS_PER_ELECTION = 100;

  private final List<RaftLog> logs = new ArrayList<>();
  private final List<RaftCore> cores = new ArrayList<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private String isolatedId = "";
  private long nowNanos;

  private ElectionWarmUp() {
    for (String memberId : MEMBER_IDS) {
      RaftLog log = new RaftLog();
      RaftCore core =
          new RaftCore(
              memberId,
              MEMBER_IDS.stream().filter(id -> !id.equals(memberId)).toList(),
              log,
              (peerId, message) -> sendMessage(memberId, peerId, message.toByteString()),
              _ -> true,
              _ -> Optional.empty(),
              nowNanos);
      core.setFloor(new AdmissionFloor(0, log.getLastPosition()));
      logs.add(log);
      cores.add(core);
    }
  }

  /** Returns the number of rounds that have elected a new leader. */
  public static int warmUpElections() {
    ElectionWarmUp warmUp = new ElectionWarmUp();
    int electedCount = 0;
    for (int round = 0; round < ELECTION_COUNT; round++) {
      for (int pollCount = 0; pollCount < POLLS_PER_ELECTION; pollCount++) {
        warmUp.pollMembers();
      }
      int connectedIndex = warmUp.isolatedId.equals(MEMBER_IDS.getFirst()) ? 1 : 0;
      String leaderId = warmUp.cores.get(connectedIndex).getLeaderId();
      if (!leaderId.isEmpty() && !leaderId.equals(warmUp.isolatedId)) {
        electedCount++;
      }
      warmUp.isolatedId = leaderId;
    }
    return electedCount;
  }

  private void pollMembers() {
    nowNanos += RAFT_RETRY_INTERVAL_NANOS;
    for (RaftCore core : cores) {
      core.submitEntry(ByteString.EMPTY);
      core.poll(nowNanos);
    }
    while (!deliveries.isEmpty()) {
      deliveries.remove().run();
    }
    logs.forEach(log -> log.startWrite().ifPresent(_ -> log.finishWrite(true)));
  }

  private boolean sendMessage(String senderId, String receiverId, ByteString bytes) {
    RaftMessage message = Protobufs.parseMessage(RaftMessage.parser(), bytes);
    RaftCore receiver = cores.get(MEMBER_IDS.indexOf(receiverId));
    return !senderId.equals(isolatedId)
        && !receiverId.equals(isolatedId)
        && deliveries.add(() -> receiver.handleMessage(senderId, message, nowNanos));
  }
}
