package io.ecstream.cli.index;

import com.google.common.hash.Hashing;
import io.ecstream.protocol.EventView;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * A 96-bit hash of an event's stream, its id and whether it has a label. Rows of two inputs with
 * the same key are the same event. The hash is part of the stored formats.
 */
public record EventKey(long high, int low) {
  public static EventKey hashFields(String stream, String eventId, double label) {
    String text = (Double.isNaN(label) ? "u" : "l") + stream.length() + ':' + stream + eventId;
    ByteBuffer hash =
        ByteBuffer.wrap(
                Hashing.murmur3_128().hashBytes(text.getBytes(StandardCharsets.UTF_8)).asBytes())
            .order(ByteOrder.LITTLE_ENDIAN);
    return new EventKey(hash.getLong(), hash.getInt());
  }

  public static EventKey hashEvent(EventView events, int row) {
    return hashFields(events.getStream(row), events.formatId(row), events.getLabel(row));
  }
}
