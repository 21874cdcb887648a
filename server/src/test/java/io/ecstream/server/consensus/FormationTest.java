package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers without a log form a cluster only if a majority of their disks is formatted. */
class FormationTest {
  private final ControllerGroup group = new ControllerGroup(1);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void refusesUnformattedDisksUntilTheyAreFormatted(int unformattedCount) {
    List<String> unformattedIds = CONTROLLER_IDS.subList(0, unformattedCount);
    unformattedIds.forEach(group::eraseDisk);

    // A refused start writes log files, which must not count as formatted at the next start.
    for (int startCount = 0; startCount < 2; startCount++) {
      group.startAll();
      group.scheduler.runFor(Duration.ofSeconds(3));
      for (TestController controller : group.running.values()) {
        assertThat(controller.isInQuorum()).isFalse();
        assertThat(controller.consensus.isWaitingForWitnesses()).isFalse();
        assertThat(controller.consensus.findRefusal().orElseThrow())
            .contains(unformattedIds + " are not formatted", "ecstream cluster format");
      }
      group.stopAll();
    }

    CONTROLLER_IDS.forEach(group::formatDisk);
    group.startAll();
    group.waitForConvergence();
  }

  @Test
  void formsAClusterWithOneUnformattedDisk() {
    group.eraseDisk("controller-0");

    group.startAll();

    group.waitForConvergence();
    assertThat(group.getController("controller-0").consensus.findRefusal()).isEmpty();
  }

  @Test
  void keepsTheMarkerUntilTheTermIsSyncedAcrossPowerLosses() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      ControllerGroup seededGroup = new ControllerGroup(seed);
      for (int lossCount = 0; lossCount < 3; lossCount++) {
        seededGroup.startAll();
        seededGroup.scheduler.runFor(Duration.ofNanos(seededGroup.random.nextLong(50_000_000)));
        seededGroup.stopAll();
        CONTROLLER_IDS.forEach(nodeId -> seededGroup.getDisk(nodeId).losePower());
      }

      seededGroup.startAll();
      seededGroup.waitForConvergence();

      seededGroup.stopAll();
      for (String nodeId : CONTROLLER_IDS) {
        RaftLog log =
            new LogFiles(seededGroup.getDisk(nodeId), ControllerGroup.CONFIG.clusterId())
                .recoverLog();
        assertThat(log.startWrite().orElseThrow().getIsFormatted()).isFalse();
      }
    }
  }

  @Test
  void countsFormattedReplacementDisksAsLostDisks() {
    group.startAll();
    group.waitForConvergence();
    group.stopAll();
    for (String nodeId : CONTROLLER_IDS.subList(0, 2)) {
      group.eraseDisk(nodeId);
      group.formatDisk(nodeId);
    }

    group.startAll();
    group.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(group.running.values()).noneMatch(TestController::isInQuorum);
    group.reportUntilElection(ControllerGroup.WITNESS_IDS);
    group.waitForConvergence();
  }
}
