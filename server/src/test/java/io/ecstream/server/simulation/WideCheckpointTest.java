package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.sink.SinkRole;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The job has the largest possible model. */
final class WideCheckpointTest {
  private static final int FEATURE_COUNT = 16_384;

  private final ClusterConfig config =
      new ClusterConfig(
          "simulation",
          new Job(
              IntStream.range(0, FEATURE_COUNT)
                  .mapToObj(index -> new Feature("x" + index, 0, 1))
                  .toList(),
              Collections.nCopies(FEATURE_COUNT, 0.0),
              0,
              Loss.LOGISTIC,
              OptimizerSettings.createDefaults(OptimizerSettings.Type.ADAPTIVE),
              10),
          2,
          1,
          List.of("default"),
          Settings.DEFAULTS,
          null,
          ScriptedRun.createNodes(2));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new Scenario(Scenario.Kind.CHAOS, config, Scenario.UNREACHED_QUEUE_BYTES));

  @Test
  void aCheckpointPassesChangesThatFinishTogetherAndKeepsTheirVersions() {
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    for (int token = 1; token <= 3; token++) {
      setFrozen(token);
    }
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(cluster.history.getState().getOrder().getCheckpoint().getNextBatch()).isEqualTo(3);
    assertThat(cluster.history.getState().getModelHistory().listModels())
        .filteredOn(saved -> saved.getReason() != Reason.REASON_PERIODIC)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  private void setFrozen(int token) {
    FreezeModelRequest request =
        FreezeModelRequest.newBuilder().setIsFrozen(token % 2 == 1).setChangeToken(token).build();
    ClientCall<ChangeResponse> call =
        new ClientCall<>(cluster, cluster.getNodes(NodeRole.SINK).getFirst(), _ -> {}, _ -> {});
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().freezeModel(request, call));
  }
}
