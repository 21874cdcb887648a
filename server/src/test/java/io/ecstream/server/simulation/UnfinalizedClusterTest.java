package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has cluster version 5, as during a rolling upgrade. */
final class UnfinalizedClusterTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1), ScriptedRun.createScenario(ScriptedRun.createNodes(2)));

  @BeforeEach
  void startNodes() {
    cluster
        .getNodes(NodeRole.CONTROLLER)
        .forEach(node -> node.setMessageFilter(UnfinalizedClusterTest::lowerVersion));
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(cluster.history.getState().getClusterVersion()).isEqualTo(ClusterVersion.V5);
  }

  @Test
  void refusesAJobWithChallengers() {
    Job job = cluster.config.job();
    Challenger challenger = new Challenger("other", OptimizerSettings.DEFAULTS);

    assertThat(updateJob(1, job.withChallengers(List.of(challenger))).toString())
        .contains("INVALID_ARGUMENT", "finalize-upgrade");
    assertThat(updateJob(2, job)).isInstanceOf(ChangeResponse.class);
  }

  @Test
  void refusesToFinalizeUntilItsSinkReachesEnoughProcessors() {
    cluster.network.closeBlockedConnections();
    Runnable heal =
        cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.equals("sink-0") && receiverId.startsWith("processor"));

    assertThat(finalizeUpgrade().toString()).contains("OUT_OF_RANGE", "not connected to sink-0");
    assertThat(cluster.history.getState().getClusterVersion()).isEqualTo(ClusterVersion.V5);

    heal.run();
    assertThat(finalizeUpgrade()).isInstanceOf(FinalizeUpgradeResponse.class);
  }

  private Object finalizeUpgrade() {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<FinalizeUpgradeResponse> call =
        new ClientCall<>(cluster, cluster.getNode("sink-0"), outcomes::add, outcomes::add);
    call.sendToServer(SinkRole.class, role -> role.getUpgradeRequests().finalizeUpgrade(call));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    return outcomes.getFirst();
  }

  /** Returns the response or the error. */
  private Object updateJob(long token, Job job) {
    UpdateJobRequest request =
        UpdateJobRequest.newBuilder().setChangeToken(token).setJobFile(JobFile.format(job)).build();
    return ModelChanges.updateJob(cluster, cluster.pickNode(NodeRole.SINK), request);
  }

  private static NodeMessage lowerVersion(NodeMessage message) {
    Proposal.Builder proposal =
        Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal()).toBuilder();
    if (!proposal.hasOpenSession()) {
      return message;
    }
    proposal.getOpenSessionBuilder().getDefinitionBuilder().setFormatVersion(ClusterVersion.V5);
    NodeMessage.Builder lowered = message.toBuilder();
    lowered.getProposeBuilder().setProposal(proposal.build().toByteString());
    return lowered.build();
  }
}
