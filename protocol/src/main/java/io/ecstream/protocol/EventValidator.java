package io.ecstream.protocol;

import static io.ecstream.protocol.InvalidEventException.throwIfFaulty;

import com.google.protobuf.ByteString;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.IntegerColumnCodec;
import io.ecstream.packing.PackedText;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.PackedEvents;
import java.nio.ByteBuffer;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;

/** Checks events against a job. Thread-safe, and allocates nothing per valid event. */
public final class EventValidator {
  /** The most UTF-8 bytes of a stream name. A text id counts against the same limit. */
  public static final int MAX_STREAM_BYTES = TextValidator.MAX_TEXT_BYTES;

  public static final double MAX_SAMPLE_WEIGHT = 1e6;

  private final JobDescription job;
  private final boolean isLogistic;
  private final HashedColumnCheck hashedColumns;

  /** No value up to this magnitude overflows in any feature, so it needs no division. */
  private final double safeMagnitude;

  public EventValidator(JobDescription job) {
    this.job = job;
    this.hashedColumns = new HashedColumnCheck(job);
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

  public int getMaxRequestEvents() {
    return job.getMaxRequestEvents();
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

  /** Like {@link #validateEvents}, for a packed request. */
  public EventTotals validatePackedEvents(PackedEvents packed) {
    validateEventCount(Integer.toUnsignedLong(packed.getEventCount()));
    EventTotals totals = tryValidateWithoutUnpacking(packed);
    if (totals == null) {
      EventColumns events = unpackAllButFeatures(packed);
      validateAllButFeatures(events);
      totals = EventTotals.countEvents(events);
    }
    FloatMatrix features = EventPacker.viewFeatures(packed, job.getFeaturesCount());
    if (features.exceedsMagnitude(safeMagnitude) || !hashedColumns.acceptsMatrix(features)) {
      validateFeatures(unpackAllButFeatures(packed), features.unpackRows());
    }
    return totals;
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
    if (fault == null && hashedColumns.hasColumns()) {
      fault = hashedColumns.findFault(index -> features[index]);
    }
    if (fault != null) {
      throw new InvalidEventException(
          0, stream, textId == null ? Long.toString(eventId) : textId, fault);
    }
  }

  /**
   * Checks all but the features, and text only by its dictionary. Returns null if the unpacked
   * events must decide, which also name the event and the column of a fault.
   */
  private @Nullable EventTotals tryValidateWithoutUnpacking(PackedEvents packed) {
    int eventCount = packed.getEventCount();
    try {
      PackedText streams = new PackedText(ByteStrings.viewArray(packed.getStreams()), eventCount);
      PackedText textIds =
          packed.getTextIds().isEmpty()
              ? null
              : new PackedText(ByteStrings.viewArray(packed.getTextIds()), eventCount);
      long streamBytes = streams.countRowBytes();
      long textIdBytes = textIds == null ? 0 : textIds.countRowBytes();
      IntegerColumnCodec.validateColumn(ByteStrings.viewArray(packed.getEventIds()), eventCount);
      double[] values = new double[eventCount + ColumnReader.PADDING];
      EventPacker.readColumn(packed.getLabels(), eventCount, values);
      int labelledCount = 0;
      boolean isValid = true;
      for (int row = 0; row < eventCount; row++) {
        isValid &= isLabelValid(values[row]);
        labelledCount += Double.isNaN(values[row]) ? 0 : 1;
      }
      return isValid
              && Math.max(streamBytes, textIdBytes) <= EventPacker.MAX_REQUEST_TEXT_BYTES
              && TextValidator.areDictionariesValid(streams, textIds)
              && (textIdBytes == 0 || areAllZero(packed.getEventIds(), eventCount))
              && isColumnValid(
                  packed.getSampleWeights(),
                  eventCount,
                  values,
                  EventValidator::findSampleWeightFault)
              && isColumnValid(
                  packed.getServedPredictions(),
                  eventCount,
                  values,
                  this::findServedPredictionFault)
          ? new EventTotals(eventCount, labelledCount, (int) streamBytes, (int) textIdBytes)
          : null;
    } catch (IllegalArgumentException malformedColumn) {
      return null;
    }
  }

  private static EventColumns unpackAllButFeatures(PackedEvents packed) {
    return EventPacker.unpackEvents(packed, 0, EventPacker.MAX_REQUEST_TEXT_BYTES);
  }

  private static boolean areAllZero(ByteString packedIds, int eventCount) {
    ByteBuffer ids = Columns.viewColumn(EventPacker.unpackIntegers(packedIds, eventCount));
    return ids.equals(ByteBuffer.allocate(ids.remaining()));
  }

  /** Checks an optional column, which it reads into {@code values}. */
  private static boolean isColumnValid(
      ByteString packed,
      int eventCount,
      double[] values,
      DoubleFunction<@Nullable String> findFault) {
    if (packed.isEmpty()) {
      return true;
    }
    EventPacker.readColumn(packed, eventCount, values);
    for (int row = 0; row < eventCount; row++) {
      if (findFault.apply(values[row]) != null) {
        return false;
      }
    }
    return true;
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
    for (int row = 0; hashedColumns.hasColumns() && row < valueCount / featureCount; row++) {
      int start = row * featureCount;
      throwIfFaulty(
          events,
          row,
          hashedColumns.findFault(index -> values.getDouble((start + index) * Double.BYTES)));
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

  /** Does not branch on the label, which is unpredictable. A comparison with NaN is false. */
  private boolean isLabelValid(double label) {
    return !(isLogistic ? Math.abs(label * (label - 1)) > 0 : Math.abs(label) > Double.MAX_VALUE);
  }

  private @Nullable String findLabelFault(double label) {
    if (isLabelValid(label)) {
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
