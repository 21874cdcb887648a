package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static io.ecstream.server.consensus.ControllerGroup.WITNESS_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.consensus.ControllerNetwork.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Under seeded faults of processes, links and disks, every controller applies a prefix of one
 * history, and the group converges afterward. {@code -Draft.seed.count} sets the number of runs.
 */
class RaftSimulationTest {
  @Test
  void keepsOneHistoryUnderSeededFaults() {
    runSeeds(/* declaresLosses= */ false);
  }

  /** The declared controller may be stopped, partitioned or running, and returns with any disk. */
  @Test
  void keepsOneHistoryWhileTheUnreliableDiskIsDeclaredLost() {
    runSeeds(/* declaresLosses= */ true);
  }

  private static void runSeeds(boolean declaresLosses) {
    List<String> failures =
        LongStream.range(0, Long.getLong("raft.seed.count", 300))
            .parallel()
            .mapToObj(seed -> runSeed(seed, declaresLosses))
            .filter(failure -> !failure.isEmpty())
            .toList();

    assertThat(failures.stream().limit(3)).as("%d failed seeds", failures.size()).isEmpty();
  }

  /** Returns the failure, or "". */
  private static String runSeed(long seed, boolean declaresLosses) {
    try {
      new Run(seed).runFaultsAndConverge(declaresLosses);
      return "";
    } catch (AssertionError | RuntimeException e) {
      return "seed " + seed + ": " + e;
    }
  }

  private static final class Run {
    private static final int STEP_COUNT = 3000;
    private static final Duration STEP_DURATION = Duration.ofMillis(2);

    private final ControllerGroup group;
    private final RandomGenerator random;

    /** Only this controller's disk is erased or rolled back. */
    private final String unreliableDiskId;

    private final boolean hasWitnesses;
    private final List<String> history = new ArrayList<>();
    private long historyTerm;

    Run(long seed) {
      group = new ControllerGroup(seed);
      random = group.random;
      unreliableDiskId = pickControllerId();
      hasWitnesses = random.nextBoolean();
    }

    void runFaultsAndConverge(boolean declaresLosses) {
      List<Runnable> mix = new ArrayList<>(List.of(this::repairAllFaults));
      for (Runnable fault : listFaults()) {
        mix.addAll(Collections.nCopies(List.of(0, 0, 1, 4).get(random.nextInt(4)), fault));
      }
      if (declaresLosses) {
        mix.addAll(Collections.nCopies(2, this::restartWithoutUnreliableDisk));
        mix.addAll(Collections.nCopies(2, this::declareUnreliableDiskLost));
      }
      int meanGapStepCount = 5 << random.nextInt(5);
      group.backUpDisk(unreliableDiskId);
      group.startAll();
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextInt(meanGapStepCount) == 0) {
          mix.get(random.nextInt(mix.size())).run();
        }
        if (random.nextInt(3) == 0) {
          for (var entry : group.running.entrySet()) {
            entry.getValue().submitEntry(entry.getKey() + "/" + step);
          }
        }
        if (hasWitnesses && step % 10 == 0) {
          group.reportHistory(WITNESS_IDS, history, historyTerm);
        }
        group.scheduler.runFor(STEP_DURATION);
        verifyHistories();
      }
      repairAllFaults();
      group.scheduler.runFor(Duration.ofSeconds(1));
      group.waitForConvergence();
      assertThat(group.getCommittedEntries()).hasSizeGreaterThan(history.size());
      verifyHistories();
    }

    private List<Runnable> listFaults() {
      return List.of(
          this::repairAllFaults,
          group::startAll,
          () -> stopController(pickControllerId(), random.nextBoolean()),
          () -> restartController(pickControllerId()),
          () -> CONTROLLER_IDS.forEach(this::restartController),
          this::replaceDisk,
          () -> group.backUpDisk(unreliableDiskId),
          () -> group.network.setLink(pickControllerId(), pickControllerId(), drawLink()),
          () -> group.network.setAllLinks(drawLink()),
          () -> group.network.setOutput(pickControllerId(), Link.BLOCKED),
          () -> group.findLeaderId().ifPresent(this::isolateController),
          () -> group.running.keySet().forEach(this::drawDiskFailures),
          () -> group.running.values().forEach(this::drawPause),
          () -> group.running.values().forEach(this::drawDiskDelay));
    }

    private void verifyHistories() {
      for (var controller : group.running.entrySet()) {
        List<String> entries = controller.getValue().getEntries();
        int commonCount = Math.min(entries.size(), history.size());
        if (!entries.subList(0, commonCount).equals(history.subList(0, commonCount))) {
          throw new AssertionError(controller.getKey() + " contradicts the history");
        }
        if (entries.size() > commonCount) {
          history.addAll(entries.subList(commonCount, entries.size()));
          historyTerm = controller.getValue().consensus.getAppliedTerm();
        }
      }
    }

    private void repairAllFaults() {
      group.network.setAllLinks(Link.HEALTHY);
      CONTROLLER_IDS.forEach(nodeId -> group.getDisk(nodeId).setFailureProbabilities(0, 0));
      group.startAll();
      for (TestController controller : group.running.values()) {
        controller.process.setPaused(false);
        controller.process.setDiskDelayNanos(0);
      }
    }

    private void stopController(String nodeId, boolean losesPower) {
      if (group.running.containsKey(nodeId)) {
        group.stopController(nodeId);
      }
      if (losesPower) {
        group.getDisk(nodeId).losePower();
      }
      // A recovery fails on a failing disk.
      group.getDisk(nodeId).setFailureProbabilities(0, 0);
    }

    private void restartController(String nodeId) {
      stopController(nodeId, /* losesPower= */ true);
      group.startController(nodeId);
    }

    private void restartWithoutUnreliableDisk() {
      stopController(unreliableDiskId, /* losesPower= */ true);
      ControllerGroup.listFollowerIds(unreliableDiskId).forEach(this::restartController);
      declareUnreliableDiskLost();
    }

    private void declareUnreliableDiskLost() {
      ControllerGroup.listFollowerIds(unreliableDiskId).stream()
          .filter(group.running::containsKey)
          .forEach(nodeId -> group.getController(nodeId).declareLost(unreliableDiskId));
    }

    private void replaceDisk() {
      stopController(unreliableDiskId, /* losesPower= */ false);
      if (random.nextBoolean()) {
        group.eraseDisk(unreliableDiskId);
      } else {
        group.restoreDisk(unreliableDiskId);
      }
      group.startController(unreliableDiskId);
    }

    /** Ends the other network faults, so that the other two controllers can elect a leader. */
    private void isolateController(String nodeId) {
      group.network.setAllLinks(Link.HEALTHY);
      group.network.setInput(nodeId, Link.BLOCKED);
      group.network.setOutput(nodeId, Link.BLOCKED);
    }

    private void drawDiskFailures(String nodeId) {
      double probability = random.nextInt(3) == 0 ? 0.05 : 0;
      group.getDisk(nodeId).setFailureProbabilities(probability, probability);
    }

    private void drawPause(TestController controller) {
      controller.process.setPaused(random.nextInt(3) == 0);
    }

    private void drawDiskDelay(TestController controller) {
      controller.process.setDiskDelayNanos(random.nextLong(1_000_000L << random.nextInt(9)));
    }

    private Link drawLink() {
      return new Link(
          Duration.ZERO,
          Duration.ofMillis(1L << random.nextInt(9)),
          List.of(0.0, 0.1, 0.5, 1.0).get(random.nextInt(4)));
    }

    private String pickControllerId() {
      return CONTROLLER_IDS.get(random.nextInt(CONTROLLER_IDS.size()));
    }
  }
}
