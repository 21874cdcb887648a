package io.ecstream.protocol;

import org.jspecify.annotations.Nullable;

/** The integer id was read of an event whose id is text. */
public final class TextIdException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  private TextIdException(String textId) {
    super(
        "event_id is the text '%s', not an integer; call formatId, which returns both kinds"
            .formatted(textId));
  }

  /** Returns {@code eventId} if {@code textId} is null, and throws otherwise. */
  public static long requireIntegerId(long eventId, @Nullable String textId) {
    if (textId != null) {
      throw new TextIdException(textId);
    }
    return eventId;
  }
}
