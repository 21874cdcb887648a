package io.ecstream.protocol;

import static io.ecstream.protocol.InvalidEventException.throwIfFaulty;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.ecstream.packing.PackedText;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Checks stream names and text ids, whose rules do not depend on the job. */
final class TextValidator {
  /** The most UTF-8 bytes of an event's stream name and text id together. */
  static final int MAX_TEXT_BYTES = 1024;

  private static final long NON_ASCII_BITS = 0x8080_8080_8080_8080L;

  private TextValidator() {}

  /** Checks the text of events whose fixed-width columns have consistent lengths. */
  static void validateColumns(EventColumns events) {
    validateSize(
        "stream_names", events.getStreamNames(), "stream_lengths", events.getStreamLengths());
    validateSize("text_ids", events.getTextIds(), "text_id_lengths", events.getTextIdLengths());
    validateEncoding(
        events, events.getStreamNames(), events.getStreamLengths(), "stream is not valid UTF-8");
    validateEncoding(
        events, events.getTextIds(), events.getTextIdLengths(), "event_id is not valid UTF-8");
    if (events.getTextIds().isEmpty()
        && findMaxLength(events.getStreamLengths()) <= MAX_TEXT_BYTES) {
      return;
    }
    ByteBuffer streamLengths = Columns.viewColumn(events.getStreamLengths());
    ByteBuffer textIdLengths = Columns.viewColumn(events.getTextIdLengths());
    ByteBuffer eventIds = Columns.viewColumn(events.getEventIds());
    for (int row = 0; streamLengths.hasRemaining(); row++) {
      int textIdBytes = textIdLengths.hasRemaining() ? textIdLengths.getChar() : 0;
      throwIfFaulty(
          events, row, findLengthFault(streamLengths.getChar(), eventIds.getLong(), textIdBytes));
    }
  }

  /** Returns true only if any pair of their entries is valid. Text outside ASCII gives false. */
  static boolean areDictionariesValid(PackedText streams, @Nullable PackedText textIds) {
    int maxTextIdBytes = textIds == null ? 0 : textIds.findMaxEntryLength();
    return streams.findMaxEntryLength() + maxTextIdBytes <= MAX_TEXT_BYTES
        && streams.isAscii()
        && (textIds == null || textIds.isAscii());
  }

  /** Returns the fault in the text of one event, or null if it has none. */
  static @Nullable String findFault(String stream, long eventId, @Nullable String textId) {
    if (textId != null && textId.isEmpty()) {
      return "event_id is empty text, expected at least 1 byte";
    }
    String field = "stream";
    try {
      int streamBytes = Utf8.encodedLength(stream);
      field = "event_id";
      return findLengthFault(streamBytes, eventId, textId == null ? 0 : Utf8.encodedLength(textId));
    } catch (IllegalArgumentException unpairedSurrogate) {
      return field + " has no UTF-8 encoding: " + unpairedSurrogate.getMessage();
    }
  }

  private static @Nullable String findLengthFault(int streamBytes, long eventId, int textIdBytes) {
    if (textIdBytes > 0 && eventId != 0) {
      return "event_ids has %d beside a text id, expected 0".formatted(eventId);
    }
    return streamBytes + textIdBytes <= MAX_TEXT_BYTES
        ? null
        : "%s %d bytes, the limit is %d"
            .formatted(
                textIdBytes == 0 ? "stream has" : "stream and event_id together have",
                streamBytes + textIdBytes,
                MAX_TEXT_BYTES);
  }

  private static void validateSize(
      String name, ByteString text, String lengthsName, ByteString lengths) {
    long totalBytes = Columns.sumLengths(lengths);
    if (totalBytes != text.size()) {
      throw new InvalidEventException(
          "column %s has %d bytes, but %s adds up to %d"
              .formatted(name, text.size(), lengthsName, totalBytes));
    }
  }

  private static void validateEncoding(
      EventColumns events, ByteString text, ByteString lengthColumn, String fault) {
    if (isAscii(text)) {
      return;
    }
    // A value within valid UTF-8 text is itself valid unless one of its ends splits a character.
    boolean isColumnValid = text.isValidUtf8();
    ByteBuffer lengths = Columns.viewColumn(lengthColumn);
    int start = 0;
    for (int row = 0; lengths.hasRemaining(); row++) {
      int end = start + lengths.getChar();
      boolean isValid =
          isColumnValid
              ? end == text.size() || !isContinuationByte(text.byteAt(end))
              : text.substring(start, end).isValidUtf8();
      throwIfFaulty(events, row, isValid ? null : fault);
      start = end;
    }
  }

  private static int findMaxLength(ByteString lengthColumn) {
    ByteBuffer lengths = Columns.viewColumn(lengthColumn);
    int maxLength = 0;
    for (int offset = 0; offset < lengths.limit(); offset += Character.BYTES) {
      maxLength = Math.max(maxLength, lengths.getChar(offset));
    }
    return maxLength;
  }

  private static boolean isAscii(ByteString text) {
    ByteBuffer bytes = Columns.viewColumn(text);
    long usedBits = 0;
    while (bytes.remaining() >= Long.BYTES) {
      usedBits |= bytes.getLong();
    }
    while (bytes.hasRemaining()) {
      usedBits |= bytes.get();
    }
    return (usedBits & NON_ASCII_BITS) == 0;
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xC0) == 0x80;
  }
}
