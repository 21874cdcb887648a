package io.ecstream.cli.replay;

import com.google.common.io.Closer;
import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.cli.index.EventKey;
import io.ecstream.cli.replay.EventSpool.Segment;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * The rows of the inputs, with their keys. The nth result with a key belongs to the nth row that
 * {@link #createTable} has for it.
 */
final class InputRows implements Closeable {
  final EventSpool spool;

  private final Closer closer = Closer.create();
  private final TemporaryFile keyFile;
  private final boolean usesKeysOfRelease020;
  private boolean hasSkippingInput;

  InputRows(boolean usesKeysOfRelease020) throws IOException {
    this.usesKeysOfRelease020 = usesKeysOfRelease020;
    spool = closer.register(new EventSpool());
    keyFile = closer.register(new TemporaryFile());
  }

  RowKey createKey(String stream, String eventId, double label) {
    // Release 0.2.0 wrote stream names without escaping, and the id 007 as 7.
    return new RowKey(
        usesKeysOfRelease020
            ? EventKey.hashFields(
                FormulaEscaping.removeEscapeCharacters(stream),
                Objects.toString(IdParser.findIntegerValue(eventId), eventId),
                label)
            : EventKey.hashFields(stream, eventId, label),
        label);
  }

  void addEvents(Segment segment, EventColumns events) throws IOException {
    spool.addEvents(segment, events);
    hasSkippingInput |= segment.skipsCommittedRows;
    EventView view = new EventView(events);
    for (int row = 0; row < Columns.countEvents(events); row++) {
      createKey(view.getStream(row), view.formatId(row), view.getLabel(row))
          .writeKey(keyFile.output);
    }
  }

  /** Call this once, after the last {@link #addEvents}. The table is closed with these rows. */
  RowTable createTable() throws IOException {
    spool.finishWriting();
    MemorySegment keys = keyFile.mapContent();
    LongPredicate isSkipped = hasSkippingInput ? findSkippedRows(keys) : _ -> false;
    return closer.register(
        new RowTable(
            spool.getRowCount(), row -> isSkipped.test(row) ? null : RowKey.readKey(keys, row)));
  }

  /** As in {@code produce}, a row with an id is skipped if another input has its event key. */
  private LongPredicate findSkippedRows(MemorySegment keys) throws IOException {
    RowTable rowsByEventKey =
        closer.register(
            new RowTable(
                spool.getRowCount(),
                row -> spool.getSegment(row).hasIds ? readEventKey(keys, row) : null));
    return row -> {
      Segment segment = spool.getSegment(row);
      return segment.skipsCommittedRows
          && segment.hasIds
          && rowsByEventKey.findFirstRow(readEventKey(keys, row)) < segment.inputStartRow;
    };
  }

  private static RowKey readEventKey(MemorySegment keys, long row) {
    return new RowKey(RowKey.readKey(keys, row).eventKey(), 0);
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
