package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.ByteBuffer;

/** Checks events against a job. Thread-safe, and allocates nothing per valid event. */
public final class EventValidator {
  public static final int MAX_STREAM_BYTES = 1024;
  public static final double MAX_SAMPLE_WEIGHT = 1e6;

  private static final int MAX_QUOTED_STREAM_BYTES = 80;

  private final JobDescription job;

  /** No value up to this magnitude overflows in any feature, so it needs no division. */
  private final double safeMagnitude;

  public EventValidator(JobDescription job) {
    this.job = job;
    this.safeMagnitude =
        job.getFeaturesList().stream()
            .mapToDouble(EventValidator::computeSafeMagnitude)
            .min()
            .orElse(0);
  }

  /**
   * Checks the events of one request.
   *
   * @throws InvalidEventException if they are not 1 to {@code max_request_events} valid events
   */
  public void validateEvents(EventColumns events) {
    int eventCount = Columns.countEvents(events);
    if (eventCount < 1 || eventCount > job.getMaxRequestEvents()) {
      throw new InvalidEventException(
          "a request must hold 1 to %d events, found %d"
              .formatted(job.getMaxRequestEvents(), eventCount));
    }
    validateColumns(events);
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
    if (!events.getSampleWeights().isEmpty()) {
      validateLength("sample_weights", events.getSampleWeights(), eventCount, Double.BYTES);
    }
    validateLength(
        "features", events.getFeatures(), eventCount, job.getFeaturesCount() * Double.BYTES);
    validateStreams(events, eventCount);
    validateLabels(events, eventCount);
    validateSampleWeights(events);
    validateFeatures(events);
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

  private static void validateStreams(EventColumns events, int eventCount) {
    ByteBuffer lengths = Columns.viewColumn(events.getStreamLengths());
    long totalBytes = 0;
    for (int row = 0; row < eventCount; row++) {
      totalBytes += lengths.getChar(row * Character.BYTES);
    }
    ByteString names = events.getStreamNames();
    if (totalBytes != names.size()) {
      throw new InvalidEventException(
          "column stream_names has %d bytes, but stream_lengths adds up to %d"
              .formatted(names.size(), totalBytes));
    }
    // A name within valid UTF-8 text is itself valid unless one of its ends splits a character.
    boolean isColumnValid = names.isValidUtf8();
    int start = 0;
    for (int row = 0; row < eventCount; row++) {
      int length = lengths.getChar(row * Character.BYTES);
      if (length > MAX_STREAM_BYTES) {
        throw createException(
            events,
            row,
            "stream has %d bytes, the limit is %d".formatted(length, MAX_STREAM_BYTES));
      }
      int end = start + length;
      boolean isValid =
          isColumnValid
              ? end == names.size() || !isContinuationByte(names.byteAt(end))
              : names.substring(start, end).isValidUtf8();
      if (!isValid) {
        throw createException(events, row, "stream is not valid UTF-8");
      }
      start = end;
    }
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xC0) == 0x80;
  }

  private void validateLabels(EventColumns events, int eventCount) {
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    boolean isLogistic = job.getLoss() == JobDescription.Loss.LOSS_LOGISTIC;
    for (int row = 0; row < eventCount; row++) {
      double label = labels.getDouble(row * Double.BYTES);
      boolean isValid = isLogistic ? label == 0 || label == 1 : Double.isFinite(label);
      if (!isValid && !Double.isNaN(label)) {
        String expected = isLogistic ? "0, 1" : "a finite number";
        throw createException(
            events, row, "label is %s, expected %s or none".formatted(label, expected));
      }
    }
  }

  private static void validateSampleWeights(EventColumns events) {
    ByteBuffer weights = Columns.viewColumn(events.getSampleWeights());
    for (int row = 0; row < weights.limit() / Double.BYTES; row++) {
      double weight = weights.getDouble(row * Double.BYTES);
      if (!(weight >= 0 && weight <= MAX_SAMPLE_WEIGHT)) {
        throw createException(events, row, "sample_weight is " + weight + ", expected 0 to 1e6");
      }
    }
  }

  private void validateFeatures(EventColumns events) {
    ByteBuffer values = Columns.viewColumn(events.getFeatures());
    int valueCount = values.limit() / Double.BYTES;
    for (int index = 0; index < valueCount; index++) {
      double value = values.getDouble(index * Double.BYTES);
      if (Math.abs(value) > safeMagnitude) {
        validateLargeValue(events, index, value);
      }
    }
  }

  private void validateLargeValue(EventColumns events, int index, double value) {
    JobDescription.Feature feature = job.getFeatures(index % job.getFeaturesCount());
    if (Double.isInfinite((value - feature.getOffset()) / feature.getScale())) {
      throw createException(
          events,
          index / job.getFeaturesCount(),
          "feature '%s' is %s, which is infinite after subtracting offset %s and dividing by scale %s"
              .formatted(feature.getName(), value, feature.getOffset(), feature.getScale()));
    }
  }

  private static InvalidEventException createException(
      EventColumns events, int row, String reason) {
    EventColumns event = Columns.sliceEvents(events, row, 1);
    ByteString name = event.getStreamNames();
    String stream =
        name.size() <= MAX_QUOTED_STREAM_BYTES
            ? name.toStringUtf8()
            : name.substring(0, MAX_QUOTED_STREAM_BYTES).toStringUtf8() + "...";
    long eventId = Columns.viewColumn(event.getEventIds()).getLong(0);
    return new InvalidEventException(row, stream, eventId, reason);
  }
}
