package io.ecstream.server.challengers;

import static io.ecstream.server.metadata.models.ModelChanges.replacesModel;

import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.scoring.BatchListener;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.wire.ChallengerReport;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a sink's labelled rows to its {@link Comparison}. One starts at the first rows that the
 * sink receives, and ends when the served model is replaced. Each sink has its own and reports it
 * to the others; the <em>leading</em> one, which has trained on the most labels, is shown and
 * promoted. All methods run on the role thread.
 */
public final class ChallengerTrainer implements BatchListener {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long REPORT_TIMEOUT_NANOS = 8 * REPORT_INTERVAL_NANOS;

  private record ReceivedReport(ChallengerReport report, long receiveNanos) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final ChallengerWorker worker;
  private final Interval reportInterval = Interval.ofNanos(REPORT_INTERVAL_NANOS);
  private final Map<String, ReceivedReport> reportsBySinkId = new HashMap<>();
  private OptionalLong firstPollNanos = OptionalLong.empty();
  private Checkpoint checkpoint = Checkpoint.getDefaultInstance();
  private long nextBatch;

  /** A comparison that began before this micro-batch descends from a replaced model. */
  private long minFirstBatch;

  /** The start and the counts of this sink's comparison, or null without one. */
  private ChallengerReport.@Nullable Builder progress;

  private long firstVersion;

  public ChallengerTrainer(Environment environment, MetadataReplica replica) {
    this.environment = environment;
    this.replica = replica;
    worker = new ChallengerWorker(environment);
  }

  @Override
  public void handleBatch(
      OrderedBatch entry,
      @Nullable Model scoringModel,
      @Nullable PackedRows labelledRows,
      @Nullable ResultBatch results) {
    if (entry.getBatch() < nextBatch) {
      return;
    }
    nextBatch = entry.getBatch() + 1;
    if (entry.hasSkip() || (!entry.hasRecord() && replacesModel(entry.getChangeKind()))) {
      minFirstBatch = Math.max(minFirstBatch, nextBatch);
    }
    endOutdatedComparison(entry.getJobEpoch());
    Learner learner = replica.getJobs().findLearner(entry.getJobEpoch());
    if (learner == null || learner.getJob().challengers().isEmpty()) {
      return;
    }
    if (results != null) {
      worker.addResults(results);
    }
    if (labelledRows != null && entry.getBatch() >= minFirstBatch) {
      if (progress == null
          && !worker.hasPendingRows()
          && scoringModel != null
          && scoringModel.getHashedWeights().hasTable()) {
        startComparison(entry, learner, scoringModel);
      }
      if (progress != null && worker.tryAddRows(labelledRows)) {
        progress.setUpdateCount(progress.getUpdateCount() + 1);
        progress.setLabelCount(progress.getLabelCount() + labelledRows.getRowCount());
      }
    }
  }

  public void handleReport(ChallengerReport report) {
    reportsBySinkId.put(report.getSinkId(), new ReceivedReport(report, environment.getNanoTime()));
  }

  /** Call in each poll, with the state after the sink's latest result. */
  public void poll(Checkpoint latest, long nowNanos) {
    checkpoint = latest;
    if (firstPollNanos.isEmpty()) {
      firstPollNanos = OptionalLong.of(nowNanos);
    }
    if ((progress != null || !reportsBySinkId.isEmpty()) && reportInterval.tryRestart(nowNanos)) {
      followSkippedChanges();
      reportsBySinkId.values().removeIf(received -> !isCurrent(received, nowNanos));
      createReport().ifPresent(this::sendReport);
    }
    worker.poll(nowNanos);
  }

  /** Returns the report of the leading comparison, which is this sink's own in a tie. */
  public Optional<ChallengerReport> findLeadingReport() {
    long nowNanos = environment.getNanoTime();
    return Stream.concat(
            reportsBySinkId.values().stream()
                .filter(received -> isCurrent(received, nowNanos))
                .map(ReceivedReport::report),
            createReport().stream())
        .max(
            Comparator.comparingLong(ChallengerReport::getLabelCount)
                .thenComparing(report -> report.getSinkId().equals(environment.getNodeId())));
  }

