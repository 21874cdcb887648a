package io.ecstream.server.challengers;

import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.wire.ChallengerLosses;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>candidates</em>: the job's own optimizer and each challenger. All start as copies of one
 * served model, train on the same rows and are evaluated on the same rows, so the comparison stays
 * fair if some micro-batches are missing. Not thread-safe.
 *
 * <p>Each label is evaluated twice. The <em>loss</em> is that of the model just before its update.
 * The <em>delayed loss</em> is that of a snapshot that is about as old as the label delay D, and so
 * of the model that would have served the label's event. A snapshot is taken every 2/3 D, and used
 * while its age is from 2/3 D to 4/3 D.
 */
final class Comparison {
  /** The time constant of the mean losses, which covers a daily cycle. */
  private static final double DECAY_NANOS = (double) Duration.ofDays(1).toNanos();

  /** Keeps the sums finite for a candidate that diverges under the squared loss. */
  private static final double MAX_ERROR = 1e200;

  /** Limits the time that copies of the hashed weights take, when labels are hardly late. */
  private static final long MIN_SNAPSHOT_INTERVAL_NANOS_PER_WEIGHT = 1000;

  /** The model of each candidate, which has not changed since {@code updateNanos}. */
  private record Snapshot(List<Model> models, long updateNanos) {}

  /** Each candidate's sum of errors on the same labels, with exponential decay. */
  private final class ErrorSums {
    private final double[] sums = new double[learners.size()];
    private double labelCount;
    private long decayNanos = updateNanos;

    void addLabels(List<Model> evaluatedModels, ByteBuffer rows, double[] labels, long nowNanos) {
      double decay = Math.exp((double) (decayNanos - nowNanos) / DECAY_NANOS);
      decayNanos = nowNanos;
      labelCount = labelCount * decay + labels.length;
      for (int index = 0; index < sums.length; index++) {
        sums[index] =
            sums[index] * decay
                + sumErrors(learners.get(index), evaluatedModels.get(index), rows, labels);
      }
    }

    /** Returns the log loss or the RMSE, or NaN without labels. */
    double computeLoss(int index) {
      return switch (learners.get(index).getJob().loss()) {
        case LOGISTIC -> sums[index] / labelCount;
        case SQUARED -> Math.sqrt(sums[index] / labelCount);
      };
    }
  }

  private final List<String> names = new ArrayList<>();
  private final List<Learner> learners = new ArrayList<>();
  private final List<Model> models = new ArrayList<>();
  private final ErrorSums errors;
  private final ErrorSums delayedErrors;
  private @Nullable Snapshot olderSnapshot;
  private Snapshot newerSnapshot;
  private long snapshotNanos;
  private long updateNanos;

  /** {@code servedModel} belongs to {@code job}, and must have its table. */
  Comparison(Job job, Model servedModel, long nowNanos) {
    names.add(Challenger.SERVED_NAME);
    learners.add(new Learner(job));
    for (Challenger challenger : job.challengers()) {
      names.add(challenger.name());
      learners.add(new Learner(job.promoteChallenger(challenger.name())));
    }
    Model start = servedModel.detachTable();
    learners.forEach(learner -> models.add(learner.convertModel(start, job, start.getVersion())));
    updateNanos = nowNanos;
    snapshotNanos = nowNanos;
    newerSnapshot = new Snapshot(List.copyOf(models), nowNanos);
    errors = new ErrorSums();
    delayedErrors = new ErrorSums();
  }

  /** Evaluates every candidate on the labelled rows of one micro-batch, and then trains it. */
  void trainOnRows(PackedRows packed, OptionalLong labelDelayNanos, long nowNanos) {
    Learner served = learners.getFirst();
    Rows rows = Rows.unpackRows(packed, served.getFeatureCount()).unpackFeatures(served);
    ByteBuffer features = rows.features().viewBytes();
    ByteBuffer labels = rows.labels().asReadOnlyByteBuffer();
    ByteBuffer sampleWeights = rows.sampleWeights().asReadOnlyByteBuffer();
    double[] labelValues = LittleEndian.decodeDoubles(labels);
    errors.addLabels(models, features, labelValues, nowNanos);
    if (labelDelayNanos.isPresent()) {
      Snapshot snapshot = selectSnapshot(labelDelayNanos.getAsLong() * 2 / 3, nowNanos);
      if (snapshot != null) {
        delayedErrors.addLabels(snapshot.models(), features, labelValues, nowNanos);
      }
    }
    for (int index = 0; index < models.size(); index++) {
      models.set(
          index,
          learners.get(index).updateModel(models.get(index), features, labels, sampleWeights));
    }
    updateNanos = nowNanos;
  }

  /** Returns the latest model of a candidate, in a form that retains nothing else. */
  Model copyModel(String name) {
    return models.get(names.indexOf(name)).detachTable();
  }

  List<ChallengerLosses> listLosses() {
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                ChallengerLosses.newBuilder()
                    .setName(names.get(index))
                    .setLoss(errors.computeLoss(index))
                    .setDelayedLoss(delayedErrors.computeLoss(index))
                    .build())
        .toList();
  }

  /** Takes a snapshot if one is due, and returns the newest that is old enough, or null. */
  private @Nullable Snapshot selectSnapshot(long minAgeNanos, long nowNanos) {
    long minIntervalNanos =
        MIN_SNAPSHOT_INTERVAL_NANOS_PER_WEIGHT * models.getFirst().getHashedWeights().getSize();
    if (nowNanos - snapshotNanos >= Math.max(minAgeNanos, minIntervalNanos)) {
      olderSnapshot = newerSnapshot;
      newerSnapshot = new Snapshot(models.stream().map(Model::detachTable).toList(), updateNanos);
      snapshotNanos = nowNanos;
    }
    // The newer one is old enough if labels arrive in bursts.
    return nowNanos - newerSnapshot.updateNanos() >= minAgeNanos ? newerSnapshot : olderSnapshot;
  }

  private static double sumErrors(Learner learner, Model model, ByteBuffer rows, double[] labels) {
    double[] predictions =
        LittleEndian.decodeDoubles(learner.computePredictions(learner.computeMargins(model, rows)));
    double sum = 0;
    for (int row = 0; row < labels.length; row++) {
      sum +=
          Math.min(MAX_ERROR, learner.getJob().loss().computeError(labels[row], predictions[row]));
    }
    return sum;
  }
}
