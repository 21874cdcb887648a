package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonToken;
import io.ecstream.client.Event;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts Kafka records to the rows of an input CSV. The columns are the fields of the current
 * job, and the features of earlier jobs.
 */
public final class EventRows {
  private final FieldNames names;
  private final EventDecoder decoder;

  public EventRows(EventFormat format) {
    this.names = format.names();
    this.decoder = new EventDecoder(format, _ -> {});
  }

  public List<String> listColumnNames() {
    return listFields().mapToObj(names::getName).toList();
  }

  /** Throws {@link InvalidEventException} for a record that an import does not send. */
  public List<String> convertRecord(byte @Nullable [] key, byte @Nullable [] value) {
    Event event = decoder.decodeEvent(key, value);
    List<JsonValue> values = JsonFields.readValues(value);
    int[] indexes = names.matchNames(values.stream().map(JsonValue::name).toList(), "fields");
    return listFields()
        .mapToObj(
            field ->
                switch (field) {
                  case FieldNames.STREAM -> event.stream();
                  case FieldNames.EVENT_ID ->
                      Objects.requireNonNullElse(event.textId(), Long.toString(event.eventId()));
                  case FieldNames.LABEL -> formatLabel(event.label());
                  // A weight always has a decimal point, which tells a reader the decimal mark.
                  case FieldNames.SAMPLE_WEIGHT -> formatNumber(event.sampleWeight());
                  case FieldNames.SERVED_PREDICTION -> formatNumber(event.servedPrediction());
                  default -> indexes[field] < 0 ? "" : formatFeature(values.get(indexes[field]));
                })
        .toList();
  }

  /** Omits a field whose name a feature has taken. */
  private IntStream listFields() {
    return IntStream.range(0, names.getFieldCount())
        .filter(field -> names.findField(names.getName(field)) == field);
  }

  private String formatLabel(double label) {
    LabelValues words = names.findLabelValues(names.getName(FieldNames.LABEL));
    if (words == null || Double.isNaN(label)) {
      return formatNumber(label);
    }
    return label == 1 ? words.positive() : words.negative();
  }

  private static String formatFeature(JsonValue value) {
    return value.token() == JsonToken.VALUE_NULL ? "" : value.text();
  }

  private static String formatNumber(double number) {
    return Double.isNaN(number) ? "" : Double.toString(number);
  }
}
