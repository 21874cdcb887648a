package io.ecstream.server.admin;

import com.google.protobuf.ByteString;
import io.ecstream.config.JobFile;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelScale;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.PromoteModelRequest;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.challengers.ChallengerTrainer;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.models.JobCodec;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.tables.TableLoader;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.JobEntry;
import io.ecstream.server.wire.OrderedBatch;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls that change the job or the model. Each is validated against the latest job, and commits
 * only while that job is the latest. Every method runs on the role thread.
 */
public final class ChangeRequests {
  private record ChangeCall(
      long token, long minBatch, boolean lacksClientMinBatch, Responder<ChangeResponse> responder) {
    Command.Builder createCommand(ChangeModel.Builder change) {
      return Command.newBuilder()
          .setChangeModel(
              change
                  .setToken(token)
                  .setMinBatch(minBatch)
                  .setLacksClientMinBatch(lacksClientMinBatch));
    }

    void completeCall(Outcome outcome) {
      Outcome.completeCall(outcome, ChangeResponse.class, responder);
    }
  }

  private final Environment environment;
  private final MetadataReplica replica;
  private final JobCatalog jobs;
  private final HistoryRequests history;
  private final SinkTables tables;
  private final ChallengerTrainer challengers;

  public ChangeRequests(
      Environment environment,
      MetadataReplica replica,
      HistoryRequests history,
      SinkTables tables,
      ChallengerTrainer challengers) {
    this.challengers = challengers;
    this.tables = tables;
    this.environment = environment;
    this.replica = replica;
    this.history = history;
    jobs = replica.getJobs();
  }

  public void updateJob(UpdateJobRequest request, Responder<ChangeResponse> responder) {
    environment.compute(
        () -> captureFailure(() -> JobFile.parseText(request.getJobFile())),
        parsed ->
            startCall(
                request.getChangeToken(),
                request.hasMinBatch() ? request.getMinBatch() : null,
                responder,
                call -> submitChange(call, () -> createJobUpdate(request, parsed.get()))));
  }

  public void importModel(ImportModelRequest request, Responder<ImportModelResponse> responder) {
    // The charge of the call ends at its cancellation, but the request can wait on for a quorum.
    MemoryBudget budget = environment.getMemory().getBudget(MemoryUse.MODEL_TRANSFERS);
    long requestBytes = request.getSerializedSize() * 3L / 2;
    budget.addBytes(requestBytes);
    startCall(
        request.getImportToken(),
        request.hasMinBatch() ? request.getMinBatch() : null,
        new ChargedResponder<>(responder, budget, requestBytes)
            .convertResponse(
                change ->
                    ImportModelResponse.newBuilder()
                        .setBatch(change.getBatch())
                        .setFirstOffset(change.getFirstOffset())
                        .build()),
        call -> submitImport(call, request));
  }

  public void rollBackModel(RollBackModelRequest request, Responder<ChangeResponse> responder) {
    startCall(
        request.getChangeToken(),
        request.hasMinBatch() ? request.getMinBatch() : null,
        responder,
        call ->
            history.selectModel(
                ExportModelRequest.newBuilder().setModelVersion(request.getModelVersion()).build(),
                status -> failCall(call, status),
                saved -> submitChange(call, () -> createRollback(saved))));
  }

  public void promoteModel(PromoteModelRequest request, Responder<ChangeResponse> responder) {
    startCall(
        request.getChangeToken(),
        request.hasMinBatch() ? request.getMinBatch() : null,
        responder,
        call -> startPromotion(call, request));
  }

  public void freezeModel(FreezeModelRequest request, Responder<ChangeResponse> responder) {
    ChangeKind kind =
        request.getIsFrozen() ? ChangeKind.CHANGE_KIND_FREEZE : ChangeKind.CHANGE_KIND_UNFREEZE;
    startCall(
        request.getChangeToken(),
        request.hasMinBatch() ? request.getMinBatch() : null,
        responder,
        call -> submitChange(call, () -> createCommand(kind)));
  }

  /** Without the client's {@code minBatch}, this sink's own still covers a delayed proposal. */
  private void startCall(
      long token,
      @Nullable Long minBatch,
      Responder<ChangeResponse> responder,
      Consumer<ChangeCall> action) {
    if (token == 0) {
      responder.fail(
          Status.INVALID_ARGUMENT.withDescription(
              "the import_token or change_token is 0; it must be random and nonzero"));
      return;
    }
    CallGate.runUnlessCancelled(
        replica,
        responder,
        state ->
            action.accept(
                new ChangeCall(
                    token,
                    Objects.requireNonNullElse(minBatch, state.getOrder().getNextBatch()),
                    minBatch == null,
                    responder)));
  }

