package io.ecstream.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ecstream.client.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The value of an exported record. The same result always gives the same bytes. */
final class ResultJson {
  private static final JsonFactory JSON = new JsonFactory();
  private static final String OFFSET_FIELD = "offset";

  private ResultJson() {}

  static byte[] encodeResult(Result result) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(192);
    try (JsonGenerator generator = JSON.createGenerator(bytes)) {
      generator.writeStartObject();
      generator.writeNumberField(OFFSET_FIELD, result.offset());
      generator.writeNumberField("batch", result.batch());
      generator.writeNumberField("model_version", result.modelVersion());
      generator.writeStringField("stream", result.stream());
      generator.writeNumberField("event_id", result.eventId());
      generator.writeFieldName("label");
      if (Double.isNaN(result.label())) {
        generator.writeNull();
      } else if (result.label() == (int) result.label()) {
        generator.writeNumber((int) result.label());
      } else {
        generator.writeNumber(result.label());
      }
      generator.writeNumberField("probability", result.prediction());
      generator.writeEndObject();
    }
    return bytes.toByteArray();
  }

  static long decodeOffset(byte[] value) throws IOException {
    try (JsonParser parser = JSON.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || !OFFSET_FIELD.equals(parser.nextFieldName())) {
        throw new IOException("the position topic holds a record that is not an exported result");
      }
      parser.nextToken();
      return parser.getLongValue();
    }
  }
}
