package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ecstream.client.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The value of an exported record. The same result always gives the same bytes. */
public final class ResultJson {
  static final String PREDICTION_FIELD = "probability";
  private static final String OFFSET_FIELD = "offset";

  private ResultJson() {}

  public static byte[] encodeResult(Result result) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(192);
    try (JsonGenerator generator = JsonFields.JSON.createGenerator(bytes)) {
      generator.writeStartObject();
      generator.writeNumberField(OFFSET_FIELD, result.offset());
      generator.writeNumberField("batch", result.batch());
      generator.writeNumberField("model_version", result.modelVersion());
      generator.writeStringField("stream", result.stream());
      if (result.textId() != null) {
        generator.writeStringField("event_id", result.textId());
      } else {
        generator.writeNumberField("event_id", result.eventId());
      }
      generator.writeFieldName("label");
      writeLabel(generator, result.label());
      generator.writeNumberField(PREDICTION_FIELD, result.prediction());
      if (!Double.isNaN(result.servedPrediction())) {
        generator.writeNumberField(EventFormat.SERVED_PREDICTION_FIELD, result.servedPrediction());
      }
      generator.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static void writeLabel(JsonGenerator generator, double label) throws IOException {
    if (Double.isNaN(label)) {
      generator.writeNull();
    } else if (label == (int) label) {
      generator.writeNumber((int) label);
    } else {
      generator.writeNumber(label);
    }
  }

  public static long decodeOffset(byte[] value) throws IOException {
    try (JsonParser parser = JsonFields.JSON.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || !OFFSET_FIELD.equals(parser.nextFieldName())) {
        throw new IOException("the position topic holds a record that is not an exported result");
      }
      parser.nextToken();
      return parser.getLongValue();
    }
  }
}
