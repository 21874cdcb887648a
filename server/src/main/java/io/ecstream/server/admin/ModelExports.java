package io.ecstream.server.admin;

import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Saves an exported version in the history, and then returns it. Runs on the role thread. */
final class ModelExports {
  private static final int MAX_QUEUED_COUNT = 16;

  private record Export(
      ExportModelRequest request,
      Checkpoint saved,
      Job job,
      Responder<ExportModelResponse> responder) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final SinkTables tables;
  private final MemoryBudget budget;

  /** The exports with hashed weights. Only the first is read, since it can take hundreds of MB. */
  private final Deque<Export> queuedExports = new ArrayDeque<>();

  ModelExports(Environment environment, MetadataReplica replica, SinkTables tables) {
    this.environment = environment;
    this.replica = replica;
    this.tables = tables;
    budget = environment.getMemory().getBudget(MemoryUse.MODEL_TRANSFERS);
  }

  void exportModel(
      ExportModelRequest request, Checkpoint saved, Responder<ExportModelResponse> responder) {
    JobCatalog jobs = replica.getJobs();
    Export export =
        new Export(request, saved, jobs.getLearner(saved.getJobEpoch()).getJob(), responder);
    if (!request.getIncludesJob()
        && !export.job().features().equals(jobs.getLearner(0).getJob().features())) {
      responder.fail(
          Status.INVALID_ARGUMENT.withDescription(
              "the model has other features or another scaling than the cluster's first job; set includes_job, and read them from the response"));
      return;
    }
    tables
        .commands()
        .submitCommand(
            List.of(saved.getModel()),
            Command.newBuilder().setSaveExport(saved),
            outcome -> {
              if (outcome instanceof Outcome.Failed failed) {
                responder.fail(failed.status());
              } else if (export.job().hasHashedColumns()) {
                queueExport(export);
              } else {
                sendResponse(export, createResponse(export, readModel(export)));
              }
            });
  }

  private void queueExport(Export export) {
    if (queuedExports.size() >= MAX_QUEUED_COUNT) {
      export
          .responder()
          .fail(Status.UNAVAILABLE.withDescription("too many exports are in progress"));
      return;
    }
    queuedExports.addLast(export);
    if (queuedExports.size() == 1) {
      startNextExport();
    }
  }

  private void startNextExport() {
    while (!queuedExports.isEmpty()) {
      Export first = queuedExports.removeFirst();
      long byteCount =
          ModelTransfers.estimateExportBytes(
              1L << first.job().hashing().bits(), first.request().getIncludesOptimizerState());
      if (first.responder().isCancelled()) {
        first.responder().fail(Status.CANCELLED);
      } else if (budget.tryAddBytes(byteCount)) {
        queuedExports.addFirst(
            new Export(
                first.request(),
                first.saved(),
                first.job(),
                new ChargedResponder<>(first.responder(), budget, byteCount)));
        break;
      } else {
        first.responder().fail(ModelTransfers.NO_MEMORY);
      }
    }
    Export export = queuedExports.peekFirst();
    if (export != null) {
      tables
          .loader()
          .readModel(
              readModel(export),
              model ->
                  environment.compute(
                      () -> model.map(loaded -> createResponse(export, loaded)),
                      this::finishExport));
    }
  }

  private void finishExport(Optional<ExportModelResponse.Builder> response) {
    Export export = queuedExports.removeFirst();
    if (response.isPresent()) {
      sendResponse(export, response.get());
    } else {
      export
          .responder()
          .fail(
              Status.UNAVAILABLE.withDescription(
                  "no node that has this version's hashed weights answers"));
    }
    startNextExport();
  }

  private Model readModel(Export export) {
    return ModelCodec.readModel(export.saved(), replica.getJobs().getLearner(0));
  }

  private static ExportModelResponse.Builder createResponse(Export export, Model model) {
    ExportModelResponse.Builder response =
        ExportModelResponse.newBuilder()
            .setCoefficients(ModelMessages.exportCoefficients(export.job(), model))
            .setModelVersion(model.getVersion())
            .setNextBatch(export.saved().getNextBatch())
            .setNextOffset(export.saved().getNextOffset())
            .setJobEpoch(export.saved().getJobEpoch())
            .setIsFrozen(export.saved().getIsFrozen());
    return export.request().getIncludesOptimizerState()
        ? response.addAllOptimizerState(ModelMessages.exportState(export.job(), model))
        : response;
  }

  private void sendResponse(Export export, ExportModelResponse.Builder response) {
    if (export.request().getIncludesJob()) {
      replica.formatJobFile(
          export.job(), text -> export.responder().respond(response.setJobFile(text).build()));
    } else {
      export.responder().respond(response.build());
    }
  }
}
