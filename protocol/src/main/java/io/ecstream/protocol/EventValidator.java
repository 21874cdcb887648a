package io.ecstream.protocol;

import static io.ecstream.protocol.InvalidEventException.throwIfFaulty;

import com.google.protobuf.ByteString;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.PackedEvents;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Checks events against a job. Thread-safe, and allocates nothing per valid event. */
public final class EventValidator {
  /** The most UTF-8 bytes of a stream name. A text id counts against the same limit. */
  public static final int MAX_STREAM_BYTES = TextValidator.MAX_TEXT_BYTES;

  public static final double MAX_SAMPLE_WEIGHT = 1e6;

  private final JobDescription job;
  private final boolean isLogistic;

  /** No value up to this magnitude overflows in any feature, so it needs no division. */
  private final double safeMagnitude;

  public EventValidator(JobDescription job) {
    this.job = job;
    this.isLogistic = job.getLoss() == JobDescription.Loss.LOSS_LOGISTIC;
    this.safeMagnitude =
        job.getFeaturesList().stream()
            .mapToDouble(EventValidator::computeSafeMagnitude)
            .min()
            .orElse(0);
  }

  /** Returns a magnitude up to which every value is valid in every feature. */
  public double getSafeMagnitude() {
    return safeMagnitude;
  }

  /**
   * Checks the events of one request.
   *
   * @throws InvalidEventException if they are not 1 to {@code max_request_events} valid events
   */
  public void validateEvents(EventColumns events) {
    validateEventCount(Columns.countEvents(events));
    validateColumns(events);
  }

  /** Like {@link #validateEvents}, for a packed request. Returns its events without features. */
  public EventColumns validatePackedEvents(PackedEvents packed) {
    validateEventCount(Integer.toUnsignedLong(packed.getEventCount()));
    EventColumns events = EventPacker.unpackEvents(packed, 0, EventPacker.MAX_REQUEST_TEXT_BYTES);
    FloatMatrix features = EventPacker.viewFeatures(packed, job.getFeaturesCount());
    validateAllButFeatures(events);
    if (features.exceedsMagnitude(safeMagnitude)) {
      validateFeatures(events, features.unpackRows());
    }
    return events;
  }

  /**
   * Checks any number of events.
   *
   * @throws InvalidEventException if the column lengths are inconsistent or an event is invalid
   */
  public void validateColumns(EventColumns events) {
    int eventCount = Columns.countEvents(events);
    validateLength("event_ids", events.getEventIds(), eventCount, Long.BYTES);
    validateLength("stream_lengths", events.getStreamLengths(), eventCount, Character.BYTES);
    validateLength("labels", events.getLabels(), eventCount, Double.BYTES);
    validateOptionalLength("sample_weights", events.getSampleWeights(), eventCount, Double.BYTES);
    validateOptionalLength(
        "text_id_lengths", events.getTextIdLengths(), eventCount, Character.BYTES);
    validateOptionalLength(
        "served_predictions", events.getServedPredictions(), eventCount, Double.BYTES);
    validateLength(
        "features", events.getFeatures(), eventCount, job.getFeaturesCount() * Double.BYTES);
    validateAllButFeatures(events);
    validateFeatures(events, Columns.viewColumn(events.getFeatures()));
  }

  /** Checks one event that has an integer id and no served prediction. */
  public void validateEvent(
      String stream, long eventId, double label, double sampleWeight, double[] features) {
    validateEvent(stream, eventId, label, sampleWeight, features, null, Double.NaN);
  }

  /**
   * Checks one event, which an exception reports as event 0.
   *
   * @throws InvalidEventException if it is invalid
   */
  public void validateEvent(
      String stream,
      long eventId,
      double label,
      double sampleWeight,
      double[] features,
      @Nullable String textId,
      double servedPrediction) {
    String fault = TextValidator.findFault(stream, eventId, textId);
    if (fault == null) {
      fault = findServedPredictionFault(servedPrediction);
    }
    if (fault == null) {
      fault = findLabelFault(label);
    }
    if (fault == null) {
      fault = findSampleWeightFault(sampleWeight);
    }
    if (fault == null && features.length != job.getFeaturesCount()) {
      fault =
          "features has %d values, expected %d".formatted(features.length, job.getFeaturesCount());
    }
    for (int index = 0; fault == null && index < features.length; index++) {
      fault = findFeatureFault(index, features[index]);
    }
    if (fault != null) {
      throw new InvalidEventException(
          0, stream, textId == null ? Long.toString(eventId) : textId, fault);
    }
  }

