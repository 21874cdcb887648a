package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.JobFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first job is dense, and the update has the default 20 hash bits, which need 160 MiB. */
final class SinkHeapTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1), ScriptedRun.createScenario(ScriptedRun.createNodes(2)));

  @BeforeEach
  void startNodes() {
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(3));
  }

  @Test
  void refusesAJobThatDoesNotFitAnotherSink() {
    restartWithSmallHeap();

    assertThat(updateJob().toString()).contains("160 MiB", "sink-1 has 128 MiB");
  }

  @Test
  void aSinkRefusesToStartIfTheLatestJobDoesNotFit() {
    assertThat(updateJob()).isInstanceOf(ChangeResponse.class);

    assertThatThrownBy(this::restartWithSmallHeap).hasStackTraceContaining("this one has 128 MiB");
  }

  private void restartWithSmallHeap() {
    SimulatedNode sink = cluster.getNode("sink-1");
    sink.crash();
    sink.setMaxResultIndexBytes((128 << 20) / Environment.RESULT_INDEX_HEAP_DIVISOR);
    sink.start();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }

  /** Returns the response or the error of sink-0. */
  private Object updateJob() {
    Job first = cluster.config.job();
    List<Feature> features = new ArrayList<>(first.features());
    features.add(Feature.createHashed("customer", 0));
    Job job =
        new Job(
            features,
            Collections.nCopies(features.size(), 0.0),
            0,
            first.loss(),
            first.optimizer(),
            first.maxBatchEvents());
    UpdateJobRequest request =
        UpdateJobRequest.newBuilder().setChangeToken(1).setJobFile(JobFile.format(job)).build();
    return ModelChanges.updateJob(cluster, cluster.getNode("sink-0"), request);
  }
}
