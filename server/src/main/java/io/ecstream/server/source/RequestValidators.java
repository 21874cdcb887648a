package io.ecstream.server.source;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.payload.BoundedValues;
import org.jspecify.annotations.Nullable;

/**
 * Validates requests that have the feature columns of one job, for scoring by the latest job.
 *
 * @param bounded accepts only values below {@link BoundedValues#DEFAULT_MAGNITUDE}; null unless the
 *     latest job accepts them all
 * @param exact accepts exactly the values that the latest job accepts
 */
record RequestValidators(int featureCount, @Nullable EventValidator bounded, EventValidator exact) {
  static RequestValidators create(JobCatalog jobs, long featuresEpoch, long latestEpoch) {
    Job requestJob = jobs.getLearner(featuresEpoch).getJob();
    Job latestJob = jobs.getLearner(latestEpoch).getJob();
    FeatureMapping mapping = jobs.getMapping(latestEpoch, featuresEpoch);
    JobDescription.Builder bounded = jobs.describeJob(featuresEpoch).toBuilder();
    JobDescription.Builder exact = jobs.describeJob(featuresEpoch).toBuilder();
    for (int index = 0; index < requestJob.getFeatureCount(); index++) {
      bounded.getFeaturesBuilder(index).setOffset(0).setScale(BoundedValues.SCALE);
      int latestIndex = mapping.findSourceIndex(index);
      if (latestIndex == FeatureMapping.ABSENT) {
        exact.getFeaturesBuilder(index).setOffset(0).setScale(1);
      } else {
        Feature feature = latestJob.features().get(latestIndex);
        exact.getFeaturesBuilder(index).setOffset(feature.offset()).setScale(feature.scale());
      }
    }
    return new RequestValidators(
        requestJob.getFeatureCount(),
        BoundedValues.computeSafeMagnitude(latestJob) >= BoundedValues.DEFAULT_MAGNITUDE
            ? new EventValidator(bounded.build())
            : null,
        new EventValidator(exact.build()));
  }
}