  private void validateAllButFeatures(EventColumns events) {
    TextValidator.validateColumns(events);
    validateLabels(events, Columns.countEvents(events));
    validateSampleWeights(events);
    validateServedPredictions(events);
  }

  private void validateEventCount(long eventCount) {
    if (eventCount < 1 || eventCount > job.getMaxRequestEvents()) {
      throw new InvalidEventException(
          "a request must hold 1 to %d events, found %d"
              .formatted(job.getMaxRequestEvents(), eventCount));
    }
  }

  private static double computeSafeMagnitude(JobDescription.Feature feature) {
    // The factor of 4 covers the rounding errors of this bound and of the standardization.
    return Double.MAX_VALUE / 4 * Math.min(1, Math.abs(feature.getScale()))
        - Math.abs(feature.getOffset());
  }

  private static void validateLength(
      String columnName, ByteString column, int eventCount, int eventBytes) {
    long expectedBytes = (long) eventCount * eventBytes;
    if (column.size() != expectedBytes) {
      throw new InvalidEventException(
          "column %s has %d bytes, expected %d (%d events of %d bytes)"
              .formatted(columnName, column.size(), expectedBytes, eventCount, eventBytes));
    }
  }

  private static void validateOptionalLength(
      String columnName, ByteString column, int eventCount, int eventBytes) {
    if (!column.isEmpty()) {
      validateLength(columnName, column, eventCount, eventBytes);
    }
  }

  private void validateLabels(EventColumns events, int eventCount) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    for (int row = 0; row < eventCount; row++) {
      throwIfFaulty(events, row, findLabelFault(labels.getDouble(row * Double.BYTES)));
    }
  }

  private static void validateSampleWeights(EventColumns events) {
    ByteBuffer weights = Columns.viewColumn(events.getSampleWeights());
    for (int row = 0; row < weights.limit() / Double.BYTES; row++) {
      throwIfFaulty(events, row, findSampleWeightFault(weights.getDouble(row * Double.BYTES)));
    }
  }

  private void validateServedPredictions(EventColumns events) {
    ByteBuffer predictions = Columns.viewColumn(events.getServedPredictions());
    for (int row = 0; predictions.hasRemaining(); row++) {
      throwIfFaulty(events, row, findServedPredictionFault(predictions.getDouble()));
    }
  }

  private void validateFeatures(EventColumns events, ByteBuffer values) {
    int valueCount = values.limit() / Double.BYTES;
    int featureCount = job.getFeaturesCount();
    for (int index = 0; index < valueCount; index++) {
      double value = values.getDouble(index * Double.BYTES);
      if (Math.abs(value) > safeMagnitude) {
        throwIfFaulty(events, index / featureCount, findFeatureFault(index % featureCount, value));
      }
    }
  }

  private @Nullable String findServedPredictionFault(double prediction) {
    boolean isInvalid =
        isLogistic ? prediction < 0 || prediction > 1 : Double.isInfinite(prediction);
    return isInvalid
        ? "served_prediction is %s, expected %s or none"
            .formatted(prediction, isLogistic ? "0 to 1" : "a finite number")
        : null;
  }

  private @Nullable String findLabelFault(double label) {
    if (Double.isNaN(label) || (isLogistic ? label == 0 || label == 1 : Double.isFinite(label))) {
      return null;
    }
    return "label is %s, expected %s or none"
        .formatted(label, isLogistic ? "0, 1" : "a finite number");
  }

  private static @Nullable String findSampleWeightFault(double weight) {
    return weight >= 0 && weight <= MAX_SAMPLE_WEIGHT
        ? null
        : "sample_weight is " + weight + ", expected 0 to 1e6";
  }

  private @Nullable String findFeatureFault(int featureIndex, double value) {
    if (Double.isNaN(value) || Math.abs(value) <= safeMagnitude) {
      return null;
    }
    JobDescription.Feature feature = job.getFeatures(featureIndex);
    if (!Double.isInfinite((value - feature.getOffset()) / feature.getScale())) {
      return null;
    }
    return "feature '%s' is %s, which gives an infinite (value - %s) / %s"
        .formatted(feature.getName(), value, feature.getOffset(), feature.getScale());
  }
}
