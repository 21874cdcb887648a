package io.ecstream.config.fields;

import io.ecstream.config.JobDescriptions;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.util.stream.IntStream;

/**
 * Refuses a label whose features are all missing. That is how a late label looks if it was not
 * joined with its event, and it would train only the intercept. Such a label still has a stream, so
 * the categories of the stream column count only in a job without other features. Immutable.
 */
public final class LabelFeatureCheck {
  private final int[] featureIndexes;

  public LabelFeatureCheck(JobDescription job) {
    int[] indexes =
        IntStream.range(0, job.getFeaturesCount())
            .filter(index -> !JobDescriptions.isStreamCategory(job, job.getFeatures(index)))
            .toArray();
    featureIndexes =
        indexes.length > 0 ? indexes : IntStream.range(0, job.getFeaturesCount()).toArray();
  }

  /** Throws {@link InvalidEventException} unless {@code label} is NaN or a feature has a value. */
  public void requireFeature(double label, double[] features) {
    if (Double.isNaN(label)) {
      return;
    }
    for (int index : featureIndexes) {
      if (!Double.isNaN(features[index])) {
        return;
      }
    }
    throw new InvalidEventException(
        "the event has a label but no value of any feature; repeat the event's features with its label, as 'ecstream kafka join' does, or pass %s if they are all unknown"
            .formatted(FieldValues.LABELS_WITHOUT_FEATURES_OPTION));
  }
}
