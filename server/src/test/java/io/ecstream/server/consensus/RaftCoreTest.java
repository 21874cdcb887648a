package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.RaftAppend;
import io.ecstream.server.wire.RaftAppendReply;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted messages to member "b", for rules that seeded faults rarely depend on. */
class RaftCoreTest {
  private final RaftLog log = new RaftLog();
  private final Map<String, RaftMessage> lastMessagesByPeer = new HashMap<>();
  private final RaftCore core =
      new RaftCore(
          "b", List.of("a", "c"), log, this::recordMessage, _ -> true, _ -> Optional.empty(), 0);
  private long nowNanos;

  @Test
  void takesNoPartWithoutAFloor() {
    deliverMessage("a", createVoteRequest(1, 0, 0));
    deliverMessage("a", createAppend(1, new LogPosition(0, 0), 0, 1));
    syncLog();

    assertThat(lastMessagesByPeer).isEmpty();
    assertThat(log.getLastIndex()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "8, 4, 80, true",
    "8, 5, 60, true",
    "7, 4, 80, false",
    "8, 4, 79, false",
    "8, 3, 99, false"
  })
  void grantsNoVoteThatAForgottenPromiseWouldForbid(
      long term, long lastTerm, long lastIndex, boolean isGranted) {
    core.setFloor(new AdmissionFloor(7, new LogPosition(4, 80)));

    deliverMessage("a", createVoteRequest(term, lastTerm, lastIndex));
    syncLog();

    assertThat(getLastMessage("a").getIsVoteGranted()).isEqualTo(isGranted);
  }

  @ParameterizedTest
  @CsvSource({"6, ''", "7, a"})
  void followsNoLeaderBelowTheFloor(long term, String expectedLeaderId) {
    core.setFloor(new AdmissionFloor(7, new LogPosition(4, 80)));

    deliverMessage("a", createAppend(term, new LogPosition(0, 0), 0));

    assertThat(core.getLeaderId()).isEqualTo(expectedLeaderId);
  }

