package io.ecstream.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import io.ecstream.packing.IndexedTextEncoder;
import io.ecstream.packing.IntegerColumnCodec;
import io.ecstream.packing.TextColumn;
import io.ecstream.packing.TextColumnCodec;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** Converts between {@link EventColumns} and {@link PackedEvents}, without losing a bit. */
public final class EventPacker {
  /** The most bytes that a text column of one request may have when it is unpacked. */
  public static final int MAX_REQUEST_TEXT_BYTES = 8 << 20;

  /** Packing would save a larger request more than its column headers cost in CPU time. */
  public static final int MAX_SMALL_REQUEST_BYTES = 16 << 10;

  /** A request is small only if a micro-batch can hold this many like it. */
  private static final int MIN_SMALL_REQUESTS_PER_BATCH = 8;

  private EventPacker() {}

  /**
   * Returns whether {@code events} are best sent unpacked. A source packs such requests together,
   * which takes less CPU time and gives fewer bytes than packing each.
   */
  public static boolean isSmallRequest(EventColumns events, int maxRequestEvents) {
    return Columns.countEvents(events) <= maxRequestEvents / MIN_SMALL_REQUESTS_PER_BATCH
        && events.getSerializedSize() <= MAX_SMALL_REQUEST_BYTES;
  }

  /** Returns a request that has only {@code events}, which are packed unless they are few. */
  public static ProduceRequest encodeRequest(EventColumns events, int maxRequestEvents) {
    return isSmallRequest(events, maxRequestEvents)
        ? ProduceRequest.newBuilder().setEvents(events).build()
        : ProduceRequest.newBuilder().setPackedEvents(packEvents(events)).build();
  }

  /** Packs events whose column lengths are consistent. An empty column stays empty. */
  public static PackedEvents packEvents(EventColumns events) {
    int eventCount = Columns.countEvents(events);

    return PackedEvents.newBuilder()
        .setEventCount(eventCount)
        .setStreams(packText(events.getStreamLengths(), events.getStreamNames()))
        .setTextIds(
            events.getTextIds().isEmpty()
                ? ByteString.EMPTY
                : packText(events.getTextIdLengths(), events.getTextIds()))
        .setServedPredictions(packMatrix(events.getServedPredictions(), eventCount))
        .setEventIds(
            wrapBuffer(
                IntegerColumnCodec.packColumn(events.getEventIds().asReadOnlyByteBuffer()),
                events.getEventIds()))
        .setLabels(packMatrix(events.getLabels(), eventCount))
        .setSampleWeights(packMatrix(events.getSampleWeights(), eventCount))
        .setFeatures(packMatrix(events.getFeatures(), eventCount))
        .build();
  }

  /**
   * Unpacks events whose {@code event_count} the caller has checked. With a {@code featureCount} of
   * 0, the features are left out.
   *
   * @throws InvalidEventException if a column is malformed, or if a text column has more than
   *     {@code maxTextBytes}
   */
  public static EventColumns unpackEvents(PackedEvents packed, int featureCount, int maxTextBytes) {
    TextColumn streams =
        unpackText("streams", packed.getStreams(), packed.getEventCount(), maxTextBytes);
    return unpackEvents(packed, streams, featureCount, maxTextBytes);
  }

  static EventColumns unpackEvents(
      PackedEvents packed, TextColumn streams, int featureCount, int maxTextBytes) {
    int eventCount = packed.getEventCount();
    ByteString eventIds = packed.getEventIds();
    EventColumns.Builder events =
        EventColumns.newBuilder()
            .setStreamLengths(UnsafeByteOperations.unsafeWrap(streams.lengths()))
            .setStreamNames(UnsafeByteOperations.unsafeWrap(streams.bytes()))
            .setEventIds(unpackColumn("event_ids", () -> unpackIntegers(eventIds, eventCount)))
            .setLabels(
                unpackColumn("labels", () -> unpackMatrix(packed.getLabels(), eventCount, 1)))
            .setSampleWeights(
                unpackColumn(
                    "sample_weights",
                    () -> unpackOptionalColumn(packed.getSampleWeights(), eventCount)))
            .setServedPredictions(
                unpackColumn(
                    "served_predictions",
                    () -> unpackOptionalColumn(packed.getServedPredictions(), eventCount)));
    if (!packed.getTextIds().isEmpty()) {
      TextColumn textIds = unpackText("text_ids", packed.getTextIds(), eventCount, maxTextBytes);
      events
          .setTextIdLengths(UnsafeByteOperations.unsafeWrap(textIds.lengths()))
          .setTextIds(UnsafeByteOperations.unsafeWrap(textIds.bytes()));
    }
    if (featureCount > 0) {
      events.setFeatures(
          unpackColumn(
              "features", () -> unpackMatrix(packed.getFeatures(), eventCount, featureCount)));
    }
    return events.build();
  }

