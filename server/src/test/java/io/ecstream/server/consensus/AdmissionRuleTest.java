package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.RaftStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionRuleTest {
  private static final long LATER_NANOS = AdmissionRule.SILENCE_TIMEOUT_NANOS + 1;
  private static final RaftStatus EMPTY = RaftStatus.getDefaultInstance();

  private final AdmissionRule rule =
      new AdmissionRule("self", List.of("self", "first", "second"), List.of("source", "sink"), 0);

  @Test
  void admitsAtFirstStartOnceAllControllersAreEmpty() {
    rule.recordStatus("self", EMPTY, 0);
    rule.recordStatus("first", EMPTY, 0);
    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("[second] do not answer");

    rule.recordStatus("second", EMPTY, 0);
    assertThat(rule.isCaughtUp()).isTrue();
  }

  @Test
  void takesTheHighestTermAndTheMostUpToDateLog() {
    rule.recordStatus("self", EMPTY, 0);
    rule.recordStatus("first", createStatus(7, 3, 90), 0);
    rule.recordStatus("second", createStatus(4, 4, 80), 0);

    assertThat(rule.getFloor()).contains(new AdmissionFloor(7, new LogPosition(4, 80)));
    assertThat(rule.isCaughtUp()).isFalse();
  }

  @Test
  void catchesUpWithTheFirstFloorWhileTheLeaderAdvances() {
    rule.recordStatus("self", EMPTY, 0);
    rule.recordStatus("first", createStatus(4, 4, 80), 0);
    rule.recordStatus("second", createStatus(4, 4, 80), 0);

    rule.recordStatus("first", createStatus(4, 4, 200), 0);
    rule.recordStatus("self", createStatus(4, 4, 80), 0);

    assertThat(rule.isCaughtUp()).isTrue();
  }

  @Test
  void acceptsAMajorityOnlyWithEveryWitness() {
    rule.recordWitness("source", 80);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).isEmpty();

    rule.recordWitness("sink", 70);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 80)));
  }

  @Test
  void prefersControllersToWitnessesAtFirst() {
    recordWitnesses(80);
    reportMajority(0);

    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void neverAdmitsAMinority() {
    recordWitnesses(0);
    rule.recordStatus("self", createStatus(4, 4, 80), LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void refusesLogsThatLackAWitnessedEntry() {
    recordWitnesses(81);
    reportMajority(LATER_NANOS);
    rule.recordStatus("second", EMPTY, LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("81 entries");
  }

  @Test
  void lowersTheFloorWhenTheOnlyLogAtItIsGone() {
    recordWitnesses(80);
    reportMajority(0);
    rule.recordStatus("second", createStatus(4, 4, 85), 0);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 85)));

    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 80)));
  }

  @Test
  void floorForbidsEveryVoteAndLeaderThatAForgottenPromiseWould() {
    AdmissionFloor floor = new AdmissionFloor(7, new LogPosition(4, 80));

    assertThat(floor.allowsVote(8, new LogPosition(4, 80), false)).isTrue();
    assertThat(floor.allowsVote(8, new LogPosition(5, 60), false)).isTrue();
    assertThat(floor.allowsVote(7, new LogPosition(4, 80), true)).isTrue();
    assertThat(floor.allowsVote(7, new LogPosition(4, 80), false)).isFalse();
    assertThat(floor.allowsVote(8, new LogPosition(4, 79), false)).isFalse();
    assertThat(floor.allowsVote(8, new LogPosition(3, 99), true)).isFalse();
    assertThat(floor.allowsLeader(7)).isTrue();
    assertThat(floor.allowsLeader(6)).isFalse();
  }

  private void recordWitnesses(long appliedCount) {
    rule.recordWitness("source", appliedCount);
    rule.recordWitness("sink", appliedCount);
  }

  private void reportMajority(long nowNanos) {
    rule.recordStatus("self", EMPTY, nowNanos);
    rule.recordStatus("first", createStatus(4, 4, 80), nowNanos);
  }

  private static RaftStatus createStatus(long currentTerm, long lastTerm, long lastIndex) {
    return RaftStatus.newBuilder()
        .setCurrentTerm(currentTerm)
        .setLastTerm(lastTerm)
        .setLastIndex(lastIndex)
        .setEntryCount(lastIndex)
        .build();
  }
}
