package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link EventDecoder}, for a valid object without nesting and escapes whose
 * fields each occur once. It predicts the bytes between two values from the previous record
 * (journal/kafka-speed.md). Not thread-safe.
 */
final class FlatObjectScanner {
  private static final Literal NULL = new Literal("null".getBytes(UTF_8));
  private static final Literal NAN = new Literal("NaN".getBytes(UTF_8));
  private static final Literal TRUE = new Literal("true".getBytes(UTF_8));
  private static final Literal FALSE = new Literal("false".getBytes(UTF_8));

  /**
   * The {@code bytes} from the end of a value, or the start of the record, to the next value.
   *
   * @param isNumeric whether that value is stored as a number
   */
  private record Prefix(
      Literal bytes, int fieldIndex, boolean isNumeric, @Nullable LabelValues labelValues) {}

  private final FieldNames names;

  /** The prefixes of the previous record, as far as they were read. No field has two. */
  private final List<Prefix> prefixes = new ArrayList<>();

  /** The known fields among {@link #prefixes}. */
  private final BitSet presentFields = new BitSet();

  FlatObjectScanner(FieldNames names) {
    this.names = names;
  }

  /** Returns null if {@code value} needs the general parser, which also reports every error. */
  @Nullable EventFields scanObject(ByteBuffer value) {
    JsonCursor cursor = new JsonCursor(value);
    EventFields fields = new EventFields(names.getFieldCount());
    for (int valueIndex = 0; ; valueIndex++) {
      if (valueIndex == prefixes.size() || !cursor.skipLiteral(prefixes.get(valueIndex).bytes())) {
        removePrefixes(valueIndex);
        int start = cursor.getOffset();
        if (valueIndex > 0 && cursor.skipPunctuation('}')) {
          fields.presentFields.or(presentFields);
          return cursor.isAtEnd() ? fields : null;
        }
        if (!readPrefix(cursor, start)) {
          return null;
        }
      }
      Prefix prefix = prefixes.get(valueIndex);
      double number = prefix.isNumeric() ? cursor.readShortNumber() : Double.NaN;
      if (!Double.isNaN(number)) {
        fields.numbers[prefix.fieldIndex()] = number;
      } else if (!readValue(cursor, prefix, fields)) {
        return null;
      }
    }
  }

  private void removePrefixes(int retainedCount) {
    while (prefixes.size() > retainedCount) {
      int field = prefixes.removeLast().fieldIndex();
      if (field != FieldNames.UNKNOWN) {
        presentFields.clear(field);
      }
    }
  }

  /** Appends a prefix. Returns false if it is malformed or repeats a field. */
  private boolean readPrefix(JsonCursor cursor, int start) {
    String name =
        cursor.skipPunctuation(prefixes.isEmpty() ? '{' : ',') ? cursor.readString() : null;
    if (name == null || !cursor.skipPunctuation(':')) {
      return false;
    }
    int field = names.findField(name);
    if (field != FieldNames.UNKNOWN) {
      if (presentFields.get(field)) {
        return false;
      }
      presentFields.set(field);
    }
    LabelValues labelValues = names.findLabelValues(name);
    boolean isNumeric =
        field > FieldNames.EVENT_ID
            && field < names.getFeatureEndIndex()
            && !names.isCategorical(field)
            && labelValues == null;
    prefixes.add(new Prefix(new Literal(cursor.copyBytes(start)), field, isNumeric, labelValues));
    return true;
  }

  private boolean readValue(JsonCursor cursor, Prefix prefix, EventFields fields) {
    cursor.skipWhitespace();
    int index = prefix.fieldIndex();
    if (prefix.isNumeric()) {
      return readNumber(cursor, fields.numbers, index);
    }
    if (index == FieldNames.UNKNOWN || index >= names.getFeatureEndIndex()) {
      return cursor.peekByte() == '"'
          ? cursor.readString() != null
          : readNumber(cursor, new double[1], 0);
    }
    if (names.isCategorical(index)) {
      return readCategory(cursor, index, fields);
    }
    if (prefix.labelValues() != null) {
      return readSpelledLabel(cursor, prefix.labelValues(), fields);
    }
    if (index == FieldNames.EVENT_ID) {
      return readId(cursor, fields);
    }
    fields.stream = cursor.readString();
    return fields.stream != null;
  }

  private boolean readCategory(JsonCursor cursor, int field, EventFields fields) {
    if (cursor.skipLiteral(NULL)) {
      return true;
    }
    boolean isString = cursor.peekByte() == '"';
    String text = readText(cursor);
    if (text == null) {
      return false;
    }
    try {
      fields.setText(field, isString ? text : names.getFeatureColumn(field).findScalarText(text));
      return true;
    } catch (InvalidEventException _) {
      return false;
    }
  }

  /** Returns a string, or the characters of a number, and else null. */
  private static @Nullable String readText(JsonCursor cursor) {
    if (cursor.peekByte() == '"') {
      return cursor.readString();
    }
    int start = cursor.getOffset();
    return Double.isNaN(cursor.readNumber()) ? null : cursor.decodeText(start);
  }

  private static boolean readSpelledLabel(
      JsonCursor cursor, LabelValues values, EventFields fields) {
    if (cursor.skipLiteral(NULL)) {
      return true;
    }
    String text = readText(cursor);
    fields.numbers[FieldNames.LABEL] = text == null ? Double.NaN : values.findLabel(text);
    return !Double.isNaN(fields.numbers[FieldNames.LABEL]);
  }

  private static boolean readId(JsonCursor cursor, EventFields fields) {
    if (cursor.peekByte() == '"') {
      fields.textId = cursor.readString();
      return fields.textId != null;
    }
    int start = cursor.getOffset();
    if (Double.isNaN(cursor.readNumber())) {
      return false;
    }
    try {
      fields.eventId = Long.parseLong(cursor.decodeText(start));
      return true;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static boolean readNumber(JsonCursor cursor, double[] numbers, int index) {
    if (cursor.peekByte() <= '9') {
      numbers[index] = cursor.readNumber();
    } else if (cursor.skipLiteral(NULL) || cursor.skipLiteral(NAN)) {
      return true;
    } else if (cursor.skipLiteral(TRUE)) {
      numbers[index] = 1;
    } else {
      numbers[index] = cursor.skipLiteral(FALSE) ? 0 : Double.NaN;
    }
    return !Double.isNaN(numbers[index]);
  }
}
