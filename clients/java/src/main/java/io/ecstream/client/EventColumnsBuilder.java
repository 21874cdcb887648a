package io.ecstream.client;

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
  private final Column features = new Column();
  private boolean hasSampleWeights;
  private int eventCount;

  /** Copies {@code event} to the end of the columns, and returns the number of bytes it takes. */
  public int addEvent(Event event) {
    byte[] name = event.stream().getBytes(StandardCharsets.UTF_8);
    if (name.length > Character.MAX_VALUE) {
      throw new InvalidEventException(
          eventCount,
          event.stream(),
          event.eventId(),
          "the length of stream, %d bytes, does not fit its column".formatted(name.length));
    }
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
    return Character.BYTES + name.length + Long.BYTES + 2 * Double.BYTES + featureBytes;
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
            .setFeatures(features.takeBytes())
            .build();
    hasSampleWeights = false;
    eventCount = 0;
    return columns;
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

    ByteString takeBytes() {
      ByteString bytes = ByteString.copyFrom(buffer.flip());
      buffer.clear();
      return bytes;
    }
  }
}
