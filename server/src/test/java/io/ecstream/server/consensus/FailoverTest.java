package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.consensus.ControllerNetwork.Link;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a group with a round trip of 2 ms replaces its leader, and how long commits then pause. */
class FailoverTest {
  private static final int SEED_COUNT = 20;
  private static final long MAX_GAP_MILLIS = 60;
  private static final long HANG_NANOS = Duration.ofHours(1).toNanos();
  private static final Link SLOW_LINK = Link.ofDelay(Duration.ofMillis(150));

  enum Fault {
    KILL,
    PAUSE,
    BLOCKED_INPUT,
    BLOCKED_OUTPUT,
    SLOW_INPUT,
    SLOW_OUTPUT,
    FAILING_DISK,
    SLOW_DISK
  }

  @ParameterizedTest
  @EnumSource
  void pausesCommitsForAtMost60MillisThroughAFaultOfTheLeader(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControllerGroup group = startGroup(seed, Link.HEALTHY);
      String leaderId = group.waitForLeader();
      measureLongestGapMillis(group, listFollowerIds(leaderId), 20 + seed);

      startFault(group, leaderId, fault);

      assertThat(measureLongestGapMillis(group, listFollowerIds(leaderId), 500))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(MAX_GAP_MILLIS);
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheTermThroughAFaultOfAFollowerAndItsEnd(Fault fault) {
    ControllerGroup group = startGroup(1, Link.HEALTHY);
    String leaderId = group.waitForLeader();
    long term = group.getController(leaderId).consensus.getAppliedTerm();
    String followerId = listFollowerIds(leaderId).getFirst();

    startFault(group, followerId, fault);
    long gapMillis = measureLongestGapMillis(group, List.of(leaderId), 1000);
    group.network.setAllLinks(Link.HEALTHY);
    group.getDisk(followerId).setFailureProbabilities(0, 0);
    group.startAll();
    group.getController(followerId).process.setPaused(false);
    group.getController(followerId).process.setDiskDelayNanos(0);
    group.waitForConvergence();

    assertThat(gapMillis).isLessThan(10);
    assertThat(group.getController(leaderId).consensus.getAppliedTerm()).isEqualTo(term);
  }

  @Test
  void electsALeaderWithin20MillisOfADisconnection() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControllerGroup group = startGroup(seed, Link.HEALTHY);

      group.stopController(group.waitForLeader());
      group.scheduler.runFor(Duration.ofMillis(20));

      assertThat(group.findLeaderId()).as("seed %d", seed).isPresent();
    }
  }

  @Test
  void keepsTheTermThroughAPauseOfBothFollowers() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControllerGroup group = startGroup(seed, Link.HEALTHY);
      String leaderId = group.waitForLeader();
      long term = group.getController(leaderId).consensus.getAppliedTerm();

      listFollowerIds(leaderId).forEach(id -> group.getController(id).process.setPaused(true));
      group.scheduler.runFor(Duration.ofSeconds(1));
      listFollowerIds(leaderId).forEach(id -> group.getController(id).process.setPaused(false));
      group.scheduler.runFor(Duration.ofMillis(200));

      group.waitForConvergence();
      assertThat(group.getController(leaderId).consensus.getAppliedTerm())
          .as("seed %d", seed)
          .isEqualTo(term);
    }
  }

  @Test
  void replacesALeaderWhoseLinkSlowsDownGradually() {
    ControllerGroup group = startGroup(1, Link.HEALTHY);
    String leaderId = group.waitForLeader();

    for (int delayMillis = 1; delayMillis <= 50; delayMillis++) {
      group.network.setOutput(leaderId, Link.ofDelay(Duration.ofMillis(delayMillis)));
      group.scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(group.waitForLeader()).isNotEqualTo(leaderId);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40, 100})
  void keepsItsLeaderIfEveryLinkIsSlow(int delayMillis) {
    ControllerGroup group = startGroup(1, Link.ofDelay(Duration.ofMillis(delayMillis)));
    TestController leader = group.getController(group.waitForLeader());
    long term = leader.consensus.getAppliedTerm();

    group.scheduler.runFor(Duration.ofSeconds(10));

    group.waitForConvergence();
    assertThat(leader.consensus.getAppliedTerm()).isEqualTo(term);
  }

  @Test
  void electsALeaderIfEverySyncTakesHalfASecond() {
    ControllerGroup group = startGroup(1, Link.HEALTHY);
    group.running.values().forEach(controller -> controller.process.setDiskDelayNanos(500_000_000));

    group.stopController(group.waitForLeader());

    group.scheduler.runFor(Duration.ofMillis(1100));
    assertThat(group.findLeaderId()).isPresent();
    group.waitForConvergence();
  }

  @Test
  void replacesALeaderWithAHungDiskThatReachesOnlyOneFollower() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControllerGroup group = startGroup(seed, Link.HEALTHY);
      String leaderId = group.waitForLeader();
      List<String> followerIds = listFollowerIds(leaderId);
      group.getController(leaderId).process.setDiskDelayNanos(HANG_NANOS);
      group.network.setLink(leaderId, followerIds.get(seed % 2), Link.BLOCKED);
      group.network.setLink(followerIds.get(seed % 2), leaderId, Link.BLOCKED);

      assertThat(measureLongestGapMillis(group, followerIds, 2000))
          .as("seed %d", seed)
          .isLessThan(500);
    }
  }

  /** The hung controller has the longest log in memory, so only it can be elected. */
  @Test
  void electsAControllerWithAHungDiskAfterItsPeersRestartInTurn() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControllerGroup group = startGroup(seed, Link.HEALTHY);
      String leaderId = group.waitForLeader();
      TestController leader = group.getController(leaderId);
      leader.process.setDiskDelayNanos(HANG_NANOS);
      listFollowerIds(leaderId).forEach(group::stopController);
      leader.submitEntry("uncommitted");

      group.startController(listFollowerIds(leaderId).getFirst());
      for (int round = 0; round < 100; round++) {
        group.reportHistory(ControllerGroup.WITNESS_IDS, group.getCommittedEntries(), 1);
        group.scheduler.runFor(Duration.ofMillis(20));
      }
      group.startAll();

      group.commitEntries(1);
    }
  }

  /** The timeouts have recovered from the first election when it returns. */
  private static ControllerGroup startGroup(long seed, Link link) {
    ControllerGroup group = new ControllerGroup(seed);
    group.network.setAllLinks(link);
    group.startAll();
    group.waitForConvergence();
    group.scheduler.runFor(Duration.ofSeconds(2));
    return group;
  }

  private static void startFault(ControllerGroup group, String nodeId, Fault fault) {
    switch (fault) {
      case KILL -> group.stopController(nodeId);
      case PAUSE -> group.getController(nodeId).process.setPaused(true);
      case BLOCKED_INPUT -> group.network.setInput(nodeId, Link.BLOCKED);
      case BLOCKED_OUTPUT -> group.network.setOutput(nodeId, Link.BLOCKED);
      case SLOW_INPUT -> group.network.setInput(nodeId, SLOW_LINK);
      case SLOW_OUTPUT -> group.network.setOutput(nodeId, SLOW_LINK);
      case FAILING_DISK -> group.getDisk(nodeId).setFailureProbabilities(0, 1);
      case SLOW_DISK -> group.getController(nodeId).process.setDiskDelayNanos(500_000_000);
    }
  }

  /** Submits an entry to every controller in each millisecond, and observes {@code nodeIds}. */
  private static long measureLongestGapMillis(
      ControllerGroup group, List<String> nodeIds, int durationMillis) {
    long longestGapMillis = 0;
    long gapMillis = 0;
    int appliedCount = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      group.running.values().forEach(controller -> controller.submitEntry("load"));
      group.scheduler.runFor(Duration.ofMillis(1));
      longestGapMillis = Math.max(longestGapMillis, ++gapMillis);
      for (String nodeId : nodeIds) {
        if (group.getController(nodeId).getEntries().size() > appliedCount) {
          appliedCount = group.getController(nodeId).getEntries().size();
          gapMillis = 0;
        }
      }
    }
    return longestGapMillis;
  }
}
