package io.ecstream.kafka.format;

import com.google.common.hash.Hashing;
import io.ecstream.config.fields.FieldNames;

/**
 * The fields of an event's record.
 *
 * @param allowsAbsentFeatures treat an absent feature as a missing value
 * @param allowsLabelsWithoutFeatures accept a label whose features are all missing
 */
public record EventFormat(
    FieldNames names, boolean allowsAbsentFeatures, boolean allowsLabelsWithoutFeatures) {
  /** The default names, which an exported result always has. */
  public static final EventFormat DEFAULTS = new EventFormat(FieldNames.DEFAULTS, false, false);

  static final String SERVED_PREDICTION_FIELD = "served_prediction";

  /**
   * Returns a hash of the job and the options, which is the same in every process. It omits
   * job_epoch, since a running import keeps its job after an update of the optimizer.
   */
  public long computeHash() {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putBytes(names.getJob().toBuilder().clearJobEpoch().build().toByteArray())
        .putBoolean(allowsAbsentFeatures)
        .putBoolean(allowsLabelsWithoutFeatures)
        .hash()
        .asLong();
  }
}
