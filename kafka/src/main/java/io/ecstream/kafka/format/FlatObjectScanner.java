package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.LabelValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link EventDecoder}, for a valid object without nesting and escapes whose
 * fields each occur once. It predicts the bytes between two values from the previous record
 * (journal/kafka-speed.md). Not thread-safe.
 */
final class FlatObjectScanner {
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] NAN = "NaN".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  /** The {@code bytes} from the end of a value, or the start of the record, to the next value. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Prefix(
      byte[] bytes, int fieldIndex, boolean isCategorical, @Nullable LabelValues labelValues) {}

  private final FieldNames names;

  /** Element i is the last prefix that preceded the value number i of a record. */
  private @Nullable Prefix[] prefixes = new Prefix[1];

  FlatObjectScanner(FieldNames names) {
    this.names = names;
  }

  /** Returns null if {@code value} needs the general parser, which also reports every error. */
  @Nullable EventFields scanObject(byte[] value) {
    JsonCursor cursor = new JsonCursor(value);
    EventFields fields = new EventFields(names.getFieldCount());
    for (int valueIndex = 0; ; valueIndex++) {
      Prefix prefix = prefixes[valueIndex];
      if (prefix == null || !cursor.skipBytes(prefix.bytes())) {
        int start = cursor.getOffset();
        if (valueIndex > 0 && cursor.skipPunctuation('}')) {
          return cursor.getOffset() == value.length ? fields : null;
        }
        prefix = readPrefix(cursor, value, start, valueIndex);
      }
      cursor.skipWhitespace();
      if (prefix == null || !readValue(cursor, value, prefix, fields)) {
        return null;
      }
    }
  }

  private @Nullable Prefix readPrefix(JsonCursor cursor, byte[] value, int start, int valueIndex) {
    String name = cursor.skipPunctuation(valueIndex == 0 ? '{' : ',') ? cursor.readString() : null;
    if (name == null || !cursor.skipPunctuation(':')) {
      return null;
    }
    if (valueIndex + 1 == prefixes.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * prefixes.length);
    }
    int field = names.findField(name);
    prefixes[valueIndex] =
        new Prefix(
            Arrays.copyOfRange(value, start, cursor.getOffset()),
            field,
            names.isCategorical(field),
            names.findLabelValues(name));
    return prefixes[valueIndex];
  }

  private boolean readValue(JsonCursor cursor, byte[] value, Prefix prefix, EventFields fields) {
    int index = prefix.fieldIndex();
    if (index != FieldNames.UNKNOWN) {
      if (fields.presentFields.get(index)) {
        return false;
      }
      fields.presentFields.set(index);
    }
    if (index == FieldNames.UNKNOWN || index >= names.getFeatureEndIndex()) {
      return cursor.peekByte() == '"'
          ? cursor.readString() != null
          : readNumber(cursor, new double[1], 0);
    }
    if (prefix.isCategorical()) {
      return readCategory(cursor, value, index, fields);
    }
    if (prefix.labelValues() != null) {
      return readSpelledLabel(cursor, value, prefix.labelValues(), fields);
    }
    if (index > FieldNames.EVENT_ID) {
      return readNumber(cursor, fields.numbers, index);
    }
    if (index == FieldNames.EVENT_ID) {
      return readId(cursor, value, fields);
    }
    fields.stream = cursor.readString();
    return fields.stream != null;
  }

  private static boolean readCategory(
      JsonCursor cursor, byte[] value, int field, EventFields fields) {
    if (cursor.skipBytes(NULL)) {
      return true;
    }
    String text = readText(cursor, value);
    fields.setText(field, text);
    return text != null;
  }

  /** Returns a string, or the characters of a number, and else null. */
  private static @Nullable String readText(JsonCursor cursor, byte[] value) {
    if (cursor.peekByte() == '"') {
      return cursor.readString();
    }
    int start = cursor.getOffset();
    return Double.isNaN(cursor.readNumber())
        ? null
        : new String(value, start, cursor.getOffset() - start, UTF_8);
  }

  private static boolean readSpelledLabel(
      JsonCursor cursor, byte[] value, LabelValues values, EventFields fields) {
    if (cursor.skipBytes(NULL)) {
      return true;
    }
    String text = readText(cursor, value);
    fields.numbers[FieldNames.LABEL] = text == null ? Double.NaN : values.findLabel(text);
    return !Double.isNaN(fields.numbers[FieldNames.LABEL]);
  }

  private static boolean readId(JsonCursor cursor, byte[] value, EventFields fields) {
    if (cursor.peekByte() == '"') {
      fields.textId = cursor.readString();
      return fields.textId != null;
    }
    int start = cursor.getOffset();
    if (Double.isNaN(cursor.readNumber())) {
      return false;
    }
    try {
      fields.eventId = Long.parseLong(new String(value, start, cursor.getOffset() - start, UTF_8));
      return true;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static boolean readNumber(JsonCursor cursor, double[] numbers, int index) {
    if (cursor.peekByte() <= '9') {
      numbers[index] = cursor.readNumber();
    } else if (cursor.skipBytes(NULL) || cursor.skipBytes(NAN)) {
      return true;
    } else if (cursor.skipBytes(TRUE)) {
      numbers[index] = 1;
    } else {
      numbers[index] = cursor.skipBytes(FALSE) ? 0 : Double.NaN;
    }
    return !Double.isNaN(numbers[index]);
  }
}
