package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.ecstream.protocol.InvalidEventException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of a record's value. Each method throws {@link InvalidEventException}, whose
 * reason names the field.
 */
final class JsonFields {
  static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          // Python writes a missing float as NaN.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** Reads from a parser that is at the start of an object. */
  interface ObjectParser<T> {
    T parseFields(JsonParser parser) throws IOException;
  }

  private JsonFields() {}

  static <T> T parseObject(byte @Nullable [] value, ObjectParser<T> objectParser) {
    if (value == null) {
      throw new InvalidEventException("the value is null, expected a JSON object");
    }
    try (JsonParser parser = JSON.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidEventException("the value is not a JSON object");
      }
      return objectParser.parseFields(parser);
    } catch (IOException e) {
      throw new InvalidEventException(
          "invalid JSON: "
              + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e));
    }
  }

  static void requireEnd(JsonParser parser) throws IOException {
    if (parser.nextToken() != null) {
      throw new InvalidEventException("text follows the JSON object; send one event per record");
    }
  }

  static String parseText(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createTypeException(parser, "a string");
    }
    return parser.getText();
  }

  static long parseIntegerId(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw createTypeException(parser, "a 64-bit integer or a string");
    }
    return parser.getLongValue();
  }

  static double parseNumber(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_NULL -> Double.NaN;
      case VALUE_TRUE -> 1;
      case VALUE_FALSE -> 0;
      default -> throw createTypeException(parser, "a number or null");
    };
  }

  static InvalidEventException createAbsenceException(String field) {
    return new InvalidEventException("field '%s' is absent".formatted(field));
  }

  private static InvalidEventException createTypeException(JsonParser parser, String expected)
      throws IOException {
    String quote = parser.hasToken(JsonToken.VALUE_STRING) ? "\"" : "";
    return new InvalidEventException(
        "field '%s' is %s%.80s%s, expected %s"
            .formatted(parser.currentName(), quote, parser.getText(), quote, expected));
  }
}
