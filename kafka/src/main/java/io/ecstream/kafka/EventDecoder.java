package io.ecstream.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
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
final class EventDecoder {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          // Python writes a missing float as NaN.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  // The indexes of the fields. The features follow.
  private static final int STREAM = 0;
  private static final int EVENT_ID = 1;
  private static final int LABEL = 2;
  private static final int SAMPLE_WEIGHT = 3;
  private static final int FIRST_FEATURE = 4;

  private final EventValidator validator;
  private final boolean allowsAbsentFeatures;
  private final List<String> fieldNames;
  private final Map<String, Integer> fieldIndexes = new HashMap<>();

  EventDecoder(JobDescription job, boolean allowsAbsentFeatures) {
    this.validator = new EventValidator(job);
    this.allowsAbsentFeatures = allowsAbsentFeatures;
    this.fieldNames =
        Stream.concat(
                Stream.of("stream", "event_id", "label", "sample_weight"),
                job.getFeaturesList().stream().map(JobDescription.Feature::getName))
            .toList();
    fieldNames.forEach(name -> fieldIndexes.put(name, fieldIndexes.size()));
  }

  /** Throws {@link InvalidEventException}, whose reason names the field. */
  Event decodeEvent(byte @Nullable [] key, byte @Nullable [] value) {
    if (value == null) {
      throw new InvalidEventException("the value is null, expected a JSON object");
    }
    try (JsonParser parser = JSON.createParser(value)) {
      Event event = parseObject(parser, key);
      validator.validateEvent(
          event.stream(), event.eventId(), event.label(), event.sampleWeight(), event.features());
      return event;
    } catch (IOException e) {
      throw new InvalidEventException(
          "invalid JSON: "
              + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e));
    }
  }

  private Event parseObject(JsonParser parser, byte @Nullable [] key) throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw new InvalidEventException("the value is not a JSON object");
    }
    String stream = null;
    long eventId = 0;
    double[] numbers = new double[fieldNames.size()];
    Arrays.fill(numbers, Double.NaN);
    BitSet presentFields = new BitSet(fieldNames.size());
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      Integer index = fieldIndexes.get(name);
      if (index == null) {
        parser.skipChildren();
        continue;
      }
      if (presentFields.get(index)) {
        throw new InvalidEventException("field '%s' occurs twice".formatted(name));
      }
      presentFields.set(index);
      switch (index) {
        case STREAM -> stream = parseText(parser);
        case EVENT_ID -> eventId = parseInteger(parser);
        default -> numbers[index] = parseNumber(parser);
      }
    }
    if (parser.nextToken() != null) {
      throw new InvalidEventException("text follows the JSON object; send one event per record");
    }
    checkRequiredFields(presentFields, !Double.isNaN(numbers[LABEL]));
    return new Event(
        stream != null ? stream : decodeKey(key),
        eventId,
        numbers[LABEL],
        Double.isNaN(numbers[SAMPLE_WEIGHT]) ? 1 : numbers[SAMPLE_WEIGHT],
        Arrays.copyOfRange(numbers, FIRST_FEATURE, numbers.length));
  }

  private void checkRequiredFields(BitSet presentFields, boolean hasLabel) {
    if (!presentFields.get(EVENT_ID)) {
      throw new InvalidEventException("field 'event_id' is absent");
    }
    int absentIndex = presentFields.nextClearBit(FIRST_FEATURE);
    if (absentIndex == fieldNames.size()) {
      return;
    }
    boolean hasFeatures = presentFields.nextSetBit(FIRST_FEATURE) >= 0;
    if (hasLabel && !hasFeatures) {
      throw new InvalidEventException(
          "the record has a label but none of the job's features, such as '%s'; labels are not joined to earlier events, so repeat the event's features with its label"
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

  private static String decodeKey(byte @Nullable [] key) {
    ByteString bytes = key == null ? null : ByteString.copyFrom(key);
    if (bytes == null || !bytes.isValidUtf8()) {
      throw new InvalidEventException("field 'stream' is absent, and the key is not UTF-8 text");
    }
    return bytes.toStringUtf8();
  }

  private static String parseText(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createTypeException(parser, "a string");
    }
    return parser.getText();
  }

  private static long parseInteger(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw createTypeException(parser, "a 64-bit integer");
    }
    return parser.getLongValue();
  }

  private static double parseNumber(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_NULL -> Double.NaN;
      case VALUE_TRUE -> 1;
      case VALUE_FALSE -> 0;
      default -> throw createTypeException(parser, "a number or null");
    };
  }

  private static InvalidEventException createTypeException(JsonParser parser, String expected)
      throws IOException {
    String quote = parser.hasToken(JsonToken.VALUE_STRING) ? "\"" : "";
    return new InvalidEventException(
        "field '%s' is %s%.80s%s, expected %s"
            .formatted(parser.currentName(), quote, parser.getText(), quote, expected));
  }
}
