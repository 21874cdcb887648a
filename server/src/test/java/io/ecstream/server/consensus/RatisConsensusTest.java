package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static io.ecstream.server.consensus.ControllerGroup.SNAPSHOT_INTERVAL;
import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.server.runtime.FatalNodeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication, storage and access control of a real three-controller group. */
class RatisConsensusTest {
  private ControllerGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new ControllerGroup(directory);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void survivesTheLossOfEachLeader() {
    group.startAll();
    group.waitForConvergence();
    for (int round = 0; round < 3; round++) {
      group.stopController(group.waitForLeader());
      group.commitEntries(10);
      group.startAll();
      group.waitForConvergence();
    }
  }

  @Test
  void leavesTheQuorumWithoutAMajority() {
    group.startAll();
    group.waitForConvergence();
    String leaderId = group.waitForLeader();
    TestController leader = group.getController(leaderId);

    listFollowerIds(leaderId).forEach(group::stopController);

    leader.submitEntry("uncommitted");

    waitUntil("the leader notices", () -> !leader.isInQuorum() && !leader.isLeader());
    assertThat(leader.getEntries()).doesNotContain("uncommitted");
  }

  @Test
  void purgesTheLogAndRestartsFromASnapshot() throws IOException {
    group.startAll();
    group.commitEntries(6 * SNAPSHOT_INTERVAL);
    group.waitForConvergence();
    group.stopAll();

    for (String nodeId : CONTROLLER_IDS) {
      assertThat(DurableFiles.listDirectory(group.getLogDirectory(nodeId)))
          .noneMatch(file -> file.toFile().getName().startsWith("log_0-"));
    }
    group.startAll();
    group.waitForConvergence();
    for (String nodeId : CONTROLLER_IDS) {
      Path storageDirectory = group.getSettings(nodeId).getStorageDirectory();
      assertThat(storageDirectory.resolve(RaftDirectory.DAMAGED_DIRECTORY_NAME)).doesNotExist();
    }
  }

  @Test
  void dropsAnOversizedEntry() {
    group.startAll();
    TestController leader = group.getController(group.waitForLeader());
    String largestEntry = "x".repeat(RatisConsensus.MAX_ENTRY_BYTES);

    leader.submitEntry(largestEntry + "x");
    leader.submitEntry(largestEntry);

    group.waitForConvergence();
    assertThat(group.getCommittedEntries().stream().map(String::length))
        .doesNotContain(RatisConsensus.MAX_ENTRY_BYTES + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log_inprogress_\\d+",
        "log_\\d+-\\d+",
        "snapshot\\.\\d+_\\d+",
        "snapshot.*\\.md5",
        "raft-meta",
        "raft-meta\\.conf"
      })
  void repairsAFlippedBitFromThePeers(String fileNamePattern) throws IOException {
    group.startAll();
    group.commitEntries(2 * SNAPSHOT_INTERVAL + 10);
    group.waitForConvergence();
    group.stopAll();
    Path logDirectory = group.getLogDirectory("controller-0");
    for (Path directory : new Path[] {logDirectory, logDirectory.resolveSibling("sm")}) {
      for (Path file : DurableFiles.listDirectory(directory)) {
        if (file.toFile().getName().matches(fileNamePattern)) {
          byte[] content = Files.readAllBytes(file);
          int index = file.endsWith("raft-meta") ? Files.readString(file).indexOf("term=") + 5 : 20;
          content[index] ^= 0x40;
          Files.write(file, content);
        }
      }
    }

    group.startAll();

    group.waitForConvergence();
    group.stopController("controller-1");
    group.waitForConvergence();
  }

  @Test
  void repairsAnOpenSegmentThatIsDamagedBelowTheSnapshot() throws IOException {
    group.setSegmentBytes(1 << 20);
    group.startAll();
    group.commitEntries(SNAPSHOT_INTERVAL + 10);
    group.waitForConvergence();
    group.stopAll();
    for (Path file : DurableFiles.listDirectory(group.getLogDirectory("controller-0"))) {
      if (file.toFile().getName().startsWith("log_inprogress_")) {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 4] ^= 1;
        Files.write(file, content);
      }
    }

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void acknowledgesNothingWhileItsDiskFailsAndThenResumes() throws Exception {
    group.startAll();
    group.waitForConvergence();
    String leaderId = group.waitForLeader();
    TestController leader = group.getController(leaderId);
    List<String> followerIds = listFollowerIds(leaderId);
    group.stopController(followerIds.get(0));
    Path logDirectory = group.getLogDirectory(followerIds.get(1));
    Path movedDirectory = Files.move(logDirectory, logDirectory.resolveSibling("moved"));
    Files.createFile(logDirectory);

    leader.submitEntry("unsynced");

    waitUntil("the leader loses its majority", () -> !leader.isInQuorum());
    assertThat(leader.getEntries()).doesNotContain("unsynced");
    group.startAll();
    Thread.sleep(1500);
    assertThat(group.getController(followerIds.get(1)).isInQuorum()).isFalse();

    Files.delete(logDirectory);
    Files.move(movedDirectory, logDirectory);
    group.waitForConvergence();
  }

  @Test
  void keepsTheLogWhenAFullDiskHasEmptiedEveryTermFile() throws IOException {
    group.startAll();
    group.stopController(group.waitForLeader());
    group.startAll();
    group.waitForConvergence();
    group.stopAll();
    for (String nodeId : CONTROLLER_IDS) {
      Files.write(group.getLogDirectory(nodeId).resolve("raft-meta"), new byte[0]);
    }

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void electsALeaderAfterEveryCandidateHasFailedToStoreItsTerm() throws Exception {
    group.startAll();
    group.waitForConvergence();
    List<Path> obstacles = new ArrayList<>();
    String leaderId = group.waitForLeader();
    for (String followerId : listFollowerIds(leaderId)) {
      Path temporaryFile = group.getLogDirectory(followerId).resolve("raft-meta.tmp");
      obstacles.add(Files.createDirectory(temporaryFile));
    }

    group.stopController(leaderId);
    Thread.sleep(1000);

    for (Path obstacle : obstacles) {
      Files.deleteIfExists(obstacle);
    }

    group.reportUntilElection(ControllerGroup.WITNESS_IDS);
    group.waitForConvergence();
  }

  @Test
  void warmUpCommitsAndLeavesNoFiles() {
    RaftSettings settings = group.getSettings("controller-0");

    assertThat(RaftWarmUp.warmUpLeaderPath(settings)).isTrue();

    assertThat(settings.getStorageDirectory().getParent()).isEmptyDirectory();
  }

  @Test
  void refusesTheLogOfAnotherCluster() throws IOException {
    Path storageDirectory = group.getSettings("controller-0").getStorageDirectory();
    Files.createDirectories(storageDirectory.resolve(new UUID(1, 2).toString()));

    assertThatThrownBy(() -> group.startController("controller-0"))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("another cluster_id");
  }
}
