package io.ecstream.kafka.format;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import io.ecstream.config.fields.FeatureColumn;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import org.jspecify.annotations.Nullable;

/**
 * The value of the field {@code name}. Each conversion throws {@link InvalidEventException}.
 *
 * @param text of a nested value, only its opening bracket
 */
record JsonValue(String name, JsonToken token, String text) {
  boolean isString() {
    return token == JsonToken.VALUE_STRING;
  }

  String convertToStream() {
    if (!isString() && token != JsonToken.VALUE_NUMBER_INT) {
      throw createTypeException("a string or an integer");
    }
    return text;
  }

  /** Returns the text of a string, a number or a boolean in {@code column}, or else null. */
  @Nullable String convertToCategory(FeatureColumn column) {
    if (!token.isScalarValue()) {
      throw createTypeException("a string, a number, a boolean or null");
    }
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    return isString() ? text : column.findScalarText(text);
  }

  long convertToIntegerId() {
    Long id = token.isNumeric() ? FieldValues.parseInteger(text) : null;
    if (id == null) {
      throw createTypeException("a 64-bit integer or a string");
    }
    return id;
  }

  /** Returns NaN for a missing value. */
  double convertToNumber() {
    // A numeric token that ends in a letter is a word such as NaN or -INF.
    if (token.isNumeric() && Character.isDigit(text.charAt(text.length() - 1))) {
      return NumberInput.parseDouble(text, true);
    }
    // The text of true, false and null is a word too.
    Double number = FieldValues.parseText(text);
    if (number == null) {
      throw createTypeException("a number or null");
    }
    return number;
  }

  /** Returns NaN for a missing value. {@code values} is null if the label is a number. */
  double convertToLabel(@Nullable LabelValues values) {
    if (values == null || token == JsonToken.VALUE_NULL) {
      return convertToNumber();
    }
    double label = values.findLabel(text);
    if (Double.isNaN(label) && !FieldValues.isMissingWord(text)) {
      throw createTypeException(
          "the job's negative_label '%s', its positive_label '%s' or null"
              .formatted(values.negative(), values.positive()));
    }
    return label;
  }

  private InvalidEventException createTypeException(String expected) {
    String quote = isString() ? "\"" : "";
    return new InvalidEventException(
        "field '%s' is %s%.80s%s, expected %s".formatted(name, quote, text, quote, expected));
  }
}
