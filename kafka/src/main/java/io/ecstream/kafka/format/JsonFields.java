package io.ecstream.kafka.format;

import static io.ecstream.config.fields.FieldNames.EVENT_ID;
import static io.ecstream.config.fields.FieldNames.STREAM;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.protocol.InvalidEventException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of a record's value. Each method throws {@link InvalidEventException}, whose
 * reason names the field.
 */
final class JsonFields {
  static final JsonFactory JSON =
      JsonFactory.builder()
          // Python writes a missing float as NaN.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** Reads from a parser that is at the start of an object. */
  interface ObjectParser<T> {
    T parseFields(JsonParser parser) throws IOException;
  }

  private JsonFields() {}

  /** Reads {@code value}, or its payload if it is a {@link ConnectEnvelope}. */
  static <T> T parseObject(byte @Nullable [] value, ObjectParser<T> objectParser) {
    if (value == null) {
      throw new InvalidEventException("the value is null, expected a JSON object");
    }
    try (JsonParser parser = JSON.createParser(ConnectEnvelope.unwrapPayload(value))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidEventException("the value is not a JSON object");
      }
      return objectParser.parseFields(parser);
    } catch (IOException e) {
      throw createSyntaxException(e);
    }
  }

  static List<JsonValue> readValues(byte @Nullable [] value) {
    return parseObject(
        value,
        parser -> {
          List<JsonValue> values = new ArrayList<>();
          for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            values.add(readValue(name, parser));
          }
          if (parser.nextToken() != null) {
            throw new InvalidEventException(
                "text follows the JSON object; send one event per record");
          }
          return values;
        });
  }

  /** Reads the value that follows the field {@code name}. */
  static JsonValue readValue(String name, JsonParser parser) throws IOException {
    JsonValue value = new JsonValue(name, parser.nextToken(), parser.getText());
    parser.skipChildren();
    return value;
  }

  /** Converts the fields below {@code endField}. Of the others, it notes only the presence. */
  static EventFields convertValues(List<JsonValue> values, FieldNames names, int endField) {
    EventFields fields = new EventFields(names.getFieldCount());
    int[] indexes = names.matchNames(values.stream().map(JsonValue::name).toList(), "fields");
    for (int field = 0; field < indexes.length; field++) {
      if (indexes[field] >= 0) {
        fields.presentFields.set(field);
        if (field < endField) {
          convertValue(values.get(indexes[field]), field, names, fields);
        }
      }
    }
    return fields;
  }

  private static void convertValue(
      JsonValue value, int field, FieldNames names, EventFields fields) {
    if (field == STREAM) {
      fields.stream = value.convertToStream();
    } else if (field == FieldNames.LABEL) {
      fields.numbers[field] = value.convertToLabel(names.findLabelValues(value.name()));
    } else if (names.isCategorical(field)) {
      fields.setText(field, value.convertToCategory(names.getFeatureColumn(field)));
    } else if (field != EVENT_ID) {
      fields.numbers[field] = value.convertToNumber();
    } else if (value.isString()) {
      fields.textId = value.text();
    } else {
      fields.eventId = value.convertToIntegerId();
    }
  }

  static void requireId(EventFields fields, FieldNames names) {
    if (!fields.presentFields.get(EVENT_ID)) {
      throw new InvalidEventException("field '%s' is absent".formatted(names.getName(EVENT_ID)));
    }
  }

  static InvalidEventException createSyntaxException(IOException failure) {
    return new InvalidEventException(
        "invalid JSON: "
            + (failure instanceof JsonProcessingException json
                ? json.getOriginalMessage()
                : failure));
  }
}
