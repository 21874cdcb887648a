package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Imports and exports models on either sink, and checks the answers. */
final class ModelAdministrator implements Administrator {
  private static final long MAX_CALL_GAP_NANOS = 400_000_000;

  /** Within the number of imports whose repetition the cluster recognizes. */
  private static final int MAX_IMPORT_COUNT = 16;

  private final SimulatedCluster cluster;
  private @Nullable ImportModelRequest unansweredImport;
  private final List<Coefficients> refusedImports = new ArrayList<>();
  private int importCount;
  private boolean isStopped;

  ModelAdministrator(SimulatedCluster cluster) {
    this.cluster = cluster;
    makeCalls();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return unansweredImport == null;
  }

  private void makeCalls() {
    if (!isStopped
        && isFinished()
        && importCount < MAX_IMPORT_COUNT
        && !cluster.config.job().hasHashedColumns()
        && cluster.random.nextInt(4) == 0) {
      importCount++;
      Coefficients.Builder coefficients =
          Coefficients.newBuilder()
              .addAllWeights(
                  cluster.random.doubles(cluster.config.job().getFeatureCount()).boxed().toList())
              .setIntercept(cluster.random.nextGaussian());
      unansweredImport =
          ImportModelRequest.newBuilder()
              .setCoefficients(coefficients)
              .setImportToken(importCount)
              .build();
    }
    if (unansweredImport != null) {
      importModel(unansweredImport);
    }
    exportModel();
    refusedImports.forEach(cluster.history.getExpectedResults()::verifyRefusedImport);
    cluster.scheduler.schedule(cluster.random.nextLong(MAX_CALL_GAP_NANOS), this::makeCalls);
  }

  private void importModel(ImportModelRequest request) {
    ClientCall<ImportModelResponse> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> {
              cluster
                  .history
                  .getExpectedResults()
                  .verifyImport(request.getCoefficients(), response.getBatch());
              if (request.equals(unansweredImport)) {
                unansweredImport = null;
              }
            },
            status -> {
              // The token of a refused import stays refused.
              if (status.getCode() == Status.Code.OUT_OF_RANGE
                  && request.equals(unansweredImport)) {
                Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
                    cluster.config.settings().maxBacklogBytes()
                        < Settings.DEFAULTS.maxBacklogBytes(),
                    () -> "an import is refused although no run reaches the default backlog bound");
                refusedImports.add(request.getCoefficients());
                unansweredImport = null;
              }
            });
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().importModel(request, call));
  }

  private void exportModel() {
    long committedBatchCount = cluster.history.getState().getOrder().getNextBatch();
    ClientCall<ExportModelResponse> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response ->
                cluster.history.getExpectedResults().verifyExport(response, committedBatchCount),
            status -> {});
    call.sendToServer(
        SinkRole.class,
        role ->
            role.getHistoryRequests().exportModel(ExportModelRequest.getDefaultInstance(), call));
  }
}
