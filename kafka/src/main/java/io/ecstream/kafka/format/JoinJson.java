package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ecstream.client.Event;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of the label join. Thread-safe. Decoding throws {@link InvalidEventException}. */
public final class JoinJson {
  private final EventFormat format;
  private final EventValidator labelValidator;

  public JoinJson(JobDescription job, EventFormat format) {
    this.format = format;
    this.labelValidator = new EventValidator(job.toBuilder().clearFeatures().build());
  }

  /** Returns the id in {@code value} as text, and parses nothing after it. */
  public static String decodeId(byte @Nullable [] value, EventFormat format) {
    return JsonFields.parseObject(
        value,
        parser -> {
          for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if (name.equals(format.idField())) {
              return parseId(parser);
            }
            parser.skipChildren();
          }
          throw JsonFields.createAbsenceException(format.idField());
        });
  }

  public Outcome decodeLabel(byte @Nullable [] value) {
    Outcome label = JsonFields.parseObject(value, parser -> parseOutcome(parser, format, false));
    if (Double.isNaN(label.label())) {
      throw new InvalidEventException(
          "field '%s' is absent or null".formatted(format.labelField()));
    }
    Event.createLabelled(
            Objects.requireNonNullElse(label.stream(), ""),
            label.id(),
            label.label(),
            new double[0])
        .validateValues(labelValidator);
    return label;
  }

  public static Outcome decodeResult(byte @Nullable [] value) {
    Outcome result =
        JsonFields.parseObject(value, parser -> parseOutcome(parser, EventFormat.DEFAULTS, true));
    if (result.stream() == null || Double.isNaN(result.prediction())) {
      throw new InvalidEventException(
          "field 'stream' or 'probability' is absent, expected a result of 'ecstream kafka export'");
    }
    return result;
  }

  /**
   * Returns the valid JSON {@code event} with a label and a served prediction. Numbers keep their
   * digits.
   */
  public byte[] addLabel(byte[] event, double label, double servedPrediction) {
    return JsonFields.parseObject(
        event,
        parser -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream(event.length + 64);
          try (JsonGenerator generator = JsonFields.JSON.createGenerator(bytes)) {
            generator.writeStartObject();
            copyOtherFields(parser, generator);
            generator.writeFieldName(format.labelField());
            ResultJson.writeLabel(generator, label);
            generator.writeNumberField(EventFormat.SERVED_PREDICTION_FIELD, servedPrediction);
            generator.writeEndObject();
          }
          return bytes.toByteArray();
        });
  }

  private void copyOtherFields(JsonParser parser, JsonGenerator generator) throws IOException {
    for (JsonToken token = parser.nextToken();
        !parser.getParsingContext().inRoot();
        token = parser.nextToken()) {
      if (token == JsonToken.FIELD_NAME
          && parser.getParsingContext().getNestingDepth() == 1
          && isReplacedField(parser.currentName())) {
        parser.nextToken();
      } else if (token.isNumeric()) {
        generator.writeNumber(parser.getText());
      } else {
        generator.copyCurrentEvent(parser);
      }
    }
  }

  private boolean isReplacedField(String name) {
    return name.equals(format.labelField()) || name.equals(EventFormat.SERVED_PREDICTION_FIELD);
  }

  private static Outcome parseOutcome(JsonParser parser, EventFormat format, boolean isResult)
      throws IOException {
    String id = null;
    String stream = null;
    double label = Double.NaN;
    double prediction = Double.NaN;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (name.equals(format.idField())) {
        id = parseId(parser);
      } else if (name.equals(format.streamField())) {
        stream = JsonFields.parseText(parser);
      } else if (name.equals(format.labelField())) {
        label = JsonFields.parseNumber(parser);
      } else if (isResult && name.equals(ResultJson.PREDICTION_FIELD)) {
        prediction = JsonFields.parseNumber(parser);
      } else {
        parser.skipChildren();
      }
    }
    JsonFields.requireEnd(parser);
    if (id == null) {
      throw JsonFields.createAbsenceException(format.idField());
    }
    return new Outcome(id, stream, label, prediction);
  }

  private static String parseId(JsonParser parser) throws IOException {
    return parser.hasToken(JsonToken.VALUE_STRING)
        ? parser.getText()
        : Long.toString(JsonFields.parseIntegerId(parser));
  }
}
