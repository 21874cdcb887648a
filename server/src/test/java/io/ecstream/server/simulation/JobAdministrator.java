package io.ecstream.server.simulation;

import com.google.common.primitives.Doubles;
import io.ecstream.config.JobFile;
import io.ecstream.config.ModelMessages;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.protocol.v1.UpdateJobRequest;
import io.ecstream.server.admin.ChangeRequests;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Updates the job, imports, rolls back, freezes and exports on either sink, and checks that each
 * change happens once and that the cluster keeps the promised versions.
 */
final class JobAdministrator implements Administrator {
  private static final long MAX_CALL_GAP_NANOS = 300_000_000;

  /** Within the number of changes whose repetition the cluster recognizes. */
  private static final int MAX_CHANGE_COUNT = 16;

  private final SimulatedCluster cluster;
  private final List<ModelProducer> producers;
  private final boolean keepsFeatureNames;
  private final ExpectedResults expected;
  private final List<Long> keptVersions = new ArrayList<>(List.of(0L));
  private @Nullable BiConsumer<ChangeRequests, Responder<ChangeResponse>> unansweredChange;
  private int changeCount;
  private int appliedCount;
  private final Set<Integer> refusedTokens = new HashSet<>();
  private boolean isStopped;

  JobAdministrator(
      SimulatedCluster cluster, List<ModelProducer> producers, boolean keepsFeatureNames) {
    this.keepsFeatureNames = keepsFeatureNames;
    this.cluster = cluster;
    this.producers = producers;
    expected = cluster.history.getExpectedResults();
    makeCalls();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return unansweredChange == null;
  }

  private void makeCalls() {
    if (!isStopped && isFinished() && changeCount < MAX_CHANGE_COUNT) {
      unansweredChange = drawChange(++changeCount);
    }
    if (unansweredChange != null) {
      sendChange(unansweredChange, changeCount);
    }
    exportModel(cluster.random.nextBoolean());
    int jobEpoch = cluster.random.nextInt(expected.getJobs().size());
    Scenario.pickElement(cluster.random, producers).setJobEpoch(jobEpoch);
    cluster.scheduler.schedule(cluster.random.nextLong(MAX_CALL_GAP_NANOS), this::makeCalls);
  }

  private BiConsumer<ChangeRequests, Responder<ChangeResponse>> drawChange(long token) {
    int choice = token == 1 ? 0 : cluster.random.nextInt(6);
    long jobEpoch = expected.getJobs().size() - 1L;
    if (choice < 3) {
      UpdateJobRequest request =
          UpdateJobRequest.newBuilder()
              .setJobFile(JobFile.format(drawJob()))
              .setExpectedJobEpoch(jobEpoch)
              .setChangeToken(token)
              .build();
      return (changes, responder) -> changes.updateJob(request, responder);
    } else if (choice == 3) {
      RollBackModelRequest request =
          RollBackModelRequest.newBuilder()
              .setModelVersion(Scenario.pickElement(cluster.random, keptVersions))
              .setChangeToken(token)
              .build();
      return (changes, responder) -> changes.rollBackModel(request, responder);
    } else if (choice == 4) {
      FreezeModelRequest request =
          FreezeModelRequest.newBuilder()
              .setIsFrozen(cluster.random.nextInt(3) == 0)
              .setChangeToken(token)
              .build();
      return (changes, responder) -> changes.freezeModel(request, responder);
    }
    ImportModelRequest request =
        ImportModelRequest.newBuilder()
            .setCoefficients(drawCoefficients(expected.getJobs().getLast()))
            .setJobEpoch(jobEpoch)
            .setImportToken(token)
            .build();
    return (changes, responder) ->
        changes.importModel(
            request,
            responder.convertResponse(
                response -> ChangeResponse.newBuilder().setBatch(response.getBatch()).build()));
  }

  private Coefficients drawCoefficients(Job job) {
    double[] weights = cluster.random.doubles(job.getFeatureCount()).toArray();
    if (!job.hasHashedColumns()) {
      return Coefficients.newBuilder().addAllWeights(Doubles.asList(weights)).build();
    }
    Learner learner = new Learner(job);
    Arrays.stream(learner.getHashedIndexes()).forEach(index -> weights[index] = 0);
    Coefficients coefficients =
        ModelMessages.exportCoefficients(learner.getJob(), learner.createInitialModel()).toBuilder()
            .clearWeights()
            .addAllWeights(Doubles.asList(weights))
            .clearHashedWeights()
            .addAllHashedWeights(
                cluster.random.doubles(1L << job.hashing().bits()).boxed().toList())
            .build();
    expected.addImportCandidate(ModelMessages.importModel(learner, 0, coefficients, List.of()));
    return coefficients;
  }

