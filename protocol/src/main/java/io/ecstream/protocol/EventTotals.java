package io.ecstream.protocol;

import io.ecstream.protocol.v1.EventColumns;

/**
 * The sizes of valid events.
 *
 * @param streamBytes the bytes of all stream names, unpacked
 * @param textIdBytes the bytes of all text ids, unpacked
 */
public record EventTotals(int eventCount, int labelledCount, int streamBytes, int textIdBytes) {
  public static EventTotals countEvents(EventColumns events) {
    return new EventTotals(
        Columns.countEvents(events),
        Columns.countLabelled(events),
        events.getStreamNames().size(),
        events.getTextIds().size());
  }
}
