package io.ecstream.kafka.format;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The values of the known fields of one record, by the indexes of {@code FieldNames}. */
final class EventFields {
  final BitSet presentFields;

  /** NaN where a field is null or absent. */
  final double[] numbers;

  @Nullable String stream;
  @Nullable String textId;
  long eventId;

  EventFields(int fieldCount) {
    presentFields = new BitSet(fieldCount);
    numbers = new double[fieldCount];
    Arrays.fill(numbers, Double.NaN);
  }

  /** Returns the text id, or the integer id in decimal. */
  String formatId() {
    return textId != null ? textId : Long.toString(eventId);
  }
}
