package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.PackedEvents;
import java.util.Arrays;

/**
 * Bounds on the magnitude of feature values. They let a commit tell, without the payload, that a
 * request that was validated before a job update is still valid, so the update need not refuse it.
 */
public final class BoundedValues {
  /** A value whose quotient by this scale is finite is below {@link #DEFAULT_MAGNITUDE}. */
  public static final double SCALE = 1e-150;

  /** The bound of a request that states none. */
  public static final double DEFAULT_MAGNITUDE = 2e158;

  private BoundedValues() {}

  /** Returns a magnitude up to which every value is valid in every feature of {@code job}. */
  public static double computeSafeMagnitude(Job job) {
    return new EventValidator(JobDescriptions.describeJob(job)).getSafeMagnitude();
  }

  /** Returns the largest magnitude among the feature values that are not missing. */
  public static double findMaxMagnitude(PackedEvents events, int featureCount) {
    ByteString rows =
        EventPacker.unpackMatrix(events.getFeatures(), events.getEventCount(), featureCount);
    return Arrays.stream(LittleEndian.decodeDoubles(rows.asReadOnlyByteBuffer()))
        .filter(value -> !Double.isNaN(value))
        .map(Math::abs)
        .max()
        .orElse(0);
  }
}