  /**
   * Gives {@code completion} the model of a challenger after the micro-batches that this sink has
   * finished, and the first micro-batch of its comparison. {@code failure} gets UNAVAILABLE if
   * another sink may lead.
   *
   * @param name a challenger of the job of {@code jobEpoch}, which this sink has reached
   */
  public void readModel(
      long jobEpoch, String name, Consumer<Status> failure, ObjLongConsumer<Model> completion) {
    followSkippedChanges();
    long nowNanos = environment.getNanoTime();
    ChallengerReport leading = findLeadingReport().orElse(null);
    if (nowNanos - firstPollNanos.orElse(nowNanos) < REPORT_TIMEOUT_NANOS) {
      failure.accept(Status.UNAVAILABLE.withDescription("this sink has only just started"));
    } else if (checkpoint.getJobEpoch() != jobEpoch) {
      failure.accept(Status.UNAVAILABLE.withDescription("the job changed during the call"));
    } else if (leading == null) {
      failure.accept(
          Status.INVALID_ARGUMENT.withDescription(
              "no running sink has trained the challenger '%s' on a label since the last change of the model; send labels first, or set its optimizer with a job update"
                  .formatted(name)));
    } else if (!leading.getSinkId().equals(environment.getNodeId())) {
      failure.accept(
          Status.UNAVAILABLE.withDescription(
              leading.getSinkId() + " has trained the challengers on more labels; call that sink"));
    } else {
      worker.readModel(name, model -> completion.accept(model, leading.getFirstBatch()));
    }
  }

  private void startComparison(OrderedBatch entry, Learner learner, Model servedModel) {
    firstVersion = servedModel.getVersion();
    progress =
        ChallengerReport.newBuilder()
            .setSinkId(environment.getNodeId())
            .setJobEpoch(entry.getJobEpoch())
            .setFirstBatch(entry.getBatch())
            .setFirstOffset(entry.getFirstOffset());
    worker.startComparison(learner.getJob(), servedModel);
  }

  /** A sink that skips to a checkpoint does not see the changes before it. */
  private void followSkippedChanges() {
    minFirstBatch = Math.max(minFirstBatch, replica.getState().getChanges().getModelStartBatch());
    endOutdatedComparison(checkpoint.getJobEpoch());
  }

  private void endOutdatedComparison(long jobEpoch) {
    if (progress != null
        && (progress.getFirstBatch() < minFirstBatch || progress.getJobEpoch() < jobEpoch)) {
      progress = null;
      worker.endComparison();
    }
  }

  private boolean isCurrent(ReceivedReport received, long nowNanos) {
    return nowNanos - received.receiveNanos() < REPORT_TIMEOUT_NANOS
        && received.report().getFirstBatch() >= minFirstBatch
        && received.report().getJobEpoch() >= checkpoint.getJobEpoch();
  }

  private Optional<ChallengerReport> createReport() {
    if (progress == null) {
      return Optional.empty();
    }
    long version = ModelCodec.readModel(checkpoint, replica.getJobs().getLearner(0)).getVersion();
    return Optional.of(
        worker.getFigures().toBuilder()
            .mergeFrom(progress.build())
            .setServedUpdateCount(Math.max(version - firstVersion, progress.getUpdateCount()))
            .build());
  }

  private void sendReport(ChallengerReport report) {
    NodeMessage message = NodeMessage.newBuilder().setChallengerReport(report).build();
    for (String sinkId : replica.getState().getSinkPairs().listSinkIds()) {
      if (!sinkId.equals(environment.getNodeId())) {
        environment.getNetwork().send(sinkId, message);
      }
    }
  }
}
