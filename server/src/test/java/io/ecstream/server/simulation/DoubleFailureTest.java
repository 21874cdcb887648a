package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.wire.NodeMessage;
import io.grpc.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both nodes with a copy of some retained data fail at the same moment. */
final class DoubleFailureTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);

  /** A sink writes a result 500 ms after it has computed it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400, 550, 700, 2000})
  void uncommittedResultsSurviveTheCrashOfBothSinksAndTheLossOfOneDisk(int delayMillis) {
    readWithoutCommitting();
    run.runForMillis(delayMillis);

    run.cluster.getNode("sink-0").crash();
    run.destroyNode(run.cluster.getNode("sink-1"));

    readFromCommittedPosition();
  }

  @Test
  void namesTheResultsThatASecondDiskLosesBeforeTheRepair() {
    readWithoutCommitting();
    run.runForMillis(2000);

    run.cluster.getNodes(NodeRole.SINK).forEach(run::destroyNode);
    run.subscriber.setReading(false);
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);

    long position = run.cluster.history.getState().getSubscriptions().getRetainedOffset();
    Status status =
        SinkReader.readUntilError(run.cluster, run.cluster.getNode("sink-0"), "default", position);
    assertThat(status.getCode()).isEqualTo(Status.Code.DATA_LOSS);
    assertThat(status.getDescription())
        .contains("offsets %d to %d".formatted(position, run.getOrder().getNextOffset() - 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void outputResumesWhenEitherHolderReturns(int holderIndex) {
    crashSourceAndSinkWithBothCopies().get(holderIndex).start();
    run.consumeAllResults();
  }

  @Test
  void outputWaitsWithoutAReportedLossWhileBothHoldersAreDown() {
    List<SimulatedNode> holders = crashSourceAndSinkWithBothCopies();
    run.runForMillis(10_000);

    assertThat(run.subscriber.getDurableOffset()).isLessThan(run.getOrder().getNextOffset());
    assertThat(run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK))
        .noneMatch(LossRun::reportsLoss);
    holders.forEach(SimulatedNode::start);
    run.consumeAllResults();
  }

  private void readWithoutCommitting() {
    run.subscriber.stopCommitting();
    run.runForMillis(1200);
    run.finishInput();
    run.consumeAllResults();
    assertThat(run.cluster.history.getState().getSubscriptions().getRetainedOffset())
        .isLessThan(run.getOrder().getNextOffset());
  }

  private void readFromCommittedPosition() {
    run.cluster.getNodes(NodeRole.SINK).forEach(SimulatedNode::start);
    run.subscriber.restartAtCommittedOffset();
    run.consumeAllResults();
  }

  private List<SimulatedNode> crashSourceAndSinkWithBothCopies() {
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    for (SimulatedNode source : run.cluster.getNodes(NodeRole.SOURCE)) {
      source.setMessageFilter(
          message -> message.hasStoreRecord() ? NodeMessage.getDefaultInstance() : message);
    }
    run.runForMillis(500);
    run.finishInput();
    List<SimulatedNode> holders =
        run
            .getOrder()
            .getBatch(run.getOrder().getNextBatch() - 1)
            .getRecord()
            .getHolderIdsList()
            .stream()
            .map(run.cluster::getNode)
            .toList();
    assertThat(holders)
        .extracting(node -> node.config.role())
        .containsExactly(NodeRole.SOURCE, NodeRole.SINK);
    holders.forEach(SimulatedNode::crash);
    run.cluster.getAllNodes().forEach(node -> node.setMessageFilter(message -> message));
    run.cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    return holders;
  }
}
