package io.ecstream.cli.produce;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;

/** A running hash of the event index, length and bytes of each text id. */
final class TextIdDigest {
  private final MessageDigest digest = PrefixDigest.createDigest();
  private boolean hasTextIds;

  /** The first of {@code events} has the index {@code firstIndex}. */
  void addEvents(EventColumns events, long firstIndex) {
    ByteBuffer lengths = Columns.viewColumn(events.getTextIdLengths());
    byte[] textIds = events.getTextIds().toByteArray();
    ByteBuffer entries =
        ByteBuffer.allocate(
            lengths.remaining() / Character.BYTES * (Long.BYTES + Character.BYTES)
                + textIds.length);
    int offset = 0;
    for (long eventIndex = firstIndex; lengths.hasRemaining(); eventIndex++) {
      char length = lengths.getChar();
      if (length > 0) {
        entries.putLong(eventIndex).putChar(length).put(textIds, offset, length);
        offset += length;
        hasTextIds = true;
      }
    }
    digest.update(entries.flip());
  }

  /** Returns the digest, or none if no event had a text id. */
  List<MessageDigest> listDigests() {
    return hasTextIds ? List.of(digest) : List.of();
  }
}
