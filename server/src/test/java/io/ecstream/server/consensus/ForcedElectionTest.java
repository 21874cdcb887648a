package io.ecstream.server.consensus;

import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedElectionTest {
  private final AtomicInteger forcedRequestCount = new AtomicInteger();

  @Test
  void endsIfNoPeerAnswers(@TempDir Path directory) throws IOException {
    try (ControllerGroup group = new ControllerGroup(directory)) {
      group.startAll();
      group.waitForConvergence();
      // First, so that no election raises its term above that of its last entry.
      group.stopController("controller-0");
      group.stopAll();
      try (RaftMember member =
          new RaftMember(
              group.getSettings("controller-0"), new EntryDelivery(_ -> {}), this::sendMessage)) {
        member.getGate().setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));
        LeaderContact contact = new LeaderContact("controller-1", member.getCurrentTerm(), 0);

        waitUntil("an election starts", () -> member.isFollower() && member.startElection(contact));

        waitUntil("the candidate becomes a follower", member::isFollower);
        assertThat(forcedRequestCount).hasPositiveValue();
      }
    }
  }

  /** A pre-vote fails at once, and any other request gets no reply. */
  private boolean sendMessage(String peerId, RaftMessage message) {
    return !parseVoteRequest(message).getPreVote() && forcedRequestCount.incrementAndGet() > 0;
  }

  private static RequestVoteRequestProto parseVoteRequest(RaftMessage message) {
    try {
      return RequestVoteRequestProto.parseFrom(message.getPayload().toByteArray());
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }
}
