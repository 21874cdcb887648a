package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.Cursors;
import io.ecstream.protocol.v1.ProduceRequest;

/** The validated and encoded events of one request; see {@link Producer#prepareRequest}. */
public final class PreparedRequest {
  private final ProduceRequest events;

  /** {@code events} is a request that has only its events. */
  PreparedRequest(ProduceRequest events) {
    this.events = events;
  }

  public int getEventCount() {
    return Columns.countEvents(events);
  }

  /** Returns the size of the events as they are sent. */
  public int getByteCount() {
    return events.getSerializedSize();
  }

  EncodedSlice createSlice(ByteString cursor) {
    Cursors.validateCursor(cursor);
    return new EncodedSlice(events, cursor);
  }
}