  /**
   * Changes the optimizer. Some updates reset the hashed weights, and some remove their columns.
   */
  private Job drawHashedJob() {
    Job first = cluster.config.job();
    Job previous = expected.getJobs().getLast();
    Job job = first.withOptimizer(Scenario.removeL1(Scenario.drawJob(cluster.random).optimizer()));
    return switch (cluster.random.nextInt(6)) {
      case 0 -> job.withHashing(new HashSettings(List.of(), cluster.random.nextInt(6, 9)));
      case 1 ->
          new Job(
              List.of(first.features().get(1)),
              List.of(0.25),
              0,
              job.loss(),
              job.optimizer(),
              job.maxBatchEvents());
      default -> previous.hasHashedColumns() ? job.withHashing(previous.hashing()) : job;
    };
  }

  /** Changes the optimizer, and in most cases the features and their scaling. */
  private Job drawJob() {
    if (cluster.config.job().hasHashedColumns()) {
      return drawHashedJob();
    }
    Job previous = expected.getJobs().getLast();
    Job drawn = Scenario.drawJob(cluster.random);
    List<Feature> features =
        new ArrayList<>(cluster.random.nextInt(4) == 0 ? previous.features() : drawn.features());
    if (keepsFeatureNames) {
      features =
          previous.features().stream()
              .map(
                  feature ->
                      new Feature(feature.name(), cluster.random.nextGaussian(), feature.scale()))
              .toList();
    } else if (cluster.random.nextBoolean()) {
      Collections.shuffle(features, cluster.random);
    }
    return new Job(
        features,
        Collections.nCopies(features.size(), 0.25),
        0,
        previous.loss(),
        drawn.optimizer(),
        previous.maxBatchEvents());
  }

  private void sendChange(BiConsumer<ChangeRequests, Responder<ChangeResponse>> change, int token) {
    ClientCall<ChangeResponse> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> {
              keptVersions.add(expected.getModel(response.getBatch()).getVersion());
              keptVersions.add(expected.getModel(response.getBatch() + 1).getVersion());
              finishChange(token, true);
            },
            status -> {
              if (status.getCode() == Status.Code.OUT_OF_RANGE) {
                refusedTokens.add(token);
                finishChange(token, false);
              } else if (!refusedTokens.contains(token)
                  || status.getCode() != Status.Code.INVALID_ARGUMENT) {
                // A later job can make the delayed attempt of a refused change invalid as well.
                requireRetryable(status);
              }
            });
    call.sendToServer(SinkRole.class, role -> change.accept(role.getChangeRequests(), call));
  }

  private void finishChange(int token, boolean isApplied) {
    if (token == changeCount && unansweredChange != null) {
      unansweredChange = null;
      appliedCount += isApplied ? 1 : 0;
      Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
          appliedCount == expected.getChangeCount(),
          () ->
              appliedCount
                  + " changes are confirmed, but "
                  + expected.getChangeCount()
                  + " ordered");
    }
  }

  private void exportModel(boolean selectsVersion) {
    ExportModelRequest.Builder request = ExportModelRequest.newBuilder().setIncludesJob(true);
    if (selectsVersion) {
      request.setModelVersion(Scenario.pickElement(cluster.random, keptVersions));
    }
    long minNextBatch = selectsVersion ? 0 : cluster.history.getState().getOrder().getNextBatch();
    ClientCall<ExportModelResponse> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> {
              expected.verifyExport(response, minNextBatch);
              Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
                  (!selectsVersion || response.getModelVersion() == request.getModelVersion())
                      && JobFile.parseText(response.getJobFile())
                          .equals(expected.getJobOfVersion(response.getModelVersion())),
                  () -> "the export has another version or job than requested: " + response);
              keptVersions.add(response.getModelVersion());
            },
            JobAdministrator::requireRetryable);
    call.sendToServer(
        SinkRole.class, role -> role.getHistoryRequests().exportModel(request.build(), call));
  }

  private static void requireRetryable(Status status) {
    Invariant.MODEL_VERSION_IS_EXACT.requireCondition(
        status.getCode() == Status.Code.UNAVAILABLE, () -> "a valid call failed with " + status);
  }
}
