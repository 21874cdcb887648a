package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.Bytes;
import io.ecstream.client.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The value of an exported record. The same result always gives the same bytes. */
public final class ResultJson {
  static final String PREDICTION_FIELD = "probability";
  private static final String OFFSET_FIELD = "offset";

  // These cannot occur inside a string, where a quote is escaped.
  private static final byte[] STREAM_NAME = ",\"stream\":".getBytes(UTF_8);
  private static final byte[] PREDICTION_NAME = ",\"probability\":".getBytes(UTF_8);
  private static final byte[] NULL_LABEL = ",\"label\":null".getBytes(UTF_8);
  private static final byte[] OFFSET_NAME = "{\"offset\":".getBytes(UTF_8);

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

  /** Returns a position that has no result, for a subscription that has exported none. */
  public static byte[] encodeOffset(long offset) {
    return Bytes.concat(OFFSET_NAME, (offset + "}").getBytes(UTF_8));
  }

  /** Returns whether {@code value} has the layout of {@link #encodeResult}. */
  public static boolean isResult(byte @Nullable [] value) {
    if (value == null || Bytes.indexOf(value, OFFSET_NAME) != 0) {
      return false;
    }
    int streamIndex = Bytes.indexOf(value, STREAM_NAME);
    return streamIndex > 0 && Bytes.indexOf(value, PREDICTION_NAME) > streamIndex;
  }

  /** Returns the bytes of the stream, the id and the label of {@code result}. */
  public static ByteBuffer viewEventFields(byte[] result) {
    int start = Bytes.indexOf(result, STREAM_NAME);
    return ByteBuffer.wrap(result, start, Bytes.indexOf(result, PREDICTION_NAME) - start);
  }

  public static boolean hasLabel(byte[] result) {
    return Bytes.indexOf(result, NULL_LABEL) < 0;
  }

  public static long decodeOffset(byte[] value) {
    try (JsonParser parser = JsonFields.JSON.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || !OFFSET_FIELD.equals(parser.nextFieldName())) {
        throw new IOException("the position topic holds a record that is not an exported result");
      }
      parser.nextToken();
      return parser.getLongValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
