package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Takes events from a CSV, and describes those taken so far as a producer cursor, big-endian:
 *
 * <pre>
 * int8      format version, 1
 * byte[16]  hash of the first event
 * int64     event count
 * byte[16]  hash of that many events
 * </pre>
 */
final class InputPosition {
  /** How an input relates to the events that a producer id has committed. */
  enum PrefixMatch {
    EQUAL,
    DIFFERENT,
    /** The input has the same first event but fewer events, so the hashes cannot be compared. */
    SHORTER
  }

  private static final ByteString FORMAT_VERSION = ByteString.copyFrom(new byte[] {1});

  private final EventCsvReader reader;
  private final PrefixDigest digest = new PrefixDigest();
  private final ByteString firstEventHash;
  private @Nullable EventColumns untakenEvents;

  /** {@code firstEvents} is the result of the first read from {@code reader}. */
  InputPosition(EventCsvReader reader, EventColumns firstEvents) {
    this.reader = reader;
    this.untakenEvents = firstEvents;
    PrefixDigest firstEventDigest = new PrefixDigest();
    firstEventDigest.addEvents(Columns.sliceEvents(firstEvents, 0, 1));
    this.firstEventHash = firstEventDigest.computeHash();
  }

  /** Depends on the first event alone, so it survives appended rows and a corrected later line. */
  String getDefaultProducerId() {
    return "csv-" + HexFormat.of().formatHex(firstEventHash.toByteArray());
  }

  long getEventCount() {
    return digest.getEventCount();
  }

  /** Returns the next 1 to {@code maxEventCount} events, or null at the end of the input. */
  @Nullable EventColumns takeEvents(long maxEventCount) throws InterruptedException {
    EventColumns available = untakenEvents != null ? untakenEvents : reader.readEvents();
    if (available == null) {
      return null;
    }
    int availableCount = Columns.countEvents(available);
    int count = (int) Math.min(maxEventCount, availableCount);
    untakenEvents =
        count < availableCount
            ? Columns.sliceEvents(available, count, availableCount - count)
            : null;
    EventColumns events = Columns.sliceEvents(available, 0, count);
    digest.addEvents(events);
    return events;
  }

  ByteString createCursor() {
    return getCursorPrefix()
        .concat(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, getEventCount())))
        .concat(digest.computeHash());
  }

  /** Takes the first {@code eventCount} events, unless the very first contradicts the cursor. */
  PrefixMatch skipPrefix(long eventCount, ByteString cursor) throws InterruptedException {
    if (!cursor.startsWith(getCursorPrefix())) {
      return PrefixMatch.DIFFERENT;
    }
    while (getEventCount() < eventCount) {
      if (takeEvents(eventCount - getEventCount()) == null) {
        return PrefixMatch.SHORTER;
      }
    }
    return cursor.equals(createCursor()) ? PrefixMatch.EQUAL : PrefixMatch.DIFFERENT;
  }

  private ByteString getCursorPrefix() {
    return FORMAT_VERSION.concat(firstEventHash);
  }
}
