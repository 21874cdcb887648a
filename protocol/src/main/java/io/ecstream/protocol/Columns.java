package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** Operations on {@link EventColumns} whose column lengths are consistent. */
public final class Columns {
  private static final ByteString DEFAULT_SAMPLE_WEIGHT = encodeDouble(1);
  private static final ByteString NO_SERVED_PREDICTION = encodeDouble(Double.NaN);
  private static final ByteString NO_TEXT_ID_LENGTH =
      ByteString.copyFrom(new byte[Character.BYTES]);

  private Columns() {}

  /** Returns a read-only little-endian view of {@code column}; a concatenation is copied. */
  public static ByteBuffer viewColumn(ByteString column) {
    return column.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  public static int countEvents(EventColumns events) {
    return events.getEventIds().size() / Long.BYTES;
  }

  public static int countEvents(ProduceRequest request) {
    return request.hasPackedEvents()
        ? request.getPackedEvents().getEventCount()
        : countEvents(request.getEvents());
  }

  public static int countResults(ResultBatch batch) {
    return batch.getPredictions().size() / Double.BYTES;
  }

  public static int countLabelled(EventColumns events) {
    ByteBuffer labels = viewColumn(events.getLabels());
    int labelledCount = 0;
    for (int position = 0; position < labels.limit(); position += Double.BYTES) {
      if (!Double.isNaN(labels.getDouble(position))) {
        labelledCount++;
      }
    }
    return labelledCount;
  }

  /**
   * Returns {@code rowCount} events from {@code firstRow}, sharing the bytes of {@code events}. An
   * empty column stays empty.
   */
  public static EventColumns sliceEvents(EventColumns events, int firstRow, int rowCount) {
    int eventCount = countEvents(events);
    Objects.checkFromIndexSize(firstRow, rowCount, eventCount);
    if (rowCount == eventCount) {
      return events;
    }
    EventColumns skipped = sliceRows(events, 0, firstRow, 0, 0);
    return sliceRows(
        events, firstRow, rowCount, skipped.getStreamNames().size(), skipped.getTextIds().size());
  }

  /** Cuts {@code events} into consecutive slices of at most {@code maxRowCount} events. */
  public static List<EventColumns> splitEvents(EventColumns events, int maxRowCount) {
    return splitEvents(events, firstRow -> maxRowCount);
  }

  /** Like {@link #splitEvents(EventColumns, int)}, with a limit for each slice's first row. */
  public static List<EventColumns> splitEvents(
      EventColumns events, IntUnaryOperator getMaxRowCount) {
    int eventCount = countEvents(events);
    List<EventColumns> slices = new ArrayList<>();
    int nameOffset = 0;
    int textIdOffset = 0;
    int firstRow = 0;
    while (firstRow < eventCount) {
      int rowCount = Math.min(getMaxRowCount.applyAsInt(firstRow), eventCount - firstRow);
      EventColumns slice = sliceRows(events, firstRow, rowCount, nameOffset, textIdOffset);
      slices.add(slice);
      firstRow += rowCount;
      nameOffset += slice.getStreamNames().size();
      textIdOffset += slice.getTextIds().size();
    }
    return slices;
  }

  /**
   * Returns the events of {@code parts} in order, sharing their bytes. If only some parts have an
   * optional column, the others get its default value.
   */
  public static EventColumns concatenateEvents(List<EventColumns> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }

    return EventColumns.newBuilder()
        .setStreamLengths(concatenateColumn(parts, EventColumns::getStreamLengths))
        .setStreamNames(concatenateColumn(parts, EventColumns::getStreamNames))
        .setEventIds(concatenateColumn(parts, EventColumns::getEventIds))
        .setLabels(concatenateColumn(parts, EventColumns::getLabels))
        .setSampleWeights(
            concatenateOptionalColumn(parts, EventColumns::getSampleWeights, DEFAULT_SAMPLE_WEIGHT))
        .setTextIdLengths(
            concatenateOptionalColumn(parts, EventColumns::getTextIdLengths, NO_TEXT_ID_LENGTH))
        .setTextIds(concatenateColumn(parts, EventColumns::getTextIds))
        .setServedPredictions(
            concatenateOptionalColumn(
                parts, EventColumns::getServedPredictions, NO_SERVED_PREDICTION))
        .setFeatures(concatenateColumn(parts, EventColumns::getFeatures))
        .build();
  }

