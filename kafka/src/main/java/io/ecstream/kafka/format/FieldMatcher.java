package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads field names as indexes into a list of known names. It predicts each name from the previous
 * record, since comparing bytes is faster than hashing them. Not thread-safe.
 */
final class FieldMatcher {
  /** The index before the first field of an object and after the last. */
  static final int NO_FIELD = -1;

  private record Field(int index, SerializedString name) {}

  private final Map<String, Field> fieldsByName = new HashMap<>();

  /** Element i + 1 is the field that last followed the one with index i. */
  private final Field[] successors;

  /** A name that occurs twice in {@code names} has its later index. */
  FieldMatcher(List<String> names) {
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).intern();
      fieldsByName.put(name, new Field(index, new SerializedString(name)));
    }
    successors = new Field[names.size() + 1];
    Arrays.fill(successors, fieldsByName.get(names.getFirst()));
  }

  /**
   * Advances {@code parser} to the value of the next known field, and returns that field's index,
   * or {@link #NO_FIELD} at the end of the object.
   */
  int readField(JsonParser parser, int previousIndex) throws IOException {
    Field field = successors[previousIndex + 1];
    while (!parser.nextFieldName(field.name())) {
      if (!parser.hasToken(JsonToken.FIELD_NAME)) {
        return NO_FIELD;
      }
      Field found = fieldsByName.get(parser.currentName());
      if (found != null) {
        field = found;
        successors[previousIndex + 1] = found;
        break;
      }
      parser.nextToken();
      parser.skipChildren();
    }
    parser.nextToken();
    return field.index();
  }
}
