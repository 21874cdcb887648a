package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real three-controller groups in which a running controller is slow or loses its files. */
class DegradedControllerTest {
  private static final Duration UNBOUNDED_DELAY = Duration.ofHours(1);

  private ControllerGroup group;
  private String leaderId;
  private TestController leader;
  private List<String> followerIds;

  @BeforeEach
  void startGroup(@TempDir Path directory) {
    group = new ControllerGroup(directory);
    group.setSegmentBytes(1 << 20);
    group.startAll();
    group.waitForConvergence();
    leaderId = group.waitForLeader();
    leader = group.getController(leaderId);
    followerIds = listFollowerIds(leaderId);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  @Test
  void replacesALeaderWhoseDiskHangs() {
    group.setSyncDelay(leaderId, UNBOUNDED_DELAY);

    group.commitEntries(3);

    waitUntil("the former leader is unhealthy", () -> !leader.isHealthy());
    group.setSyncDelay(leaderId, Duration.ZERO);
    group.waitForConvergence();
    waitUntil("the former leader is healthy", leader::isHealthy);
  }

  @Test
  void replacesALeaderWhoseLinkIsSlow() {
    group.setSendDelay(leaderId, Duration.ofMillis(150));

    waitUntil(
        "another controller leads",
        () -> followerIds.stream().anyMatch(id -> group.getController(id).isLeader()));
    group.waitForConvergence();
  }

  @Test
  void replacesALeaderWhoseLinkSlowsDownGradually() throws InterruptedException {
    for (int delayMillis = 5; delayMillis <= 150; delayMillis += 5) {
      group.setSendDelay(leaderId, Duration.ofMillis(delayMillis));
      Thread.sleep(20);
    }

    waitUntil(
        "another controller leads",
        () -> followerIds.stream().anyMatch(id -> group.getController(id).isLeader()));
  }

  @Test
  void reportsAHungDiskThatNoOtherControllerCanReplace() {
    group.stopController(followerIds.getFirst());
    group.setSyncDelay(followerIds.getLast(), UNBOUNDED_DELAY);

    leader.submitEntry("unsynced");

    TestController follower = group.getController(followerIds.getLast());
    // The follower may have been elected meanwhile; only a leader appends the entry.
    follower.submitEntry("unsynced");
    waitUntil("the follower is unhealthy", () -> !follower.isHealthy());
  }

  @Test
  void confirmsNoRepeatedEntryBeforeItsSync() throws InterruptedException {
    group.stopController(followerIds.getFirst());
    group.setSyncDelay(followerIds.getLast(), UNBOUNDED_DELAY);

    leader.submitEntry("unsynced");
    Thread.sleep(2 * RaftEndpoint.REQUEST_TIMEOUT_MILLIS);

    assertThat(leader.getEntries()).doesNotContain("unsynced");
    group.setSyncDelay(followerIds.getLast(), Duration.ZERO);
    group.waitForConvergence();
  }

  @Test
  void commitsAndRefillsAControllerWhileMessagesAreLost() throws IOException {
    group.stopController(followerIds.getFirst());
    group.eraseDisk(followerIds.getFirst());
    group.commitEntries(3 * ControllerGroup.SNAPSHOT_INTERVAL);
    group.setLossRatio(0.05);

    group.startAll();
    group.commitEntries(20);

    group.waitForConvergence();
  }

  @Test
  void stopsAnIdleLeaderWhoseDataDirectoryIsDeleted() throws IOException {
    group.eraseDisk(leaderId);

    waitUntil("the leader stops", () -> leader.findFatalException().isPresent());
    assertThat(leader.findFatalException().orElseThrow())
        .hasMessageContaining(group.getSettings(leaderId).getStorageDirectory().toString());
    assertThat(leader.isInQuorum()).isFalse();
    group.commitEntries(3);
    group.stopController(leaderId);
    group.startAll();
    group.waitForConvergence();
  }

  @Test
  void acknowledgesNoEntryInADeletedSegment() throws IOException {
    group.stopController(followerIds.getFirst());
    Files.delete(group.getRaftDirectory(followerIds.getLast()).findOpenSegment().orElseThrow());

    leader.submitEntry("unlinked");

    waitUntil(
        "the leader commits or loses its majority",
        () -> !leader.isInQuorum() || leader.getEntries().contains("unlinked"));
    assertThat(leader.getEntries()).doesNotContain("unlinked");
    group.startAll();
    group.waitForConvergence();
  }

  @Test
  void refillsADeletedLogDirectoryWhileIdle() throws IOException {
    Path logDirectory = group.getLogDirectory(followerIds.getFirst());

    group.deleteAtomically(logDirectory);

    waitUntil("the log is recreated", () -> Files.exists(logDirectory));
    group.waitForConvergence();
  }
}
