package io.ecstream.kafka.format;

import static io.ecstream.config.fields.FieldNames.FIRST_FEATURE;
import static io.ecstream.config.fields.FieldNames.LABEL;
import static io.ecstream.config.fields.FieldNames.SAMPLE_WEIGHT;
import static io.ecstream.config.fields.FieldNames.SERVED_PREDICTION;
import static io.ecstream.config.fields.FieldNames.STREAM;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.config.fields.LabelFeatureCheck;
import io.ecstream.core.model.InputColumns;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Converts a record to a valid event; docs/reference/kafka.md has the format. Thread-safe. */
public final class EventDecoder {
  private final EventFormat format;
  private final FieldNames names;
  private final EventValidator validator;
  private final LabelFeatureCheck labelFeatureCheck;
  private final Consumer<String> onAbsentFeature;

  // A decoder is used for as long as its job is the current one.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<FlatObjectScanner> scanners;

  /**
   * {@code onAbsentFeature} gets the name of each feature that a record lacks because it has the
   * features of an earlier job.
   */
  public EventDecoder(EventFormat format, Consumer<String> onAbsentFeature) {
    this.format = format;
    this.names = format.names();
    this.validator = new EventValidator(names.getJob());
    this.labelFeatureCheck = new LabelFeatureCheck(names.getJob());
    this.onAbsentFeature = onAbsentFeature;
    this.scanners = ThreadLocal.withInitial(() -> new FlatObjectScanner(format.names()));
  }

  /** Throws {@link InvalidEventException}, whose reason names the field. */
  public Event decodeEvent(byte @Nullable [] key, byte @Nullable [] value) {
    return decodeEventInPlace(key, value == null ? null : ByteBuffer.wrap(value));
  }

  /** Like {@link #decodeEvent}. {@code value} must have an accessible array. */
  public Event decodeEventInPlace(byte @Nullable [] key, @Nullable ByteBuffer value) {
    EventFields fields = value == null ? null : scanners.get().scanObject(value);
    if (fields == null) {
      fields =
          JsonFields.convertValues(
              JsonFields.readValues(Utils.toNullableArray(value)),
              names,
              names.getFeatureEndIndex());
    }
    JsonFields.requireId(fields, names);
    String stream = fields.stream != null ? fields.stream : decodeKey(key);
    fields.presentFields.set(STREAM); // An earlier job can have had the stream as a feature.
    if (names.getStreamFeatureField() != FieldNames.UNKNOWN) {
      fields.setText(names.getStreamFeatureField(), stream);
      fields.presentFields.set(names.getStreamFeatureField());
    }
    double[] numbers = fields.numbers;
    double[] features = fields.encodeFeatures(names);
    boolean hasRemovedFeature = fields.presentFields.length() > names.getFeatureEndIndex();
    if (!format.allowsLabelsWithoutFeatures() && !hasRemovedFeature) {
      labelFeatureCheck.requireFeature(numbers[LABEL], features);
    }
    if (!format.allowsAbsentFeatures()) {
      checkAbsentFeatures(fields.presentFields);
    }
    Event event =
        new Event(
            stream,
            fields.eventId,
            numbers[LABEL],
            FieldValues.resolveSampleWeight(numbers[SAMPLE_WEIGHT]),
            features,
            fields.textId,
            numbers[SERVED_PREDICTION]);
    event.validateValues(validator);
    return event;
  }

  private void checkAbsentFeatures(BitSet presentFields) {
    int field = presentFields.nextClearBit(FIRST_FEATURE);
    if (field < names.getFeatureEndIndex() && !names.hasFeaturesOfAnyJob(presentFields)) {
      String remedy =
          presentFields.length() > FIRST_FEATURE
              ? "send null for a missing value, or pass --allow-absent-features"
              : "the record has none of the job's features, which must be top-level fields";
      throw new InvalidEventException(
          "feature '%s' is absent; %s".formatted(names.getName(field), remedy));
    }
    for (; field < names.getFeatureEndIndex(); field = presentFields.nextClearBit(field + 1)) {
      onAbsentFeature.accept(names.getName(field));
    }
  }

  private String decodeKey(byte @Nullable [] key) {
    if (key == null) {
      if (JobDescriptions.getColumns(names.getJob()).stream()
          .equals(InputColumns.DEFAULTS.stream())) {
        return FieldValues.DEFAULT_STREAM;
      }
      throw new InvalidEventException(
          "field '%s' is absent, and the record has no key".formatted(names.getName(STREAM)));
    }
    ByteString bytes = ByteString.copyFrom(key);
    if (!bytes.isValidUtf8()) {
      throw new InvalidEventException(
          "field '%s' is absent, and the key is not UTF-8 text".formatted(names.getName(STREAM)));
    }
    return ConnectEnvelope.unwrapKey(bytes.toStringUtf8(), key);
  }
}
