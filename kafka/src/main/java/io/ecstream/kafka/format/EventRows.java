package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.ecstream.client.Event;
import io.ecstream.config.fields.FeatureColumn;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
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

  /** The text columns of each field, starting with that of the current job. */
  private final ListMultimap<Integer, FeatureColumn> textColumnsByField =
      ArrayListMultimap.create();

  /** {@code jobs} are those of {@code format}, and the last is the current one. */
  public EventRows(EventFormat format, List<JobDescription> jobs) {
    this.names = format.names();
    this.decoder = new EventDecoder(format, _ -> {});
    jobs.reversed().stream()
        .flatMap(job -> FeatureColumn.listColumns(job).stream())
        .filter(FeatureColumn::isCategorical)
        .forEach(column -> textColumnsByField.put(names.findField(column.getName()), column));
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
                  default ->
                      indexes[field] < 0 ? "" : formatFeature(field, values.get(indexes[field]));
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

  /** A number or a boolean matches a category by value, so a CSV needs that category's spelling. */
  private String formatFeature(int field, JsonValue value) {
    if (value.token() == JsonToken.VALUE_NULL) {
      return "";
    }
    for (FeatureColumn column : textColumnsByField.get(field)) {
      try {
        String text = value.convertToCategory(column);
        if (text != null && column.hasCategory(text)) {
          return text;
        }
      } catch (InvalidEventException _) {
        // The value is invalid under this earlier job, so the import read it under another one.
      }
    }
    return value.text();
  }

  private static String formatNumber(double number) {
    return Double.isNaN(number) ? "" : Double.toString(number);
  }
}
