package io.ecstream.protocol;

import com.google.common.base.Ascii;
import io.ecstream.protocol.v1.EventColumns;
import org.jspecify.annotations.Nullable;

/** Events that the job cannot accept. The message names the event and the field. */
public final class InvalidEventException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_QUOTED_LENGTH = 80;

  private final int eventIndex;
  private final String reason;

  /** Reports a fault of the columns as a whole, such as inconsistent lengths. */
  public InvalidEventException(String reason) {
    super(reason);
    this.eventIndex = -1;
    this.reason = reason;
  }

  /** Reports a fault of one event. */
  public InvalidEventException(int eventIndex, String stream, long eventId, String reason) {
    this(eventIndex, stream, Long.toString(eventId), reason);
  }

  /** Reports a fault of one event, whose id of either kind is given as text. */
  public InvalidEventException(int eventIndex, String stream, String eventId, String reason) {
    super(
        "event %d (stream '%s', event_id %s): %s"
            .formatted(
                eventIndex,
                Ascii.truncate(stream, MAX_QUOTED_LENGTH, "..."),
                Ascii.truncate(eventId, MAX_QUOTED_LENGTH, "..."),
                reason));
    this.eventIndex = eventIndex;
    this.reason = reason;
  }

  /** Throws for the event at {@code row}, unless {@code fault} is null. */
  static void throwIfFaulty(EventColumns events, int row, @Nullable String fault) {
    if (fault != null) {
      EventView view = new EventView(events);
      throw new InvalidEventException(row, view.getStream(row), view.formatId(row), fault);
    }
  }

  /** Returns the index of the event in its columns, or -1 if no single event is at fault. */
  public int getEventIndex() {
    return eventIndex;
  }

  /** Returns the field and its fault, without the identification of the event. */
  public String getReason() {
    return reason;
  }
}
