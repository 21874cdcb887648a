package io.ecstream.kafka.sharing;

import static io.ecstream.kafka.sharing.LivenessTable.TIMEOUT_ROUND_COUNT;
import static io.ecstream.kafka.sharing.LivenessTable.encodeHeartbeat;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LivenessTableTest {
  private final LivenessTable table = new LivenessTable();

  @Test
  void theFirstProcessJoinsAfterOneRound() {
    table.recordRound(List.of());

    assertThat(table.findFreeSlot()).hasValue(0);
    assertThat(table.computeAssignment(0, table.getNextJoinNumber()))
        .isEqualTo(new Assignment(0, 1));
  }

  @Test
  void aLaterProcessTakesADeadSlotAndRanksLast() {
    for (int round = 0; round <= TIMEOUT_ROUND_COUNT; round++) {
      table.recordRound(List.of(encodeHeartbeat(1, 9), encodeHeartbeat(2, round)));
      assertThat(table.findFreeSlot().isPresent()).isEqualTo(round == TIMEOUT_ROUND_COUNT);
    }

    assertThat(table.findFreeSlot()).hasValue(0);
    assertThat(table.computeAssignment(0, table.getNextJoinNumber()))
        .isEqualTo(new Assignment(1, 2));
  }

  @Test
  void aMemberIsDeadAfterTheTimeoutAndLiveAfterItsNextHeartbeat() {
    for (int round = 0; round <= TIMEOUT_ROUND_COUNT; round++) {
      table.recordRound(List.of(encodeHeartbeat(1, 9), encodeHeartbeat(1, round)));
      assertThat(table.computeAssignment(1, 1))
          .isEqualTo(round < TIMEOUT_ROUND_COUNT ? new Assignment(1, 2) : new Assignment(0, 1));
    }
    table.recordRound(List.of(encodeHeartbeat(1, 10), encodeHeartbeat(1, 9)));

    assertThat(table.computeAssignment(0, 1)).isEqualTo(new Assignment(0, 2));
    assertThat(table.computeAssignment(1, 1)).isEqualTo(new Assignment(1, 2));
    assertThat(table.findFreeSlot()).hasValue(2);
  }

  @Test
  void aPausedMemberThatLostItsSlotTakesThatOfAMemberThatDiedMeanwhile() {
    for (int round = 0; round <= TIMEOUT_ROUND_COUNT; round++) {
      table.recordRound(List.of(encodeHeartbeat(1, round), encodeHeartbeat(2, round)));
    }
    table.recordRound(List.of(encodeHeartbeat(3, 0), encodeHeartbeat(2, 99)));
    table.recordLostSlot();

    for (int round = 0; round <= TIMEOUT_ROUND_COUNT; round++) {
      assertThat(table.findFreeSlot()).isEmpty();
      table.recordRound(List.of(encodeHeartbeat(3, round + 1), encodeHeartbeat(2, 99)));
    }

    assertThat(table.findFreeSlot()).hasValue(1);
  }

  @Test
  void aLongNameGivesAValidProducerId() {
    GroupId group = new GroupId("\uD83D\uDE9A".repeat(64), -1);

    assertThat(group.getMemberProducerId(7).getBytes(UTF_8)).hasSizeLessThanOrEqualTo(256);
  }
}
