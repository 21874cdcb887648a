package io.ecstream.server.payload;

import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.payload.PayloadFormat.Segment;

/** The valid events of one request, which have the feature columns of one job. */
public sealed interface RequestEvents permits Segment, RequestEvents.Unpacked {
  /** The events of a small request, which are packed together with others of their run. */
  record Unpacked(EventColumns events, long jobEpoch) implements RequestEvents {
    @Override
    public int getByteCount() {
      return events.getSerializedSize();
    }

    @Override
    public Segment toSegment() {
      return new Segment(EventPacker.packEvents(events), jobEpoch);
    }
  }

  int getByteCount();

  /** Returns the events in packed form, which may take a conversion. */
  Segment toSegment();
}
