package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.ConsensusControl;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers "a" and "b" of the controller "leader", polled every 10 ms. */
class LeaderFailureDetectorTest {
  private final Map<String, LeaderFailureDetector> detectors = new TreeMap<>();
  private long lastIndexOfB = 7;
  private boolean isLeaderConnected = true;
  private long nowNanos;

  /** Includes the offset between the clocks. */
  private long delayNanos = -7_000_000_000L;

  @BeforeEach
  void startFollowers() {
    addFollower("a", "b");
    addFollower("b", "a");
    assertThat(collectCandidates(100, "a", "b")).isEmpty();
  }

  @Test
  void oneFollowerStandsOnceAfterTheHeartbeatTimeout() {
    assertThat(collectCandidates(40)).isEmpty();
    assertThat(collectCandidates(20)).containsExactly("a");
    assertThat(collectCandidates(500)).isEmpty();
    assertThat(detectors.values())
        .noneMatch(detector -> detector.isBeingReplaced("leader", nowNanos));
  }

  @Test
  void theLongerLogStandsAsSoonAsTheLeaderDisconnects() {
    lastIndexOfB++;
    isLeaderConnected = false;

    assertThat(collectCandidates(20)).containsExactly("b");
  }

  @Test
  void keepsALeaderThatTheOtherFollowerHears() {
    assertThat(collectCandidates(500, "b")).isEmpty();
    assertThat(detectors.values())
        .noneMatch(detector -> detector.isBeingReplaced("leader", nowNanos));
  }

  @Test
  void ignoresAPauseOfTheFollowers() {
    nowNanos += 1_000_000_000;

    assertThat(collectCandidates(30)).isEmpty();
  }

  @Test
  void doublesTheTimeoutAfterANeedlessSuspicion() {
    assertThat(collectCandidates(50)).isEmpty();
    assertThat(collectCandidates(100, "a", "b")).isEmpty();

    assertThat(collectCandidates(80)).isEmpty();
    assertThat(collectCandidates(30)).containsExactly("a");
  }

  @Test
  void replacesALeaderWhoseMessagesQueue() {
    List<String> candidateIds = new ArrayList<>();
    for (int poll = 0; poll < 7; poll++) {
      delayNanos += 9_000_000;
      candidateIds.addAll(collectCandidates(10, "a", "b"));
    }

    assertThat(candidateIds).containsExactly("a");
    assertThat(detectors.values())
        .allMatch(detector -> detector.isBeingReplaced("leader", nowNanos));
  }

  @Test
  void toleratesTheDriftOfTheLeadersClock() {
    for (int second = 0; second < 600; second++) {
      delayNanos += 500_000;
      assertThat(collectCandidates(1000, "a", "b")).isEmpty();
    }
  }

  private void addFollower(String nodeId, String peerId) {
    detectors.put(
        nodeId,
        new LeaderFailureDetector(
            nodeId,
            List.of("leader", peerId),
            _ -> isLeaderConnected,
            (receiverId, message) -> {
              LeaderFailureDetector receiver = detectors.get(receiverId);
              if (receiver != null) {
                receiver.handleMessage(nodeId, message.build(), nowNanos);
              }
            }));
  }

  private List<String> collectCandidates(int durationMillis, String... heartbeatReceiverIds) {
    List<String> candidateIds = new ArrayList<>();
    for (int millis = 0; millis < durationMillis; millis += 10) {
      nowNanos += 10_000_000;
      detectors.forEach(
          (nodeId, detector) -> {
            if (List.of(heartbeatReceiverIds).contains(nodeId)) {
              detector.handleMessage(
                  "leader",
                  ConsensusControl.newBuilder().setSentNanos(nowNanos - delayNanos).build(),
                  nowNanos);
            }
            long lastIndex = nodeId.equals("b") ? lastIndexOfB : 7;
            if (detector.checkLeader(new LeaderContact("leader", 1, lastIndex), nowNanos)) {
              candidateIds.add(nodeId);
            }
          });
    }
    return candidateIds;
  }
}
