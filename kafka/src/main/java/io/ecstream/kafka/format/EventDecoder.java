package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a valid event; docs/kafka.md has the format. Thread-safe. */
public final class EventDecoder {
  // The indexes of the fields. The features follow, and then the earlier label fields.
  private static final int STREAM = 0;
  private static final int EVENT_ID = 1;
  private static final int LABEL = 2;
  private static final int SAMPLE_WEIGHT = 3;
  private static final int SERVED_PREDICTION = 4;
  private static final int FIRST_FEATURE = 5;

  private final EventValidator validator;
  private final boolean allowsAbsentFeatures;
  private final List<String> fieldNames;
  private final int featureEndIndex;

  // A decoder is used for as long as its command runs.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<FieldMatcher> matchers;

  public EventDecoder(JobDescription job, EventFormat format) {
    this.validator = new EventValidator(job);
    this.allowsAbsentFeatures = format.allowsAbsentFeatures();
    List<String> currentNames =
        Stream.concat(
                Stream.of(
                    format.streamField(),
                    format.idField(),
                    format.labelField(),
                    "sample_weight",
                    EventFormat.SERVED_PREDICTION_FIELD),
                job.getFeaturesList().stream().map(JobDescription.Feature::getName))
            .toList();
    this.featureEndIndex = currentNames.size();
    this.fieldNames =
        Stream.concat(
                currentNames.stream(),
                format.earlierLabelFields().stream().filter(name -> !currentNames.contains(name)))
            .toList();
    // A feature replaces an earlier field of its name, since a job of 0.2.0 can have the feature
    // served_prediction.
    this.matchers = ThreadLocal.withInitial(() -> new FieldMatcher(fieldNames));
  }

  /** Throws {@link InvalidEventException}, whose reason names the field. */
  public Event decodeEvent(byte @Nullable [] key, byte @Nullable [] value) {
    Event event = JsonFields.parseObject(value, parser -> parseEvent(parser, key));
    event.validateValues(validator);
    return event;
  }

  private Event parseEvent(JsonParser parser, byte @Nullable [] key) throws IOException {
    String stream = null;
    String textId = null;
    long eventId = 0;
    double[] numbers = new double[fieldNames.size()];
    Arrays.fill(numbers, Double.NaN);
    BitSet presentFields = new BitSet(fieldNames.size());
    FieldMatcher matcher = matchers.get();
    int index = FieldMatcher.NO_FIELD;
    while ((index = matcher.readField(parser, index)) != FieldMatcher.NO_FIELD) {
      if (presentFields.get(index)) {
        throw new InvalidEventException("field '%s' occurs twice".formatted(fieldNames.get(index)));
      }
      presentFields.set(index);
      if (index > EVENT_ID) {
        numbers[index] = JsonFields.parseNumber(parser);
      } else if (index == STREAM) {
        stream = JsonFields.parseText(parser);
      } else if (parser.hasToken(JsonToken.VALUE_STRING)) {
        textId = parser.getText();
      } else {
        eventId = JsonFields.parseIntegerId(parser);
      }
    }
    JsonFields.requireEnd(parser);
    if (presentFields.length() > featureEndIndex && !presentFields.get(LABEL)) {
      numbers[LABEL] = numbers[presentFields.length() - 1];
    }
    checkRequiredFields(presentFields, !Double.isNaN(numbers[LABEL]));
    return new Event(
        stream != null ? stream : decodeKey(key),
        eventId,
        numbers[LABEL],
        Double.isNaN(numbers[SAMPLE_WEIGHT]) ? 1 : numbers[SAMPLE_WEIGHT],
        Arrays.copyOfRange(numbers, FIRST_FEATURE, featureEndIndex),
        textId,
        numbers[SERVED_PREDICTION]);
  }

  private void checkRequiredFields(BitSet presentFields, boolean hasLabel) {
    if (!presentFields.get(EVENT_ID)) {
      throw JsonFields.createAbsenceException(fieldNames.get(EVENT_ID));
    }
    int absentIndex = presentFields.nextClearBit(FIRST_FEATURE);
    if (absentIndex >= featureEndIndex) {
      return;
    }
    boolean hasFeatures = !presentFields.get(FIRST_FEATURE, featureEndIndex).isEmpty();
    if (hasLabel && !hasFeatures) {
      throw new InvalidEventException(
          "the record has a label but none of the job's features, such as '%s'; repeat the event's features with its label, or let 'ecstream kafka join' add them"
              .formatted(fieldNames.get(absentIndex)));
    }
    if (!allowsAbsentFeatures) {
      String remedy =
          hasFeatures
              ? "send null for a missing value, or pass --allow-absent-features"
              : "the record has none of the job's features, which must be top-level fields";
      throw new InvalidEventException(
          "feature '%s' is absent; %s".formatted(fieldNames.get(absentIndex), remedy));
    }
  }

  private String decodeKey(byte @Nullable [] key) {
    ByteString bytes = key == null ? null : ByteString.copyFrom(key);
    if (bytes == null || !bytes.isValidUtf8()) {
      throw new InvalidEventException(
          "field '%s' is absent, and the key is not UTF-8 text".formatted(fieldNames.get(STREAM)));
    }
    return bytes.toStringUtf8();
  }
}