  /** Throws {@link InvalidEventException} if the features of {@code packed} are malformed. */
  static FloatMatrix viewFeatures(PackedEvents packed, int featureCount) {
    ByteBuffer features = ByteStrings.viewArray(packed.getFeatures());
    return unpackColumn(
        "features", () -> new FloatMatrix(features, packed.getEventCount(), featureCount));
  }

  /** Returns {@code batch} with {@code events} instead of {@code packed_events}. */
  public static ResultBatch unpackResults(ResultBatch batch) {
    return batch.hasPackedEvents()
        ? batch.toBuilder()
            .setEvents(unpackEvents(batch.getPackedEvents(), 0, Integer.MAX_VALUE))
            .build()
        : batch;
  }

  /** Replaces the packed streams of {@code batch} with {@code indexed_streams} if that pays. */
  public static ResultBatch indexStreams(ResultBatch batch, IndexedTextEncoder encoder) {
    if (!batch.hasPackedEvents()) {
      return batch;
    }
    PackedEvents events = batch.getPackedEvents();
    return encoder
        .indexColumn(ByteStrings.viewArray(events.getStreams()), events.getEventCount())
        .map(
            column ->
                batch.toBuilder()
                    .setPackedEvents(events.toBuilder().clearStreams())
                    .setIndexedStreams(UnsafeByteOperations.unsafeWrap(column))
                    .build())
        .orElse(batch);
  }

  /** Packs {@code rowCount} rows of row-major float64 values. No values give no bytes. */
  public static ByteString packMatrix(ByteString rows, int rowCount) {
    if (rows.isEmpty()) {
      return rows;
    }
    int columnCount = rows.size() / Double.BYTES / rowCount;
    return wrapBuffer(
        FloatMatrixCodec.packMatrix(rows.asReadOnlyByteBuffer(), rowCount, columnCount), rows);
  }

  /** Reverses {@link #packMatrix}; throws {@link IllegalArgumentException} if it cannot. */
  public static ByteString unpackMatrix(ByteString packed, int rowCount, int columnCount) {
    return wrapBuffer(
        FloatMatrixCodec.unpackMatrix(packed.asReadOnlyByteBuffer(), rowCount, columnCount),
        packed);
  }

  /**
   * Reads one packed or plain column into {@code values}, which has {@link ColumnReader#PADDING}.
   */
  public static void readColumn(ByteString column, int rowCount, double[] values) {
    new FloatMatrix(ByteStrings.viewArray(column), rowCount, 1).readColumns().readColumn(values);
  }

  /** Unpacks one float64 column, or returns no bytes if it has none. */
  public static ByteString unpackOptionalColumn(ByteString packed, int rowCount) {
    return packed.isEmpty() ? packed : unpackMatrix(packed, rowCount, 1);
  }

  private static ByteString packText(ByteString lengths, ByteString bytes) {
    return UnsafeByteOperations.unsafeWrap(
        TextColumnCodec.packColumn(
            new TextColumn(lengths.asReadOnlyByteBuffer(), bytes.asReadOnlyByteBuffer())));
  }

  private static TextColumn unpackText(
      String columnName, ByteString packed, int rowCount, int maxBytes) {
    return unpackColumn(
        columnName,
        () -> TextColumnCodec.unpackColumn(packed.asReadOnlyByteBuffer(), rowCount, maxBytes));
  }

  /** Unpacks an integer column to little-endian int64 values. */
  public static ByteString unpackIntegers(ByteString packed, int rowCount) {
    return wrapBuffer(
        IntegerColumnCodec.unpackColumn(packed.asReadOnlyByteBuffer(), rowCount), packed);
  }

  /** A codec's {@code output} has the size of its {@code input} only if it is that input. */
  private static ByteString wrapBuffer(ByteBuffer output, ByteString input) {
    return output.remaining() == input.size() ? input : UnsafeByteOperations.unsafeWrap(output);
  }

  private static <T> T unpackColumn(String columnName, Supplier<T> unpacker) {
    try {
      return unpacker.get();
    } catch (IllegalArgumentException exception) {
      throw new InvalidEventException(
          "packed column %s is malformed: %s".formatted(columnName, exception.getMessage()));
    }
  }
}