  private void submitChange(ChangeCall call, Supplier<ChangeModel.Builder> factory) {
    submitChange(call, jobs.getLatestEpoch(), factory);
  }

  /** {@code factory} has validated the change against the job of {@code jobEpoch}. */
  private void submitChange(ChangeCall call, long jobEpoch, Supplier<ChangeModel.Builder> factory) {
    ChangeModel.Builder change;
    try {
      change = factory.get().setValidatedJobEpoch(jobEpoch);
    } catch (IllegalArgumentException exception) {
      failCall(call, Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      return;
    }
    tables
        .commands()
        .submitCommand(
            List.of(change.getChange().getRestoredModel()),
            call.createCommand(change),
            call::completeCall);
  }

  /** Millions of hashed weights would pause the role thread, so a worker reads those. */
  private void submitImport(ChangeCall call, ImportModelRequest request) {
    long epoch = jobs.getLatestEpoch();
    Learner learner = getLatestLearner();
    Learner origin = jobs.findLearner(request.getJobEpoch());
    ConversionRule rule = getConversionRule();
    Supplier<Supplier<Model>> reader =
        () -> captureFailure(() -> readImport(request, origin, learner, epoch, rule));
    Consumer<Supplier<Model>> completion =
        model -> submitChange(call, epoch, () -> createImport(request, learner, model.get()));
    if (learner.hasHashedColumns()) {
      environment.compute(reader, completion);
    } else {
      completion.accept(reader.get());
    }
  }

  /** The challenger first trains on the labels that were committed before the call. */
  private void startPromotion(ChangeCall call, PromoteModelRequest request) {
    long epoch = request.getExpectedJobEpoch();
    JobEntry job;
    try {
      requireLatestEpoch(epoch);
      job = createJobEntry(getLatestLearner().getJob().promoteChallenger(request.getChallenger()));
    } catch (IllegalArgumentException exception) {
      failCall(call, Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      return;
    }
    Consumer<Status> failure = status -> failCall(call, status);
    ObjLongConsumer<Model> completion =
        (model, firstBatch) ->
            submitChange(
                call, epoch, () -> createPromotion(job, model).setChallengerFirstBatch(firstBatch));
    history.awaitScoring(
        failure, _ -> challengers.readModel(epoch, request.getChallenger(), failure, completion));
  }

  /**
   * A refusal is committed before it is reported, because the change can become valid before a
   * delayed attempt arrives. If an earlier attempt was ordered, the call gets that response
   * instead.
   */
  private void failCall(ChangeCall call, Status status) {
    if (status.getCode() == Status.Code.UNAVAILABLE) {
      call.responder().fail(status);
      return;
    }
    replica.submitCommand(
        call.createCommand(ChangeModel.newBuilder().setIsInvalid(true)),
        outcome ->
            call.completeCall(
                outcome instanceof Outcome.Applied ? new Outcome.Failed(status) : outcome));
  }

  /** A worker must not throw, so the returned supplier throws what {@code task} has. */
  private static <T> Supplier<T> captureFailure(Supplier<T> task) {
    try {
      T result = task.get();
      return () -> result;
    } catch (IllegalArgumentException exception) {
      return () -> {
        throw exception;
      };
    }
  }

  private ChangeModel.Builder createJobUpdate(UpdateJobRequest request, Job job) {
    requireLatestEpoch(request.getExpectedJobEpoch());
    return createCommand(ChangeKind.CHANGE_KIND_JOB_UPDATE).setJob(createJobEntry(job));
  }

  private ChangeModel.Builder createPromotion(JobEntry job, Model model) {
    tables.loader().addImport(model);
    return setRestoredModel(createCommand(ChangeKind.CHANGE_KIND_PROMOTION).setJob(job), model);
  }

  private void requireLatestEpoch(long expectedEpoch) {
    if (expectedEpoch != jobs.getLatestEpoch()) {
      throw new IllegalArgumentException(
          "expected_job_epoch is %d, but the latest job has epoch %d; read that job, then repeat the update"
              .formatted(expectedEpoch, jobs.getLatestEpoch()));
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code job} may replace the latest one. */
  private JobEntry createJobEntry(Job job) {
    long epoch = jobs.getLatestEpoch();
    Job previous = getLatestLearner().getJob();
    previous.validateSuccessor(job);
    if (!job.challengers().isEmpty()
        && replica.getState().getClusterVersion() < ClusterVersion.V6) {
      throw new IllegalArgumentException(
          "challengers need cluster version 6; upgrade every node, and run 'ecstream cluster finalize-upgrade'");
    }
    if (job.labelScale() != LabelScale.DEFAULT
        && replica.getState().getClusterVersion() < ClusterVersion.V6) {
      throw new IllegalArgumentException(
          "label_scale needs cluster version 6; remove it, or upgrade every node and run 'ecstream cluster finalize-upgrade'");
    }
    TableLoader.validateSinkHeaps(job, replica.getState());
    if (!previous.columns().hasSameLabels(job.columns())) {
      // A producer may still use the columns of any earlier job.
      for (long earlierEpoch = jobs.getFeaturesEpoch(epoch); earlierEpoch > 0; ) {
        earlierEpoch = jobs.getFeaturesEpoch(earlierEpoch - 1);
        jobs.getLearner(earlierEpoch).getJob().columns().validateSuccessor(job.columns());
      }
    }
    boolean keepsNames = previous.hasSameInputs(job);
    // Sources join requests up to the first job's limit. The request size never rises, so that a
    // job that the cluster has run remains valid.
    int maxRequestEvents = jobs.describeJob(epoch).getMaxRequestEvents();
    job.validateBatchCapacity(
        Math.max(maxRequestEvents, jobs.getLearner(0).getJob().getBatchEventLimit()));
    JobEntry.Builder entry =
        JobCodec.encodeJob(job, keepsNames ? jobs.getFeaturesEpoch(epoch) : epoch + 1).toBuilder();
    entry.getDescriptionBuilder().setMaxRequestEvents(maxRequestEvents);
    return entry.setConvertsWholeState(getConversionRule() == ConversionRule.WHOLE_STATE).build();
  }

  private ConversionRule getConversionRule() {
    return replica.getState().getClusterVersion() >= ClusterVersion.V6
        ? ConversionRule.WHOLE_STATE
        : ConversionRule.SQUARED_SUMS;
  }

  /**
   * Returns the model of {@code request} for {@code learner}, which has the job of {@code epoch}.
   */
  private static Model readImport(
      ImportModelRequest request,
      @Nullable Learner origin,
      Learner learner,
      long epoch,
      ConversionRule rule) {
    if (origin == null
        || !origin.getJob().features().equals(learner.getJob().features())
        || !origin.getJob().hashing().equals(learner.getJob().hashing())
        || (learner.hasHashedColumns() && !origin.getJob().hasSameHashLayout(learner.getJob()))) {
      throw new IllegalArgumentException(
          "the coefficients are for job_epoch %d, but the latest job (epoch %d) has other features or another scaling; import coefficients for that job"
              .formatted(request.getJobEpoch(), epoch));
    }
    learner.validateCoefficients(CoefficientArrays.toArray(request.getCoefficients()));
    Learner owner = request.getOptimizerStateCount() == 0 ? learner : origin;
    Model model =
        ModelMessages.importModel(
            owner, 0, request.getCoefficients(), request.getOptimizerStateList());
    return learner.convertModel(model, owner.getJob(), 0, rule);
  }

  private ChangeModel.Builder createImport(
      ImportModelRequest request, Learner learner, Model model) {
    ChangeModel.Builder command = createCommand(ChangeKind.CHANGE_KIND_IMPORT);
    if (request.getOptimizerStateCount() == 0 && !learner.hasHashedColumns()) {
      command.getChangeBuilder().setImportedModel(request.getCoefficients());
      return command;
    }
    tables.loader().addImport(model);
    return setRestoredModel(command, model);
  }

  private ChangeModel.Builder createRollback(Checkpoint saved) {
    Learner origin = jobs.getLearner(saved.getJobEpoch());
    Model model = ModelCodec.readModel(saved, origin);
    return setRestoredModel(
        createCommand(ChangeKind.CHANGE_KIND_ROLLBACK),
        getLatestLearner()
            .convertModel(model, origin.getJob(), model.getVersion(), getConversionRule()));
  }

  private static ChangeModel.Builder setRestoredModel(ChangeModel.Builder command, Model model) {
    command.getChangeBuilder().setRestoredModel(ByteString.copyFrom(model.toBytes()));
    return command;
  }

  private Learner getLatestLearner() {
    return jobs.getLearner(jobs.getLatestEpoch());
  }

  private static ChangeModel.Builder createCommand(ChangeKind kind) {
    return ChangeModel.newBuilder().setChange(OrderedBatch.newBuilder().setChangeKind(kind));
  }
}
