package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replaces source-1 after the loss of its host. All other witnesses share one host. */
final class LostHostRemovalTest {
  /** The cases of the admission rule in which one host's witnesses suffice. */
  enum AdmissionCase {
    ADMITTED_PEER,
    SOLE_LOG,
    HISTORY_MARKS
  }

  private final ScriptedRun run =
      new ScriptedRun(
          1,
          ScriptedRun.createNodes(2).stream().map(LostHostRemovalTest::assignHost).toList(),
          5_000_000);
  private final MemberTable members = run.cluster.history.getState().getMembers();
  private final SimulatedNode lostSource = run.cluster.getNodes(NodeRole.SOURCE).getLast();
  private final List<SimulatedNode> controllers = run.cluster.getNodes(NodeRole.CONTROLLER);
  private final MemberAdministrator administrator = new MemberAdministrator(run.cluster);

  @Test
  void removesTheLostSourceWhileItIsDown() {
    replaceDestroyedSource();

    waitForRemoval();
  }

  @Test
  void removesTheLostSourceOnceItStartsWithAnEmptyDisk() {
    replaceDestroyedSource();
    lostSource.start();

    waitForRemoval();
  }

  @Test
  void toleratesTheLossOfAControllerAfterTheRemoval() {
    run.destroyNode(lostSource);
    requestReplacement();
    waitForRemoval();

    controllers.getFirst().crash();
    run.runForMillis(200);

    verifyProgress();
  }

  @Test
  void replacesEveryOtherMemberOfTheLastRunningSink() {
    run.finishInput();
    run.consumeAllResults();
    run.runForMillis(1000);
    List.of("source-0", "source-1", "sink-1")
        .forEach(id -> run.destroyNode(run.cluster.getNode(id)));

    List<String> sourceIds = administrator.addNodes(NodeRole.SOURCE, 2, 1);
    run.waitUntil("active sources", () -> sourceIds.stream().allMatch(members::isActive));
    List<String> sinkIds = administrator.addNodes(NodeRole.SINK, 2, 1);
    run.waitUntil("active sinks", () -> sinkIds.stream().allMatch(members::isActive));
    List<String> removedIds = List.of("source-0", "source-1", "sink-0", "sink-1");
    administrator.removeNodes(removedIds);

    run.waitUntil("the removals", () -> removedIds.stream().allMatch(members::isRemoved));
  }

  /** With the longer interval, controller-2 starts with the change in unapplied entries. */
  @ParameterizedTest
  @CsvSource({
    "ADMITTED_PEER, 16",
    "SOLE_LOG, 16",
    "SOLE_LOG, 4096",
    "HISTORY_MARKS, 16",
    "HISTORY_MARKS, 4096"
  })
  void admitsNoShortLogIfOnlyTheRemovedSourceReports(
      AdmissionCase admissionCase, int snapshotInterval) {
    run.cluster.releasedEntries.setSnapshotInterval(snapshotInterval);
    controllers.getLast().restart();
    run.runForMillis(200);
    SimulatedDisk oldDisk = controllers.getFirst().getDisk().copySyncedContent();
    Runnable reconnectSource = isolateNodes("source-1");
    requestReplacement();
    waitForRemoval();
    Runnable reconnectController = isolateNodes("controller-2");
    run.runForMillis(200);
    verifyProgress();

    Runnable reconnectMembers = isolateNodes("source-0", "source-2", "sink-0", "sink-1");
    run.runForMillis(200);
    List<SimulatedDisk> currentDisks = controllers.stream().map(SimulatedNode::getDisk).toList();
    controllers.subList(0, 2).forEach(run::destroyNode);
    // Otherwise the source would exit before its report counts.
    lostSource.setMessageFilter(
        message -> message.hasRemovalNotice() ? message.getDefaultInstanceForType() : message);
    switch (admissionCase) {
      case ADMITTED_PEER -> controllers.getFirst().start(run.cluster.config);
      case SOLE_LOG -> restartWithFirstFile(controllers);
      case HISTORY_MARKS -> {
        controllers.subList(0, 2).forEach(node -> node.replaceDisk(oldDisk.copySyncedContent()));
        restartWithFirstFile(controllers);
        restartWithFirstFile(List.of(lostSource));
      }
    }
    reconnectController.run();
    reconnectSource.run();

    assertThat(run.cluster.scheduler.runUntil(this::hasLeader, Duration.ofSeconds(3)))
        .as("an election of the short log")
        .isFalse();
    for (int index = 0; index < 2; index++) {
      controllers.get(index).crash();
      controllers.get(index).replaceDisk(currentDisks.get(index));
      controllers.get(index).start();
    }
    reconnectMembers.run();
    verifyProgress();
  }