  /** The control for the floor: an empty log alone would elect a log without entries 61 to 80. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "4, 80, false"})
  void electsAStaleLogOnlyWithoutTheFloor(long floorTerm, long floorIndex, boolean isGranted) {
    core.setFloor(new AdmissionFloor(floorTerm, new LogPosition(floorTerm, floorIndex)));

    deliverMessage("a", createVoteRequest(8, 4, 60));
    syncLog();

    assertThat(getLastMessage("a").getIsVoteGranted()).isEqualTo(isGranted);
  }

  @Test
  void doesNotStandWithALogBelowTheFloor() {
    core.setFloor(new AdmissionFloor(7, new LogPosition(4, 80)));
    syncLog();
    nowNanos += 1_000_000_000;
    syncLog();

    for (int millis = 0; millis < 100; millis++) {
      deliverMessage("c", createPreVote(7));
    }

    assertThat(getLastMessage("c").getIsBelowFloor()).isTrue();
    assertThat(log.getTerm()).isEqualTo(7);
  }

  @Test
  void grantsOneVotePerTermAfterItsSync() {
    core.setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));

    deliverMessage("a", createVoteRequest(1, 0, 0));
    deliverMessage("c", createVoteRequest(1, 0, 0));
    assertThat(getLastMessage("a").getIsVoteGranted()).isFalse();

    syncLog();
    assertThat(getLastMessage("a").getIsVoteGranted()).isTrue();
    assertThat(getLastMessage("c").getIsVoteGranted()).isFalse();
  }

  @Test
  void commitsAnEntryOfAnEarlierTermOnlyWithOneOfItsOwn() {
    winTerm2();

    deliverMessage("c", createAppendReply(2, 2));
    assertThat(core.getCommitIndex()).isZero();

    deliverMessage("c", createAppendReply(2, 3));
    assertThat(core.getCommitIndex()).isEqualTo(3);
  }

  @Test
  void replacesAConflictingFirstEntryAndConfirmsItOnlyAfterItsSync() {
    core.setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));
    deliverMessage("a", createAppend(1, new LogPosition(0, 0), 0, 1));
    syncLog();

    deliverMessage("c", createAppend(2, new LogPosition(0, 0), 1));
    assertThat(core.getCommitIndex()).as("after a heartbeat").isZero();
    deliverMessage("c", createAppend(2, new LogPosition(0, 0), 1, 2));
    assertThat(getLastMessage("c").getAppendReply().getSyncedIndex()).isZero();
    syncLog();

    assertThat(log.getLastPosition()).isEqualTo(new LogPosition(2, 1));
    assertThat(getLastMessage("c").getAppendReply().getSyncedIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "100, 3"})
  void standsAgainAtOnceIfDeposedWhileAFollowerAnswers(long inactiveMillis, long expectedTerm) {
    winTerm2();
    nowNanos += inactiveMillis * 1_000_000;

    deliverMessage("a", createVoteRequest(3, 1, 1));

    assertThat(log.getTerm()).isEqualTo(expectedTerm);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "500, 3"})
  void standsAgainstARefusedRivalOnlyIfItsRequestIsRecent(long queueMillis, long expectedTerm) {
    winTerm2();
    nowNanos += 1_000_000_000;

    for (int millis = 0; millis < 200 && log.getTerm() < 4; millis++) {
      nowNanos += 1_000_000;
      long echoedNanos = nowNanos - queueMillis * 1_000_000;
      RaftMessage.Builder request = createVoteRequest(3, 1, 1).setEchoedNanos(echoedNanos);
      core.handleMessage("c", request.build(), nowNanos);
      syncLog();
    }

    assertThat(log.getTerm()).isEqualTo(expectedTerm);
  }

  /** With two entries of term 1, and the vote of "c". */
  private void winTerm2() {
    core.setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));
    deliverMessage("a", createAppend(1, new LogPosition(0, 0), 0, 1, 1));
    syncLog();
    while (log.getTerm() == 1) {
      deliverMessage("c", createPreVote(1));
    }
    deliverMessage("c", RaftMessage.newBuilder().setTerm(2).setIsVoteGranted(true));
    assertThat(core.getLeaderId()).as("before the sync of its own vote").isEmpty();
    syncLog();
    syncLog();
  }

  private boolean recordMessage(String peerId, RaftMessage message) {
    lastMessagesByPeer.put(peerId, message);
    return true;
  }

  private RaftMessage getLastMessage(String peerId) {
    return Objects.requireNonNull(lastMessagesByPeer.get(peerId), peerId);
  }

  /** Takes 1 ms. */
  private void deliverMessage(String senderId, RaftMessage.Builder message) {
    nowNanos += 1_000_000;
    core.handleMessage(senderId, message.setEchoedNanos(nowNanos).build(), nowNanos);
    core.poll(nowNanos);
  }

  private void syncLog() {
    log.startWrite().ifPresent(_ -> log.finishWrite(true));
    core.poll(nowNanos);
  }

  private static RaftMessage.Builder createPreVote(long term) {
    return RaftMessage.newBuilder().setTerm(term).setPreVote(new LogPosition(0, 0).toMessage());
  }

  private static RaftMessage.Builder createVoteRequest(long term, long lastTerm, long lastIndex) {
    return RaftMessage.newBuilder()
        .setTerm(term)
        .setVoteRequest(new LogPosition(lastTerm, lastIndex).toMessage());
  }

  private static RaftMessage.Builder createAppend(
      long term, LogPosition previous, long commitIndex, long... entryTerms) {
    RaftAppend.Builder append =
        RaftAppend.newBuilder().setPrevious(previous.toMessage()).setCommitIndex(commitIndex);
    for (long entryTerm : entryTerms) {
      append.addEntries(RaftEntry.newBuilder().setTerm(entryTerm));
    }
    return RaftMessage.newBuilder().setTerm(term).setAppend(append);
  }

  private static RaftMessage.Builder createAppendReply(long term, long syncedIndex) {
    return RaftMessage.newBuilder()
        .setTerm(term)
        .setAppendReply(RaftAppendReply.newBuilder().setSyncedIndex(syncedIndex));
  }
}
