package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ecstream.client.Event;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of the label join. Thread-safe. Decoding throws {@link InvalidEventException}. */
public final class JoinJson {
  /** The field that repeated scans have in common, and that their label names. */
  public static final String LABEL_ID_FIELD = "label_id";

  private final FieldNames names;
  private final EventValidator labelValidator;

  public JoinJson(JobDescription job, EventFormat format) {
    this.names = format.names();
    this.labelValidator = new EventValidator(job.toBuilder().clearFeatures().build());
  }

  /** Returns the id in {@code value} as text. After an id of the exact name, it parses nothing. */
  public static String decodeId(byte @Nullable [] value, EventFormat format) {
    String idName = format.names().getName(FieldNames.EVENT_ID);
    List<JsonValue> values =
        JsonFields.parseObject(
            value,
            parser -> {
              for (String name = parser.nextFieldName();
                  name != null;
                  name = parser.nextFieldName()) {
                if (name.equals(idName)) {
                  return List.of(JsonFields.readValue(name, parser));
                }
                parser.nextToken();
                parser.skipChildren();
              }
              return JsonFields.readValues(value);
            });
    return convertOutcome(values, format.names(), Double.NaN).id();
  }

  /**
   * Returns the label_id of an event or a label as text. Returns null if it has none, or if the job
   * uses that name for a column.
   */
  public @Nullable String decodeLabelId(byte @Nullable [] value) {
    if (names.findField(LABEL_ID_FIELD) != FieldNames.UNKNOWN) {
      return null;
    }
    List<JsonValue> ids =
        JsonFields.parseObject(
            value,
            parser -> {
              List<JsonValue> values = new ArrayList<>();
              for (String name = parser.nextFieldName();
                  name != null;
                  name = parser.nextFieldName()) {
                if (isLabelIdField(name)) {
                  values.add(JsonFields.readValue(name, parser));
                } else {
                  parser.nextToken();
                  parser.skipChildren();
                }
              }
              return values;
            });
    if (ids.size() > 1) {
      throw new InvalidEventException(
          "%d fields are named '%s'; keep one".formatted(ids.size(), LABEL_ID_FIELD));
    }
    if (ids.isEmpty() || ids.getFirst().token() == JsonToken.VALUE_NULL) {
      return null;
    }
    JsonValue id = ids.getFirst();
    String text = id.isString() ? id.text() : Long.toString(id.convertToIntegerId());
    // An empty text stands for a missing value, and would put unrelated events into one group.
    return text.isEmpty() ? null : text;
  }

  /** {@code labelId} is the result of {@link #decodeLabelId}, and the outcome's id unless null. */
  public EventOutcome decodeLabel(byte @Nullable [] value, @Nullable String labelId) {
    EventFields fields =
        JsonFields.convertValues(JsonFields.readValues(value), names, FieldNames.LABEL + 1);
    if (labelId == null) {
      JsonFields.requireId(fields, names);
    } else if (fields.presentFields.get(FieldNames.EVENT_ID)) {
      throw new InvalidEventException(
          "the label has the fields '%s' and '%s', expected one of them"
              .formatted(names.getName(FieldNames.EVENT_ID), LABEL_ID_FIELD));
    }
    EventOutcome label =
        new EventOutcome(
            labelId != null ? labelId : fields.formatId(),
            fields.stream,
            fields.numbers[FieldNames.LABEL],
            Double.NaN);
    if (Double.isNaN(label.label())) {
      throw new InvalidEventException(
          "field '%s' is absent or null".formatted(names.getName(FieldNames.LABEL)));
    }
    Event.createLabelled(
            Objects.requireNonNullElse(label.stream(), ""),
            label.id(),
            label.label(),
            new double[0])
        .validateValues(labelValidator);
    return label;
  }

  public static EventOutcome decodeResult(byte @Nullable [] value) {
    List<JsonValue> values = JsonFields.readValues(value);
    double prediction =
        values.stream()
            .filter(field -> field.name().equals(ResultJson.PREDICTION_FIELD))
            .mapToDouble(JsonValue::convertToNumber)
            .findFirst()
            .orElse(Double.NaN);
    EventOutcome result = convertOutcome(values, FieldNames.DEFAULTS, prediction);
    if (result.stream() == null || Double.isNaN(result.prediction())) {
      throw new InvalidEventException(
          "field 'stream' or 'probability' is absent, expected a result of 'ecstream kafka export'");
    }
    return result;
  }

  /**
   * Returns the valid JSON {@code event} with a label, and a served prediction unless that is NaN
   * or the job uses its name for another field. Numbers keep their digits.
   */
  public byte[] addLabel(byte[] event, double label, double servedPrediction) {
    return JsonFields.parseObject(
        event,
        parser -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream(event.length + 64);
          try (JsonGenerator generator = JsonFields.JSON.createGenerator(bytes)) {
            generator.writeStartObject();
            copyOtherFields(parser, generator);
            generator.writeFieldName(names.getName(FieldNames.LABEL));
            LabelValues values = names.findLabelValues(names.getName(FieldNames.LABEL));
            if (values != null) {
              generator.writeString(values.getValue(label));
            } else {
              ResultJson.writeLabel(generator, label);
            }
            if (!Double.isNaN(servedPrediction)
                && names.findField(EventFormat.SERVED_PREDICTION_FIELD)
                    == FieldNames.SERVED_PREDICTION) {
              generator.writeNumberField(EventFormat.SERVED_PREDICTION_FIELD, servedPrediction);
            }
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
        parser.skipChildren();
      } else if (token.isNumeric()) {
        generator.writeNumber(parser.getText());
      } else {
        generator.copyCurrentEvent(parser);
      }
    }
  }

  private static boolean isLabelIdField(String name) {
    return name.length() == LABEL_ID_FIELD.length()
        && FieldNames.normalizeName(name).equals(LABEL_ID_FIELD);
  }

  private boolean isReplacedField(String name) {
    int field = names.findField(name);
    return field == FieldNames.LABEL || field == FieldNames.SERVED_PREDICTION;
  }

  private static EventOutcome convertOutcome(
      List<JsonValue> values, FieldNames names, double prediction) {
    EventFields fields = JsonFields.convertValues(values, names, FieldNames.LABEL + 1);
    JsonFields.requireId(fields, names);
    return new EventOutcome(
        fields.formatId(), fields.stream, fields.numbers[FieldNames.LABEL], prediction);
  }
}
