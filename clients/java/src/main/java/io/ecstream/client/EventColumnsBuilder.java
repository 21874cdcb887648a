package io.ecstream.client;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Packs events into {@link EventColumns}. Reusable, and not thread-safe. */
public final class EventColumnsBuilder {
  private final Column streamLengths = new Column();
  private final Column streamNames = new Column();
  private final Column eventIds = new Column();
  private final Column labels = new Column();
  private final Column sampleWeights = new Column();
  private final Column textIdLengths = new Column();
  private final Column textIds = new Column();
  private final Column servedPredictions = new Column();
  private final Column features = new Column();
  private boolean hasSampleWeights;
  private int eventCount;
  private int featureCount;

  /**
   * Copies {@code event} to the end of the columns, and returns the number of bytes it takes.
   *
   * @throws InvalidEventException if the columns cannot represent it: its text has no UTF-8
   *     encoding, or its feature count differs from the first event's. Nothing is added then
   */
  public int addEvent(Event event) {
    validateFeatureCount(event);
    byte[] name = encodeText(event, "stream", event.stream(), 0);
    int optionalBytes = addTextId(event) + addServedPrediction(event.servedPrediction());
    streamLengths.reserveBytes(Character.BYTES).putChar((char) name.length);
    streamNames.reserveBytes(name.length).put(name);
    eventIds.reserveBytes(Long.BYTES).putLong(event.eventId());
    labels.reserveBytes(Double.BYTES).putDouble(event.label());
    sampleWeights.reserveBytes(Double.BYTES).putDouble(event.sampleWeight());
    hasSampleWeights |= event.sampleWeight() != 1;
    int featureBytes = event.features().length * Double.BYTES;
    ByteBuffer values = features.reserveBytes(featureBytes);
    for (double value : event.features()) {
      values.putDouble(value);
    }
    eventCount++;
    return Character.BYTES
        + name.length
        + Long.BYTES
        + 2 * Double.BYTES
        + featureBytes
        + optionalBytes;
  }

  public int getEventCount() {
    return eventCount;
  }

  /** Returns the events that were added since the last call. */
  public EventColumns takeColumns() {
    ByteString weights = sampleWeights.takeBytes();
    EventColumns columns =
        EventColumns.newBuilder()
            .setStreamLengths(streamLengths.takeBytes())
            .setStreamNames(streamNames.takeBytes())
            .setEventIds(eventIds.takeBytes())
            .setLabels(labels.takeBytes())
            .setSampleWeights(hasSampleWeights ? weights : ByteString.EMPTY)
            .setTextIdLengths(textIdLengths.takeBytes())
            .setTextIds(textIds.takeBytes())
            .setServedPredictions(servedPredictions.takeBytes())
            .setFeatures(features.takeBytes())
            .build();
    hasSampleWeights = false;
    eventCount = 0;
    return columns;
  }

  /** Returns the number of bytes added. The columns stay empty until an event has a text id. */
  private int addTextId(Event event) {
    String textId = event.textId();
    if (textId == null && textIdLengths.getSize() == 0) {
      return 0;
    }
    byte[] bytes = textId == null ? new byte[0] : encodeText(event, "event_id", textId, 1);
    while (textIdLengths.getSize() < eventCount * Character.BYTES) {
      textIdLengths.reserveBytes(Character.BYTES).putChar((char) 0);
    }
    textIdLengths.reserveBytes(Character.BYTES).putChar((char) bytes.length);
    textIds.reserveBytes(bytes.length).put(bytes);
    return Character.BYTES + bytes.length;
  }

  /** Returns the number of bytes added. The column stays empty until a value is not NaN. */
  private int addServedPrediction(double prediction) {
    if (Double.isNaN(prediction) && servedPredictions.getSize() == 0) {
      return 0;
    }
    while (servedPredictions.getSize() < eventCount * Double.BYTES) {
      servedPredictions.reserveBytes(Double.BYTES).putDouble(Double.NaN);
    }
    servedPredictions.reserveBytes(Double.BYTES).putDouble(prediction);
    return Double.BYTES;
  }

  private byte[] encodeText(Event event, String field, String text, int minBytes) {
    int byteCount;
    try {
      // String.getBytes would replace an unpaired surrogate with '?'.
      byteCount = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw createInvalidException(event, field + " has no UTF-8 encoding: " + e.getMessage());
    }
    if (byteCount < minBytes || byteCount > Character.MAX_VALUE) {
      throw createInvalidException(
          event, "the length of %s, %d bytes, does not fit its column".formatted(field, byteCount));
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** The columns record only the total number of values, not that of each event. */
  private void validateFeatureCount(Event event) {
    if (eventCount == 0) {
      featureCount = event.features().length;
    } else if (event.features().length != featureCount) {
      throw createInvalidException(
          event,
          "features has %d values, but the first event has %d"
              .formatted(event.features().length, featureCount));
    }
  }

  private InvalidEventException createInvalidException(Event event, String fault) {
    return new InvalidEventException(eventCount, event.stream(), event.formatId(), fault);
  }

  /** A growing little-endian buffer. */
  private static final class Column {
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    ByteBuffer reserveBytes(int byteCount) {
      if (buffer.remaining() < byteCount) {
        int capacity = Math.max(Math.addExact(buffer.position(), byteCount), 2 * buffer.capacity());
        buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
      }
      return buffer;
    }

    int getSize() {
      return buffer.position();
    }

    ByteString takeBytes() {
      ByteString bytes = ByteString.copyFrom(buffer.flip());
      buffer.clear();
      return bytes;
    }
  }
}
