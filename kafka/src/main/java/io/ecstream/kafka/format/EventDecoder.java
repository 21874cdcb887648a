package io.ecstream.kafka.format;

import static io.ecstream.kafka.format.EventFields.EVENT_ID;
import static io.ecstream.kafka.format.EventFields.FIRST_FEATURE;
import static io.ecstream.kafka.format.EventFields.LABEL;
import static io.ecstream.kafka.format.EventFields.SAMPLE_WEIGHT;
import static io.ecstream.kafka.format.EventFields.SERVED_PREDICTION;
import static io.ecstream.kafka.format.EventFields.STREAM;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a valid event; docs/kafka.md has the format. Thread-safe. */
public final class EventDecoder {

  private final EventValidator validator;
  private final boolean allowsAbsentFeatures;
  private final List<String> fieldNames;
  private final Map<String, Integer> fieldIndexes = new HashMap<>();
  private final int featureEndIndex;

  // A decoder is used for as long as its command runs.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<FlatObjectScanner> scanners;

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
    for (int index = 0; index < fieldNames.size(); index++) {
      fieldIndexes.put(fieldNames.get(index).intern(), index);
    }
    this.scanners =
        ThreadLocal.withInitial(() -> new FlatObjectScanner(fieldIndexes, fieldNames.size()));
  }

  /** Throws {@link InvalidEventException}, whose reason names the field. */
  public Event decodeEvent(byte @Nullable [] key, byte @Nullable [] value) {
    EventFields fields = value == null ? null : scanners.get().scanObject(value);
    Event event =
        createEvent(
            fields != null ? fields : JsonFields.parseObject(value, this::parseFields), key);
    event.validateValues(validator);
    return event;
  }

  EventFields parseFields(JsonParser parser) throws IOException {
    EventFields fields = new EventFields(fieldNames.size());
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      Integer index = fieldIndexes.get(name);
      if (index == null) {
        parser.skipChildren();
        continue;
      }
      if (fields.presentFields.get(index)) {
        throw new InvalidEventException("field '%s' occurs twice".formatted(name));
      }
      fields.presentFields.set(index);
      if (index > EVENT_ID) {
        fields.numbers[index] = JsonFields.parseNumber(parser);
      } else if (index == STREAM) {
        fields.stream = JsonFields.parseText(parser);
      } else if (token == JsonToken.VALUE_STRING) {
        fields.textId = parser.getText();
      } else {
        fields.eventId = JsonFields.parseIntegerId(parser);
      }
    }
    JsonFields.requireEnd(parser);
    return fields;
  }

  private Event createEvent(EventFields fields, byte @Nullable [] key) {
    BitSet presentFields = fields.presentFields;
    double[] numbers = fields.numbers;
    if (presentFields.length() > featureEndIndex && !presentFields.get(LABEL)) {
      numbers[LABEL] = numbers[presentFields.length() - 1];
    }
    checkRequiredFields(presentFields, !Double.isNaN(numbers[LABEL]));
    return new Event(
        fields.stream != null ? fields.stream : decodeKey(key),
        fields.eventId,
        numbers[LABEL],
        Double.isNaN(numbers[SAMPLE_WEIGHT]) ? 1 : numbers[SAMPLE_WEIGHT],
        Arrays.copyOfRange(numbers, FIRST_FEATURE, featureEndIndex),
        fields.textId,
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
