package io.ecstream.server.simulation;

import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.sink.SinkRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sends changes of the model to a random sink. A call that fails is not repeated. */
final class ModelChanges {
  private ModelChanges() {}

  static void sendChange(SimulatedCluster cluster, ChangeKind kind, int token) {
    switch (kind) {
      case CHANGE_KIND_IMPORT -> importModel(cluster, token);
      case CHANGE_KIND_ROLLBACK -> rollBackModel(cluster, token);
      case CHANGE_KIND_JOB_UPDATE -> updateJob(cluster, token);
      default -> throw new IllegalArgumentException("unsupported kind " + kind);
    }
  }

  /** Runs the cluster for a second, and returns the response or the error of {@code sink}. */
  static Object updateJob(SimulatedCluster cluster, SimulatedNode sink, UpdateJobRequest request) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<ChangeResponse> call = new ClientCall<>(cluster, sink, outcomes::add, outcomes::add);
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().updateJob(request, call));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    return outcomes.getFirst();
  }

  private static void importModel(SimulatedCluster cluster, int token) {
    List<Double> weights =
        cluster.random.doubles(cluster.config.job().getFeatureCount()).boxed().toList();
    ImportModelRequest request =
        ImportModelRequest.newBuilder()
            .setImportToken(token)
            .setJobEpoch(cluster.history.getState().getOrder().getJobEpoch())
            .setCoefficients(Coefficients.newBuilder().addAllWeights(weights))
            .build();
    ClientCall<ImportModelResponse> call = createCall(cluster);
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().importModel(request, call));
  }

  private static void rollBackModel(SimulatedCluster cluster, int token) {
    RollBackModelRequest request =
        RollBackModelRequest.newBuilder().setModelVersion(0).setChangeToken(token).build();
    ClientCall<ChangeResponse> call = createCall(cluster);
    call.sendToServer(
        SinkRole.class, role -> role.getChangeRequests().rollBackModel(request, call));
  }

  /** Changes the optimizer, and the offset of every feature. */
  private static void updateJob(SimulatedCluster cluster, int token) {
    Job first = cluster.config.job();
    List<Feature> features =
        first.features().stream()
            .map(
                feature ->
                    new Feature(feature.name(), cluster.random.nextGaussian(), feature.scale()))
            .toList();
    Job job =
        new Job(
            features,
            Collections.nCopies(features.size(), 0.0),
            0,
            first.loss(),
            Scenario.drawJob(cluster.random).optimizer(),
            first.maxBatchEvents());
    UpdateJobRequest request =
        UpdateJobRequest.newBuilder()
            .setJobFile(JobFile.format(job))
            .setExpectedJobEpoch(cluster.history.getState().getOrder().getJobEpoch())
            .setChangeToken(token)
            .build();
    ClientCall<ChangeResponse> call = createCall(cluster);
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().updateJob(request, call));
  }

  private static <T> ClientCall<T> createCall(SimulatedCluster cluster) {
    return new ClientCall<>(cluster, cluster.pickNode(NodeRole.SINK), _ -> {}, _ -> {});
  }
}
