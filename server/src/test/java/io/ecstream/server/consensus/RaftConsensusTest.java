package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static io.ecstream.server.consensus.ControllerGroup.SNAPSHOT_INTERVAL;
import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.server.consensus.ControllerNetwork.Link;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.storage.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication and storage of a three-controller group, and faults of its disks. */
class RaftConsensusTest {
  private static final Duration HANG_DURATION = Duration.ofSeconds(5);

  private final ControllerGroup group = new ControllerGroup(1);
  private String leaderId;
  private TestController leader;
  private List<String> followerIds;

  @BeforeEach
  void startGroup() {
    group.startAll();
    group.waitForConvergence();
    leaderId = group.waitForLeader();
    leader = group.getController(leaderId);
    followerIds = listFollowerIds(leaderId);
  }

  @Test
  void survivesTheLossOfEachLeader() {
    for (int round = 0; round < 3; round++) {
      group.stopController(group.waitForLeader());
      group.commitEntries(10);
      group.startAll();
      group.waitForConvergence();
    }
  }

  @Test
  void leavesTheQuorumWithoutAMajority() {
    followerIds.forEach(group::stopController);

    leader.submitEntry("uncommitted");
    group.scheduler.runFor(Duration.ofNanos(AdmissionRule.INACTIVITY_TIMEOUT_NANOS));

    assertThat(leader.isInQuorum()).isFalse();
    assertThat(leader.isLeader()).isFalse();
    assertThat(leader.getEntries()).doesNotContain("uncommitted");
  }

  @Test
  void reusesItsFilesAndRestartsFromASnapshot() {
    group.commitEntries(20 * SNAPSHOT_INTERVAL);
    group.waitForConvergence();
    group.stopAll();

    for (String nodeId : CONTROLLER_IDS) {
      assertThat(group.getDisk(nodeId).getUsedBytes())
          .isLessThan(5 * SNAPSHOT_INTERVAL * Disk.BLOCK_BYTES);
    }
    group.startAll();
    group.waitForConvergence();
  }

  @Test
  void dropsAnOversizedEntry() {
    String largestEntry = "x".repeat(RaftConsensus.MAX_ENTRY_BYTES);

    leader.submitEntry(largestEntry + "x");
    leader.submitEntry(largestEntry);

    group.waitForConvergence();
    assertThat(group.getCommittedEntries().stream().map(String::length))
        .contains(RaftConsensus.MAX_ENTRY_BYTES)
        .doesNotContain(RaftConsensus.MAX_ENTRY_BYTES + 1);
  }

  /** In block 0 is a file's snapshot; bytes 0 to 27 of a block are a record's header. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 7", "0, 15", "0, 20", "0, 24", "0, 40", "1, 27", "3, 30"})
  void repairsAFlippedBitFromThePeers(int blockIndex, int byteIndex) throws IOException {
    group.commitEntries(2 * SNAPSHOT_INTERVAL + 10);
    group.waitForConvergence();
    group.stopAll();
    for (String fileName : LogFiles.FILE_NAMES) {
      int position = blockIndex * Disk.BLOCK_BYTES + byteIndex;
      group.getDisk("controller-0").flipBit(fileName, position * Byte.SIZE + 6);
    }

    group.startAll();

    group.waitForConvergence();
    group.stopController("controller-1");
    group.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void acknowledgesNothingWhileItsDiskFailsAndThenResumes(int writeRatio, int syncRatio) {
    group.stopController(followerIds.getFirst());
    SimulatedDisk disk = group.getDisk(followerIds.getLast());
    disk.setFailureProbabilities(writeRatio, syncRatio);

    leader.submitEntry("unsynced");

    group.waitUntil("the leader loses its majority", () -> !leader.isInQuorum());
    assertThat(leader.getEntries()).doesNotContain("unsynced");
    group.startAll();
    group.scheduler.runFor(Duration.ofMillis(1500));
    assertThat(group.getController(followerIds.getLast()).isInQuorum()).isFalse();

    disk.setFailureProbabilities(0, 0);
    group.waitForConvergence();
  }

  @Test
  void keepsTheLogThroughAFullDiskAndAPowerLossOnEveryController() {
    CONTROLLER_IDS.forEach(id -> group.getDisk(id).setForeignBytes(ControllerGroup.DISK_BYTES));
    // A compressible entry would fit into the other log file, which the formatting has created.
    byte[] content = new byte[1 << 19];
    new SplittableRandom(1).nextBytes(content);
    leader.submitEntry(HexFormat.of().formatHex(content));
    group.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(group.running.values()).noneMatch(TestController::isInQuorum);
    group.stopAll();
    for (String nodeId : CONTROLLER_IDS) {
      group.getDisk(nodeId).losePower();
      group.getDisk(nodeId).setForeignBytes(0);
    }

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void electsALeaderAfterEveryCandidateHasFailedToStoreItsTerm() {
    followerIds.forEach(id -> group.getDisk(id).setFailureProbabilities(1, 0));
    group.stopController(leaderId);
    group.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(group.findLeaderId()).isEmpty();

    followerIds.forEach(id -> group.getDisk(id).setFailureProbabilities(0, 0));

    group.waitForConvergence();
  }

  @Test
  void commitsWithoutTheHungDiskOfTheLeaderAndReportsIt() {
    leader.process.setDiskDelayNanos(HANG_DURATION.toNanos());

    group.commitEntries(4 * SNAPSHOT_INTERVAL);

    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.isHealthy()).isFalse();
    leader.process.setDiskDelayNanos(0);
    group.waitUntil("the leader is healthy", leader::isHealthy);
    group.stopController(followerIds.getFirst());
    group.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNoEntryBeforeItsSecondSync(boolean isLeaderHung) {
    group.stopController(followerIds.getFirst());
    TestController hung = isLeaderHung ? leader : group.getController(followerIds.getLast());
    hung.process.setDiskDelayNanos(HANG_DURATION.toNanos());

    leader.submitEntry("unsynced");
    group.scheduler.runFor(HANG_DURATION.dividedBy(2));

    assertThat(leader.getEntries()).doesNotContain("unsynced");
    assertThat(hung.isHealthy()).isFalse();
    hung.process.setDiskDelayNanos(0);
    group.waitForConvergence();
  }

  @Test
  void commitsAndRefillsAControllerWhileMessagesAreLost() {
    group.stopController(followerIds.getFirst());
    group.eraseDisk(followerIds.getFirst());
    group.commitEntries(3 * SNAPSHOT_INTERVAL);
    group.network.setAllLinks(new Link(Duration.ZERO, Duration.ofMillis(2), 0.05));

    group.startAll();
    group.commitEntries(20);

    group.waitForConvergence();
  }

  @Test
  void stopsInsteadOfAcknowledgingAnEntryInADeletedFile() {
    group.stopController(followerIds.getFirst());
    group.getDisk(followerIds.getLast()).deleteDirectory();

    leader.submitEntry("unlinked");

    assertThatThrownBy(() -> group.scheduler.runFor(Duration.ofSeconds(1)))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("start this node again");
    assertThat(leader.getEntries()).doesNotContain("unlinked");
  }

  @Test
  void warmUpElectsALeaderInEveryRound() {
    assertThat(ElectionWarmUp.warmUpElections()).isEqualTo(4);
  }
}
