package io.ecstream.kafka.format;

import io.ecstream.config.fields.FeatureColumn;
import io.ecstream.config.fields.FieldNames;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of the known fields of one record, by the indexes of {@code FieldNames}. */
final class EventFields {
  private static final @Nullable String[] NO_TEXTS = {};

  final BitSet presentFields;

  /** NaN where a field is null or absent. */
  final double[] numbers;

  /** The values of the text columns; empty until the first is set. */
  private @Nullable String[] texts = NO_TEXTS;

  @Nullable String stream;
  @Nullable String textId;
  long eventId;

  EventFields(int fieldCount) {
    presentFields = new BitSet(fieldCount);
    numbers = new double[fieldCount];
    Arrays.fill(numbers, Double.NaN);
  }

  void setText(int field, @Nullable String text) {
    if (texts.length == 0) {
      texts = new String[numbers.length];
    }
    texts[field] = text;
  }

  /** Returns the features of the current job of {@code names}. */
  double[] encodeFeatures(FieldNames names) {
    double[] features = new double[names.getJob().getFeaturesCount()];
    List<FeatureColumn> columns = names.getFeatureColumns();
    for (int index = 0; index < columns.size(); index++) {
      FeatureColumn column = columns.get(index);
      int field = FieldNames.FIRST_FEATURE + index;
      if (column.isCategorical()) {
        column.encodeText(texts.length == 0 ? null : texts[field], features);
      } else {
        column.encodeNumber(numbers[field], features);
      }
    }
    return features;
  }

  /** Returns the text id, or the integer id in decimal. */
  String formatId() {
    return textId != null ? textId : Long.toString(eventId);
  }
}