  /** Until controller-2 has the confirmation, source-1 could admit its log by the earlier list. */
  @Test
  void keepsTheEarlierListUntilItsConfirmationIsReleased() {
    long firstEpoch = members.getWitnessList().getEpoch();
    Predicate<Command> isConfirmation =
        command -> command.getMemberReport().getAppliedList().getEpoch() > firstEpoch;
    isolateNodes("source-1");
    dropProposals(isConfirmation);
    administrator.addNodes(NodeRole.SOURCE, 1, 1);
    run.waitUntil("an active source-2", () -> members.isActive("source-2"));

    // Without a session, sink-1 has the new list for over 1 s before its first report.
    dropProposals(_ -> true);
    run.cluster.getNode("sink-1").restart();
    run.runForMillis(2000);
    dropProposals(isConfirmation);
    run.runForMillis(1000);
    Runnable reconnectController = isolateNodes("controller-2");
    dropProposals(_ -> false);
    run.runForMillis(3000);

    assertThat(members.getMembership().getConfirmedList().getEpoch()).isEqualTo(firstEpoch);
    assertThat(members.listEarlierLists()).hasSize(1);
    reconnectController.run();
    run.waitUntil("the end of the earlier list", () -> members.listEarlierLists().isEmpty());
    verifyProgress();
  }

  private void dropProposals(Predicate<Command> isDropped) {
    UnaryOperator<NodeMessage> filter =
        message ->
            Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal())
                    .getCommandList()
                    .getCommandsList()
                    .stream()
                    .anyMatch(isDropped)
                ? NodeMessage.getDefaultInstance()
                : message;
    controllers.forEach(controller -> controller.setMessageFilter(filter));
  }

  private void replaceDestroyedSource() {
    run.finishInput();
    run.consumeAllResults();
    run.destroyNode(lostSource);
    requestReplacement();
    run.runForMillis(3000);
  }

  private void requestReplacement() {
    administrator.addNodes(NodeRole.SOURCE, 1, 1);
    run.waitUntil("an active source-2", () -> members.isActive("source-2"));
    administrator.removeNodes(List.of("source-1"));
  }

  private void restartWithFirstFile(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    nodes.forEach(node -> node.start(run.cluster.config));
  }

  /** Returns the action that ends the partition. */
  private Runnable isolateNodes(String... nodeIds) {
    List<String> ids = List.of(nodeIds);
    return run.cluster.network.addPartition(
        (senderId, receiverId) -> ids.contains(senderId) || ids.contains(receiverId));
  }

  private boolean hasLeader() {
    return controllers.stream()
        .flatMap(node -> node.findInstance().stream())
        .map(instance -> instance.process().getMeterRegistry().get("ecstream.controller.leader"))
        .anyMatch(search -> search.gauge().value() == 1);
  }

  private void verifyProgress() {
    long nextOffset = run.getOrder().getNextOffset();
    run.waitUntil("a new result", () -> run.subscriber.getDurableOffset() > nextOffset);
  }

  private static NodeConfig assignHost(NodeConfig node) {
    return List.of("source-0", "sink-0", "sink-1").contains(node.id())
        ? new NodeConfig(
            node.id(), node.role(), "shared:1", node.apiAddress(), null, node.dataDirectory(), null)
        : node;
  }

  private void waitForRemoval() {
    run.waitUntil("the removal of source-1", () -> members.isRemoved("source-1"));
  }
}