  /** Returns {@code events} without {@code rows}. */
  public static EventColumns removeRows(EventColumns events, BitSet rows) {
    int rowCount = countEvents(events);
    if (rows.isEmpty()) {
      return events;
    }
    List<EventColumns> parts = new ArrayList<>(List.of(sliceEvents(events, 0, 0)));
    for (int start = rows.nextClearBit(0); start < rowCount; ) {
      int nextRow = rows.nextSetBit(start);
      int end = nextRow < 0 ? rowCount : Math.min(nextRow, rowCount);
      parts.add(sliceEvents(events, start, end - start));
      start = rows.nextClearBit(end);
    }
    return concatenateEvents(parts);
  }

  /** Returns {@code batch} without its results below {@code firstOffset}. */
  public static ResultBatch sliceResults(ResultBatch batch, long firstOffset) {
    if (firstOffset <= batch.getFirstOffset()) {
      return batch;
    }
    int firstRow = Math.toIntExact(firstOffset - batch.getFirstOffset());
    EventColumns events = EventPacker.unpackResults(batch).getEvents();
    return batch.toBuilder()
        .setFirstOffset(firstOffset)
        .setEvents(sliceEvents(events, firstRow, countEvents(events) - firstRow))
        .setPredictions(batch.getPredictions().substring(firstRow * Double.BYTES))
        .build();
  }

  /** Returns the sum of a column of uint16 lengths. */
  static long sumLengths(ByteString lengthColumn) {
    ByteBuffer lengths = viewColumn(lengthColumn);
    long byteCount = 0;
    for (int offset = 0; offset < lengths.limit(); offset += Character.BYTES) {
      byteCount += lengths.getChar(offset);
    }
    return byteCount;
  }

  static EventColumns sliceRows(
      EventColumns events, int firstRow, int rowCount, int nameOffset, int textIdOffset) {
    int eventCount = countEvents(events);
    Function<ByteString, ByteString> sliceColumn =
        column -> {
          int rowBytes = column.size() / eventCount;
          return column.substring(firstRow * rowBytes, (firstRow + rowCount) * rowBytes);
        };
    ByteString streamLengths = sliceColumn.apply(events.getStreamLengths());
    ByteString textIdLengths = sliceColumn.apply(events.getTextIdLengths());
    return EventColumns.newBuilder()
        .setStreamLengths(streamLengths)
        .setStreamNames(sliceText(events.getStreamNames(), nameOffset, streamLengths))
        .setTextIdLengths(textIdLengths)
        .setTextIds(sliceText(events.getTextIds(), textIdOffset, textIdLengths))
        .setServedPredictions(sliceColumn.apply(events.getServedPredictions()))
        .setEventIds(sliceColumn.apply(events.getEventIds()))
        .setLabels(sliceColumn.apply(events.getLabels()))
        .setSampleWeights(sliceColumn.apply(events.getSampleWeights()))
        .setFeatures(sliceColumn.apply(events.getFeatures()))
        .build();
  }

  private static ByteString concatenateColumn(
      List<EventColumns> parts, Function<EventColumns, ByteString> getColumn) {
    // Despite its name, this overload builds a balanced rope and copies only very short parts.
    return ByteString.copyFrom(parts.stream().map(getColumn).toList());
  }

  private static ByteString concatenateOptionalColumn(
      List<EventColumns> parts,
      Function<EventColumns, ByteString> getColumn,
      ByteString defaultValue) {
    if (parts.stream().map(getColumn).allMatch(ByteString::isEmpty)) {
      return ByteString.EMPTY;
    }
    return concatenateColumn(
        parts,
        part ->
            getColumn.apply(part).isEmpty()
                ? repeatValue(defaultValue, countEvents(part))
                : getColumn.apply(part));
  }

  private static ByteString sliceText(ByteString text, int offset, ByteString lengths) {
    return text.substring(offset, Math.toIntExact(offset + sumLengths(lengths)));
  }

  private static ByteString repeatValue(ByteString value, int count) {
    ByteBuffer column = ByteBuffer.allocate(count * value.size());
    while (column.hasRemaining()) {
      value.copyTo(column);
    }
    return UnsafeByteOperations.unsafeWrap(column.array());
  }

  private static ByteString encodeDouble(double value) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(Double.BYTES).order(ByteOrder.LITTLE_ENDIAN).putDouble(0, value));
  }
}
