package io.ecstream.kafka.format;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The values of the known fields of one record, by field index. */
final class EventFields {
  // The indexes of the fields. The features follow, and then the earlier label fields.
  static final int STREAM = 0;
  static final int EVENT_ID = 1;
  static final int LABEL = 2;
  static final int SAMPLE_WEIGHT = 3;
  static final int SERVED_PREDICTION = 4;
  static final int FIRST_FEATURE = 5;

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
}
