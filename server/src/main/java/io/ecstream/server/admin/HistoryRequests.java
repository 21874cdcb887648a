package io.ecstream.server.admin;

import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.JobFileResponse;
import io.ecstream.protocol.v1.ListModelsResponse;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.wire.Checkpoint;
import io.grpc.Status;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/** The calls that read jobs and model versions. Every method runs on the role thread. */
public final class HistoryRequests {
  private static final int MAX_WAITING_CALLS = 256;

  private record WaitingCall(
      long nextBatch, Consumer<Status> failure, Consumer<KeptModels> reader) {}

  private record TimedCall(long nextBatch, long startNanos, Consumer<KeptModels> reader) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final JobCatalog jobs;
  private final ModelExports exports;
  private final Deque<WaitingCall> waitingCalls = new ArrayDeque<>();
  private final Deque<TimedCall> timedCalls = new ArrayDeque<>();

  public HistoryRequests(Environment environment, MetadataReplica replica, SinkTables tables) {
    exports = new ModelExports(environment, replica, tables);
    this.environment = environment;
    this.replica = replica;
    jobs = replica.getJobs();
  }

  public void getJobFile(GetJobRequest request, Responder<JobFileResponse> responder) {
    replica.readCurrentState(
        responder::fail,
        _ -> {
          long epoch = request.getIsLatest() ? jobs.getLatestEpoch() : request.getJobEpoch();
          Learner learner = jobs.findLearner(epoch);
          if (learner == null) {
            responder.fail(
                Status.NOT_FOUND.withDescription(
                    "the cluster keeps no job of epoch %s; the latest job has epoch %d"
                        .formatted(Long.toUnsignedString(epoch), jobs.getLatestEpoch())));
          } else {
            replica.formatJobFile(
                learner.getJob(),
                text ->
                    responder.respond(
                        JobFileResponse.newBuilder().setJobEpoch(epoch).setJobFile(text).build()));
          }
        });
  }

  /** Waits briefly for scoring, so that the list has a change that was just committed. */
  public void listModels(Responder<ListModelsResponse> responder) {
    replica.readCurrentState(
        responder::fail,
        _ ->
            awaitScoringOrTimeout(
                models ->
                    responder.respond(
                        ListModelsResponse.newBuilder()
                            .addAllModels(models.listSummaries())
                            .build())));
  }

  /** Answers only when the exported version is saved in the history. */
  public void exportModel(ExportModelRequest request, Responder<ExportModelResponse> responder) {
    replica.readCurrentState(
        responder::fail,
        _ ->
            selectModel(
                request, responder::fail, saved -> exports.exportModel(request, saved, responder)));
  }

  /** Answers the calls that wait for {@code latest}, the state after the sink's latest result. */
  public void poll(Checkpoint latest) {
    // A checkpoint from the other sink can be ahead of the replica.
    if (!jobs.isCommitted(latest.getJobEpoch())) {
      return;
    }
    while (!waitingCalls.isEmpty()
        && waitingCalls.getFirst().nextBatch() <= latest.getNextBatch()) {
      waitingCalls.removeFirst().reader().accept(collectModels(latest));
    }
    while (!timedCalls.isEmpty()
        && (timedCalls.getFirst().nextBatch() <= latest.getNextBatch()
            || environment.getNanoTime() - timedCalls.getFirst().startNanos()
                > Timeouts.MODEL_LIST_TIMEOUT_NANOS)) {
      timedCalls.removeFirst().reader().accept(collectModels(latest));
    }
  }

  /** Ends the calls that wait for scoring with {@code status}. */
  public void failWaitingCalls(Status status) {
    while (!waitingCalls.isEmpty()) {
      waitingCalls.removeFirst().failure().accept(status);
    }
  }

  /** Finds the version that {@code request} selects. The replica must be current. */
  void selectModel(
      ExportModelRequest request, Consumer<Status> failure, Consumer<Checkpoint> reader) {
    // A saved version is available while scoring is behind.
    Optional<Checkpoint> saved =
        request.hasModelVersion()
            ? collectModels(replica.getState().getOrder().getCheckpoint()).findModel(request)
            : Optional.empty();
    if (saved.isPresent()) {
      reader.accept(saved.get());
      return;
    }
    long nextBatch = replica.getState().getOrder().getNextBatch();
    Consumer<KeptModels> selector =
        models -> {
          Optional<Checkpoint> selected = models.findModel(request);
          if (selected.isEmpty()) {
            failure.accept(createNotFoundStatus(request));
            return;
          }
          if (request.hasTimeMillis() && models.mayLackSuccessor(selected.get(), nextBatch)) {
            failure.accept(createLagStatus(selected.get(), request));
            return;
          }
          findClockError(models, selected.get(), request)
              .ifPresentOrElse(failure, () -> reader.accept(selected.get()));
        };
    // A past time before this sink's latest version needs no further scoring.
    if (request.hasTimeMillis() && request.getTimeMillis() <= environment.getUnixTimeMillis()) {
      awaitScoringOrTimeout(selector);
    } else {
      awaitScoring(failure, selector);
    }
  }

  private void awaitScoringOrTimeout(Consumer<KeptModels> reader) {
    timedCalls.addLast(
        new TimedCall(
            replica.getState().getOrder().getNextBatch(), environment.getNanoTime(), reader));
  }

  /** Runs {@code reader} once this sink has finished everything that is committed now. */
  void awaitScoring(Consumer<Status> failure, Consumer<KeptModels> reader) {
    waitingCalls.addLast(
        new WaitingCall(replica.getState().getOrder().getNextBatch(), failure, reader));
    if (waitingCalls.size() > MAX_WAITING_CALLS) {
      waitingCalls
          .removeFirst()
          .failure()
          .accept(Status.UNAVAILABLE.withDescription("scoring is behind the committed order"));
    }
  }

  private KeptModels collectModels(Checkpoint latest) {
    return new KeptModels(
        replica.getState(), latest, jobs.getLearner(0), environment.getUnixTimeMillis());
  }

  private static Optional<Status> findClockError(
      KeptModels models, Checkpoint selected, ExportModelRequest request) {
    if (!request.hasTimeMillis()) {
      return Optional.empty();
    }
    return models
        .findConflictingVersion(selected)
        .map(
            version ->
                Status.INVALID_ARGUMENT.withDescription(
                    "a sink's clock was wrong: model version %d has a later time than a newer version, so the version at %s is unknown; select a version from 'ecstream model list' by its number"
                        .formatted(version, Instant.ofEpochMilli(request.getTimeMillis()))));
  }

  private Status createLagStatus(Checkpoint selected, ExportModelRequest request) {
    return Status.INVALID_ARGUMENT.withDescription(
        "scoring is behind at this sink, so the version at %s may be newer than version %d; repeat the call later, or select a version from 'ecstream model list' by its number"
            .formatted(
                Instant.ofEpochMilli(request.getTimeMillis()),
                ModelCodec.readModel(selected, jobs.getLearner(0)).getVersion()));
  }

  private static Status createNotFoundStatus(ExportModelRequest request) {
    String selection =
        request.hasModelVersion()
            ? Long.toUnsignedString(request.getModelVersion())
            : "from "
                + Instant.ofEpochMilli(request.getTimeMillis())
                + " or before, except the initial version 0";
    return Status.NOT_FOUND.withDescription(
        "the cluster keeps no model version %s; 'ecstream model list' shows the kept versions"
            .formatted(selection));
  }
}
