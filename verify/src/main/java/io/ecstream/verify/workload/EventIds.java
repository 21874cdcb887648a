package io.ecstream.verify.workload;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;

/** The event id of a generated event: its producer index above a 40-bit sequence number. */
public final class EventIds {
  private static final int SEQUENCE_BITS = 40;

  /** The id period of a producer that never repeats an id. */
  public static final long UNIQUE_ID_PERIOD = 1L << SEQUENCE_BITS;

  private EventIds() {}

  public static long createEventId(int producer, long sequence) {
    return (long) producer << SEQUENCE_BITS | sequence;
  }

  public static int getProducer(long eventId) {
    return (int) (eventId >>> SEQUENCE_BITS);
  }

  public static long getSequence(long eventId) {
    return eventId & ((1L << SEQUENCE_BITS) - 1);
  }

  /**
   * Returns the index, at most {@code limit}, at which the consecutive ids from {@code start} end.
   */
  public static int findConsecutiveEnd(long[] eventIds, int start, int limit) {
    int end = start + 1;
    while (end < limit && eventIds[end] == eventIds[end - 1] + 1) {
      end++;
    }
    return end;
  }

  public static long[] readEventIds(ResultBatch batch) {
    long[] eventIds = new long[Columns.countEvents(batch.getEvents())];
    Columns.viewColumn(batch.getEvents().getEventIds()).asLongBuffer().get(eventIds);
    return eventIds;
  }
}
