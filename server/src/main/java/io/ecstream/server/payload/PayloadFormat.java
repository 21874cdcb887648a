package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The value of a payload record. Version 2 is a serialized {@link Payload}, with raw features.
 * Version 1 is a serialized {@link EventColumns}, with standardized features; it has none of the
 * fields of a {@code Payload}.
 */
public final class PayloadFormat {
  private static final int VERSION = 2;

  private PayloadFormat() {}

  /**
   * Returns the payload of one request. Payloads concatenate to the payload of all their events.
   */
  public static ByteString writePayload(PackedEvents events, long jobEpoch) {
    return Payload.newBuilder()
        .setFormatVersion(VERSION)
        .addJobEpochs(jobEpoch)
        .addSegments(events)
        .build()
        .toByteString();
  }

  /**
   * Returns the rows of {@code payloadBytes} that {@code entry} has accepted.
   *
   * @param mappings gives the mapping from a job epoch to that of {@code entry}
   */
  public static MicroBatch readMicroBatch(
      OrderedBatch entry, ByteString payloadBytes, LongFunction<FeatureMapping> mappings) {
    Payload payload = Protobufs.parseMessage(Payload.parser(), payloadBytes);
    if (payload.getFormatVersion() == 0) {
      EventColumns events = Protobufs.parseMessage(EventColumns.parser(), payloadBytes);
      return MicroBatch.fromColumns(selectAcceptedEvents(entry, List.of(events)), true);
    }
    if (payload.getFormatVersion() != VERSION) {
      throw new FatalNodeException(
          "the payload of micro-batch %d has format version %d, but this release reads up to %d; run a newer release"
              .formatted(entry.getBatch(), payload.getFormatVersion(), VERSION));
    }
    List<EventColumns> segments = new ArrayList<>();
    for (int index = 0; index < payload.getSegmentsCount(); index++) {
      FeatureMapping mapping = mappings.apply(payload.getJobEpochs(index));
      if (payload.getSegmentsCount() == 1
          && entry.getAcceptedRowsCount() == 0
          && mapping.isIdentity()) {
        return MicroBatch.fromPacked(payload.getSegments(0), mapping.getSourceCount());
      }
      segments.add(unpackSegment(payload.getSegments(index), mapping));
    }
    return MicroBatch.fromColumns(selectAcceptedEvents(entry, segments), false);
  }

  /** Selects before it concatenates, so that a rejected segment adds no optional column. */
  private static EventColumns selectAcceptedEvents(
      OrderedBatch entry, List<EventColumns> segments) {
    if (entry.getAcceptedRowsCount() == 0) {
      return Columns.concatenateEvents(segments);
    }
    List<EventColumns> parts = new ArrayList<>();
    int segmentStart = 0;
    for (EventColumns segment : segments) {
      int eventCount = Columns.countEvents(segment);
      for (var rows : entry.getAcceptedRowsList()) {
        int firstRow = Math.max(0, rows.getFirstRow() - segmentStart);
        int endRow = Math.min(eventCount, rows.getFirstRow() + rows.getRowCount() - segmentStart);
        if (firstRow < endRow) {
          parts.add(Columns.sliceEvents(segment, firstRow, endRow - firstRow));
        }
      }
      segmentStart += eventCount;
    }
    return Columns.concatenateEvents(parts);
  }

  private static EventColumns unpackSegment(PackedEvents segment, FeatureMapping mapping) {
    EventColumns events =
        EventPacker.unpackEvents(segment, mapping.getSourceCount(), Integer.MAX_VALUE);
    if (mapping.isIdentity()) {
      return events;
    }
    ByteBuffer features = mapping.mapRows(events.getFeatures().asReadOnlyByteBuffer());
    return events.toBuilder().setFeatures(UnsafeByteOperations.unsafeWrap(features)).build();
  }
}
