package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Operations on {@link EventColumns} whose column lengths are consistent. */
public final class Columns {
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
   * empty {@code sample_weights} or {@code features} column stays empty.
   */
  public static EventColumns sliceEvents(EventColumns events, int firstRow, int rowCount) {
    int eventCount = countEvents(events);
    Objects.checkFromIndexSize(firstRow, rowCount, eventCount);
    if (rowCount == eventCount) {
      return events;
    }
    return sliceRows(events, firstRow, rowCount, countNameBytes(events, 0, firstRow));
  }

  /** Cuts {@code events} into consecutive slices of at most {@code maxRowCount} events. */
  public static List<EventColumns> splitEvents(EventColumns events, int maxRowCount) {
    int eventCount = countEvents(events);
    List<EventColumns> slices = new ArrayList<>();
    int namePosition = 0;
    for (int firstRow = 0; firstRow < eventCount; firstRow += maxRowCount) {
      int rowCount = Math.min(maxRowCount, eventCount - firstRow);
      EventColumns slice = sliceRows(events, firstRow, rowCount, namePosition);
      slices.add(slice);
      namePosition += slice.getStreamNames().size();
    }
    return slices;
  }

  /**
   * Returns the events of {@code parts} in order, sharing their bytes. If only some parts have
   * sample weights, the others get 1.
   */
  public static EventColumns concatenateEvents(List<EventColumns> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    boolean hasSampleWeights = parts.stream().anyMatch(part -> !part.getSampleWeights().isEmpty());
    return EventColumns.newBuilder()
        .setStreamLengths(concatenateColumn(parts, EventColumns::getStreamLengths))
        .setStreamNames(concatenateColumn(parts, EventColumns::getStreamNames))
        .setEventIds(concatenateColumn(parts, EventColumns::getEventIds))
        .setLabels(concatenateColumn(parts, EventColumns::getLabels))
        .setSampleWeights(
            hasSampleWeights
                ? concatenateColumn(parts, Columns::getExplicitSampleWeights)
                : ByteString.EMPTY)
        .setFeatures(concatenateColumn(parts, EventColumns::getFeatures))
        .build();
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

  /** Returns the total length of the stream names of {@code rowCount} events. */
  private static int countNameBytes(EventColumns events, int firstRow, int rowCount) {
    ByteBuffer lengths = viewColumn(events.getStreamLengths());
    int byteCount = 0;
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      byteCount += lengths.getChar(row * Character.BYTES);
    }
    return byteCount;
  }

  private static EventColumns sliceRows(
      EventColumns events, int firstRow, int rowCount, int namePosition) {
    int eventCount = countEvents(events);
    Function<ByteString, ByteString> sliceColumn =
        column -> {
          int rowBytes = column.size() / eventCount;
          return column.substring(firstRow * rowBytes, (firstRow + rowCount) * rowBytes);
        };
    int nameEnd = namePosition + countNameBytes(events, firstRow, rowCount);
    return EventColumns.newBuilder()
        .setStreamLengths(sliceColumn.apply(events.getStreamLengths()))
        .setStreamNames(events.getStreamNames().substring(namePosition, nameEnd))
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

  private static ByteString getExplicitSampleWeights(EventColumns events) {
    if (!events.getSampleWeights().isEmpty()) {
      return events.getSampleWeights();
    }
    byte[] column = new byte[countEvents(events) * Double.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(column).order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.hasRemaining()) {
      buffer.putDouble(1);
    }
    return UnsafeByteOperations.unsafeWrap(column);
  }
}
