package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Controllers start with missing or old disks while events are acknowledged. The simulation fails
 * if two different histories are released.
 */
final class ControllerHistoryTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
  private final List<SimulatedNode> controllers = run.cluster.getNodes(NodeRole.CONTROLLER);
  private final List<SimulatedNode> witnesses =
      run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
  private final Map<SimulatedNode, SimulatedDisk> currentDisks = new HashMap<>();

  /** With a lag of 100 ms, the history marks are older than the end of the short log. */
  @ParameterizedTest
  @CsvSource({"true, 100", "true, 3000", "false, 3000"})
  void admitsNoShortLogAfterAPowerLoss(boolean areDisksEmpty, long lagMillis) {
    SimulatedDisk oldDisk = controllers.getLast().getDisk().copySyncedContent();
    controllers.getLast().crash();
    run.runForMillis(lagMillis);
    controllers.forEach(SimulatedNode::crash);
    witnesses.forEach(SimulatedNode::crash);
    for (SimulatedNode controller : controllers.subList(0, 2)) {
      currentDisks.put(controller, controller.getDisk());
      controller.replaceDisk(areDisksEmpty ? createEmptyDisk() : oldDisk.copySyncedContent());
    }

    controllers.forEach(SimulatedNode::start);
    run.runForMillis(3000);
    witnesses.forEach(SimulatedNode::start);
    run.runForMillis(3000);

    assertThat(controllers).noneMatch(ControllerHistoryTest::isHealthy);
    mountCurrentDisk(controllers.get(0));
    mountCurrentDisk(controllers.get(1));
    verifyProgress();
  }

  @Test
  void admitsNoShortLogWhileRunningWitnessesAreDelayed() {
    controllers.getLast().crash();
    run.runForMillis(500);
    for (SimulatedNode controller : controllers.subList(0, 2)) {
      currentDisks.put(controller, controller.getDisk());
      run.destroyNode(controller);
    }
    setPaused(witnesses, true);

    controllers.forEach(SimulatedNode::start);
    run.runForMillis(3000);
    assertThat(controllers).noneMatch(ControllerHistoryTest::isHealthy);
    setPaused(witnesses, false);
    run.runForMillis(3000);

    assertThat(controllers).noneMatch(ControllerHistoryTest::isHealthy);
    mountCurrentDisk(controllers.getFirst());
    verifyProgress();
  }

  @Test
  void resumesFromOneCompleteLogWithRunningWitnesses() {
    setPaused(witnesses, true);
    run.runForMillis(200);
    controllers.subList(0, 2).forEach(run::destroyNode);
    setPaused(witnesses, false);

    controllers.forEach(SimulatedNode::restart);

    verifyProgress();
  }

  @Test
  void resumesAfterAPowerLossWithOneEmptyDiskAndOneSinkDown() {
    witnesses.forEach(SimulatedNode::crash);
    controllers.forEach(SimulatedNode::crash);
    run.destroyNode(controllers.getFirst());

    controllers.forEach(SimulatedNode::start);
    witnesses.subList(0, witnesses.size() - 1).forEach(SimulatedNode::start);

    verifyProgress();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void resumesWithoutADeclaredControllerAndReadmitsIt(int lostIndex, boolean isDiskErased) {
    SimulatedNode lostController = controllers.get(lostIndex);
    List<SimulatedNode> survivors = restartAllBut(lostController);
    run.runForMillis(3000);
    assertThat(survivors).noneMatch(ControllerHistoryTest::isHealthy);

    survivors.forEach(survivor -> survivor.declareLost(lostController));

    waitForNewResult();
    if (isDiskErased) {
      run.destroyNode(lostController);
    }
    lostController.start();
    verifyProgress();
    survivors.getFirst().crash();
    waitForNewResult();
    run.finishInput();
    run.consumeAllResults();
  }

  /** The lagging controller lacks commits that only the declared one and the replaced disk have. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsNoShortLogAfterADeclaration(boolean isDiskEmpty) {
    SimulatedNode lostController = controllers.getFirst();
    SimulatedNode replacedController = controllers.get(1);
    SimulatedDisk oldDisk = replacedController.getDisk().copySyncedContent();
    controllers.getLast().crash();
    run.runForMillis(3000);
    replacedController.crash();
    replacedController.replaceDisk(isDiskEmpty ? createEmptyDisk() : oldDisk);
    List<SimulatedNode> survivors = restartAllBut(lostController);

    survivors.forEach(survivor -> survivor.declareLost(lostController));

    run.runForMillis(3000);
    assertThat(survivors).noneMatch(ControllerHistoryTest::isHealthy);
    lostController.start();
    verifyProgress();
  }

  /** The marks are older than the end of the lagging log, but newer than the old copy. */
  @Test
  void admitsNoSlightlyShortLogBesideAnOldCopyAfterADeclaration() {
    declareLostBesideACopy(3000);
  }

  @Test
  @ExpectedFailure("no history mark is newer than a copy from the last second")
  void admitsNoSlightlyShortLogBesideARecentCopyAfterADeclaration() {
    declareLostBesideACopy(0);
  }

  @Test
  void resumesBesideALaggingControllerAfterADeclaration() {
    controllers.getLast().crash();
    run.runForMillis(3000);
    List<SimulatedNode> survivors = restartAllBut(controllers.getFirst());

    survivors.forEach(survivor -> survivor.declareLost(controllers.getFirst()));

    waitForNewResult();
  }

  @Test
  void currentControllersAreHealthyBeforeTheWitnessesStart() {
    witnesses.forEach(SimulatedNode::crash);
    run.runForMillis(200);

    controllers.forEach(SimulatedNode::restart);
    run.runForMillis(2000);

    assertThat(controllers).allMatch(ControllerHistoryTest::isHealthy);
  }

  @Test
  void acceptsWitnessesThatNeitherItsFileNorItsLogNames() {
    SimulatedNode controller = controllers.getFirst();
    run.destroyNode(controller);
    controllers.getLast().crash();

    controller.start(
        run.cluster.config.withNodes(
            Stream.concat(
                    controllers.stream().map(node -> node.config),
                    Stream.of(
                        Scenario.createNode(NodeRole.SOURCE, 8, 1),
                        Scenario.createNode(NodeRole.SOURCE, 9, 1),
                        Scenario.createNode(NodeRole.SINK, 8, 1),
                        Scenario.createNode(NodeRole.SINK, 9, 1)))
                .toList()));

    run.waitUntil("a healthy controller", () -> isHealthy(controller));
  }

  /** The last controller stops {@code copyAgeMillis} after the copy, and lacks a commit. */
  private void declareLostBesideACopy(long copyAgeMillis) {
    SimulatedNode lostController = controllers.getFirst();
    SimulatedNode replacedController = controllers.get(1);
    // The witnesses write their marks at the same times, and the next ones follow after 1 s.
    ByteString marks = readHistoryFiles();
    run.waitUntil("the next history mark", () -> !readHistoryFiles().equals(marks));
    run.runForMillis(300);
    SimulatedDisk oldDisk = replacedController.getDisk().copySyncedContent();
    run.runForMillis(copyAgeMillis);
    controllers.getLast().crash();
    long shortEndOffset = run.getOrder().getNextOffset();
    run.waitUntil("a further commit", () -> run.getOrder().getNextOffset() > shortEndOffset);
    replacedController.crash();
    replacedController.replaceDisk(oldDisk);
    List<SimulatedNode> survivors = restartAllBut(lostController);

    survivors.forEach(survivor -> survivor.declareLost(lostController));

    run.runForMillis(3000);
    assertThat(survivors).noneMatch(ControllerHistoryTest::isHealthy);
    lostController.start();
    verifyProgress();
  }

  private ByteString readHistoryFiles() {
    SimulatedDisk disk = witnesses.getFirst().getDisk();
    try {
      ByteString content = ByteString.EMPTY;
      for (String fileName : disk.listFiles()) {
        if (fileName.startsWith("history-")) {
          content =
              content.concat(disk.read(fileName, 0, Math.toIntExact(disk.getFileBytes(fileName))));
        }
      }
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void mountCurrentDisk(SimulatedNode controller) {
    controller.crash();
    controller.replaceDisk(Objects.requireNonNull(currentDisks.get(controller)));
    controller.start();
  }

  /** Kills every node, starts all but {@code lostController}, and returns the other controllers. */
  private List<SimulatedNode> restartAllBut(SimulatedNode lostController) {
    run.cluster.getAllNodes().forEach(SimulatedNode::crash);
    run.cluster.getAllNodes().stream()
        .filter(node -> !node.equals(lostController))
        .forEach(SimulatedNode::start);
    return controllers.stream().filter(node -> !node.equals(lostController)).toList();
  }

  private void waitForNewResult() {
    long nextOffset = run.getOrder().getNextOffset();
    run.waitUntil("a new result", () -> run.subscriber.getDurableOffset() > nextOffset);
  }

  private void verifyProgress() {
    waitForNewResult();
    run.waitUntil(
        "healthy controllers",
        () -> controllers.stream().allMatch(ControllerHistoryTest::isHealthy));
  }

  private SimulatedDisk createEmptyDisk() {
    return new SimulatedDisk(run.cluster.random, SimulatedNode.DISK_BYTES);
  }

  private static void setPaused(List<SimulatedNode> nodes, boolean isPaused) {
    nodes.forEach(node -> node.findInstance().orElseThrow().process().setPaused(isPaused));
  }

  private static boolean isHealthy(SimulatedNode node) {
    return node.findInstance().orElseThrow().role().isHealthy();
  }
}
