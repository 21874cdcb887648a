package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.cache.Cache;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.source.RequestPreparer;
import io.ecstream.server.source.SourceRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first job has 1,100 features, so a micro-batch holds only 476 of its 500 events. */
final class WideJobUpdateTest {
  private final ClusterConfig config =
      new ClusterConfig(
          "simulation",
          createJob(1100),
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

  @BeforeEach
  void removeFeatures() {
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(updateJob(0, createJob(2))).isInstanceOf(ChangeResponse.class);
  }

  @Test
  void anUpdateThatRemovesFeaturesCanBeUndone() {
    assertThat(updateJob(1, createJob(1100))).isInstanceOf(ChangeResponse.class);
  }

  @Test
  void aLaterJobMustHoldTheMicroBatchesOfTheFirst() {
    assertThat(updateJob(1, createJob(1200)).toString()).contains("476 events of 1200 features");
  }

  @Test
  void requestsKeepTheirSize() {
    List<JobDescription> responses = new ArrayList<>();
    ClientCall<JobDescription> call =
        new ClientCall<>(cluster, cluster.pickNode(NodeRole.SOURCE), responses::add, _ -> {});
    GetJobRequest request = GetJobRequest.newBuilder().setIsLatest(true).build();
    call.sendToServer(SourceRole.class, role -> role.getJobDescriber().describeJob(request, call));
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(responses.getFirst().getFeaturesCount()).isEqualTo(2);
    assertThat(responses.getFirst().getMaxRequestEvents()).isEqualTo(476);
  }

  @Test
  void aSourceKeepsNoValidatorOfAReplacedJob() {
    SimulatedNode source = cluster.pickNode(NodeRole.SOURCE);
    RequestPreparer preparer =
        ((SourceRole) source.findInstance().orElseThrow().role()).getPreparer();
    ProduceRequest request =
        ProduceRequest.newBuilder().setProducerId("p").setEpoch(1).setOwnerToken(1).build();
    for (long epoch = 1; epoch <= 3; epoch++) {
      assertThat(updateJob(epoch, createJob(2 + (int) epoch))).isInstanceOf(ChangeResponse.class);
      var _ = preparer.prepareRequest(request);
    }

    assertThat(preparer)
        .extracting("validatorCache")
        .returns(1L, cache -> ((Cache<?, ?>) cache).size());
  }

  /** Returns the response or the error. */
  private Object updateJob(long expectedEpoch, Job job) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<ChangeResponse> call =
        new ClientCall<>(cluster, cluster.pickNode(NodeRole.SINK), outcomes::add, outcomes::add);
    UpdateJobRequest request =
        UpdateJobRequest.newBuilder()
            .setChangeToken(expectedEpoch + 1)
            .setExpectedJobEpoch(expectedEpoch)
            .setJobFile(JobFile.format(job))
            .build();
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().updateJob(request, call));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    return outcomes.getFirst();
  }

  private static Job createJob(int featureCount) {
    return Job.withDefaults(
        IntStream.range(0, featureCount)
            .mapToObj(index -> new Feature("x" + index, 0, 1))
            .toList());
  }
}
