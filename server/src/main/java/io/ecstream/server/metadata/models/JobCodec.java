package io.ecstream.server.metadata.models;

import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelScale;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.server.payload.BoundedValues;
import io.ecstream.server.wire.ChallengerEntry;
import io.ecstream.server.wire.JobEntry;

/** Converts jobs to and from their stored form, which a role thread decodes without a pause. */
public final class JobCodec {
  private JobCodec() {}

  /** Returns the entry of {@code job}, whose feature names {@code featuresEpoch} introduced. */
  public static JobEntry encodeJob(Job job, long featuresEpoch) {
    OptimizerSettings optimizer = job.optimizer();
    JobEntry.Builder entry =
        JobEntry.newBuilder()
            .setFeaturesEpoch(featuresEpoch)
            .setSafeMagnitude(BoundedValues.computeSafeMagnitude(job))
            .setDescription(JobDescriptions.describeJob(job))
            .addAllInitialWeights(job.initialWeights())
            .setInitialIntercept(job.initialIntercept())
            .setOptimizerType(optimizer.type().name())
            .setLearningRate(optimizer.learningRate())
            .setL1(optimizer.l1())
            .setL2(optimizer.l2())
            .setGradientClip(optimizer.gradientClip())
            .setMaxBatchEvents(job.maxBatchEvents());
    job.challengers().forEach(challenger -> entry.addChallengers(encodeChallenger(challenger)));
    if (job.labelScale() != LabelScale.DEFAULT) {
      entry.setLabelScale(job.labelScale());
    }
    return entry.build();
  }

  public static Job decodeJob(JobEntry entry) {
    JobDescription description = entry.getDescription();
    return new Job(
        JobDescriptions.listFeatures(description),
        entry.getInitialWeightsList(),
        entry.getInitialIntercept(),
        description.getLoss() == JobDescription.Loss.LOSS_SQUARED ? Loss.SQUARED : Loss.LOGISTIC,
        new OptimizerSettings(
            OptimizerSettings.Type.valueOf(entry.getOptimizerType()),
            entry.getLearningRate(),
            entry.getL1(),
            entry.getL2(),
            entry.getGradientClip()),
        entry.getMaxBatchEvents(),
        JobDescriptions.getColumns(description),
        JobDescriptions.getHashSettings(description),
        entry.getChallengersList().stream().map(JobCodec::decodeChallenger).toList(),
        entry.hasLabelScale() ? entry.getLabelScale() : LabelScale.DEFAULT);
  }

  private static ChallengerEntry encodeChallenger(Challenger challenger) {
    OptimizerSettings optimizer = challenger.optimizer();
    return ChallengerEntry.newBuilder()
        .setName(challenger.name())
        .setOptimizerType(optimizer.type().name())
        .setLearningRate(optimizer.learningRate())
        .setL1(optimizer.l1())
        .setL2(optimizer.l2())
        .setGradientClip(optimizer.gradientClip())
        .build();
  }

  private static Challenger decodeChallenger(ChallengerEntry entry) {
    return new Challenger(
        entry.getName(),
        new OptimizerSettings(
            OptimizerSettings.Type.valueOf(entry.getOptimizerType()),
            entry.getLearningRate(),
            entry.getL1(),
            entry.getL2(),
            entry.getGradientClip()));
  }
}
