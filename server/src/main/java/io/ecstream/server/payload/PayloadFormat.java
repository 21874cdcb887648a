package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Payload;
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

  /** One copy of fewer bytes costs less than their parts do in each pass over a concatenation. */
  private static final int MIN_SHARED_BYTES = 16 << 10;

  private PayloadFormat() {}

  /** The events of one or more requests, with the feature columns of {@code jobEpoch}. */
  public record Segment(PackedEvents events, long jobEpoch) implements RequestEvents {
    @Override
    public int getByteCount() {
      return events.getSerializedSize();
    }

    @Override
    public Segment toSegment() {
      return this;
    }
  }

  /** Returns a concatenation that shares the features of large segments, most of its bytes. */
  public static ByteString writePayload(List<Segment> segments) {
    List<ByteString> parts = new ArrayList<>();
    Payload.Builder copiedFields = Payload.newBuilder().setFormatVersion(VERSION);
    segments.forEach(segment -> copiedFields.addJobEpochs(segment.jobEpoch()));
    for (Segment segment : segments) {
      PackedEvents events = segment.events();
      ByteString features = events.getFeatures();
      if (features.size() < MIN_SHARED_BYTES) {
        copiedFields.addSegments(events);
        continue;
      }
      parts.add(copiedFields.build().toByteString());
      copiedFields.clear();
      parts.add(BulkFields.writeHeader(Payload.SEGMENTS_FIELD_NUMBER, events.getSerializedSize()));
      parts.add(events.toBuilder().clearFeatures().build().toByteString());
      parts.add(BulkFields.writeHeader(PackedEvents.FEATURES_FIELD_NUMBER, features.size()));
      parts.add(features);
    }
    parts.add(copiedFields.build().toByteString());
    return ByteString.copyFrom(parts);
  }

  /**
   * Returns the micro-batches of {@code entries}, whose record has the value {@code payloadBytes}.
   *
   * @param mappings gives the mapping from a job epoch to that of the entries
   */
  public static List<MicroBatch> readMicroBatches(
      List<OrderedBatch> entries, ByteString payloadBytes, LongFunction<FeatureMapping> mappings) {
    Payload.Builder payload = Payload.newBuilder();
    List<ByteString> segments =
        BulkFields.extractValues(payloadBytes, Payload.SEGMENTS_FIELD_NUMBER, payload);
    if (payload.getFormatVersion() == 0) {
      EventColumns events = Protobufs.parseMessage(EventColumns.parser(), payloadBytes);
      return entries.stream()
          .map(entry -> MicroBatch.fromStandardizedColumns(selectAcceptedEvents(entry, events)))
          .toList();
    }
    if (payload.getFormatVersion() != VERSION) {
      throw new FatalNodeException(
          "the payload of micro-batch %d has format version %d, but this release reads up to %d; run a newer release"
              .formatted(entries.getFirst().getBatch(), payload.getFormatVersion(), VERSION));
    }
    SegmentIndex segmentIndex = new SegmentIndex(mappings);
    for (int index = 0; index < segments.size(); index++) {
      segmentIndex.addSegment(
          new Segment(parseSegment(segments.get(index)), payload.getJobEpochs(index)));
    }
    return entries.stream()
        .map(entry -> joinSegments(segmentIndex.selectAcceptedRows(entry), mappings))
        .toList();
  }

  private static PackedEvents parseSegment(ByteString bytes) {
    if (bytes.size() < MIN_SHARED_BYTES) {
      return Protobufs.parseMessage(PackedEvents.parser(), bytes);
    }
    PackedEvents.Builder events = PackedEvents.newBuilder();
    BulkFields.extractValues(bytes, PackedEvents.FEATURES_FIELD_NUMBER, events)
        .forEach(events::setFeatures);
    return events.build();
  }

  private static MicroBatch joinSegments(
      List<Segment> segments, LongFunction<FeatureMapping> mappings) {
    FeatureMapping firstMapping = mappings.apply(segments.getFirst().jobEpoch());
    if (segments.size() == 1 && firstMapping.isIdentity()) {
      return MicroBatch.fromPacked(segments.getFirst().events(), firstMapping.getSourceCount());
    }
    List<EventColumns> eventParts = new ArrayList<>();
    List<FloatMatrix> featureParts = new ArrayList<>();
    for (Segment segment : segments) {
      eventParts.add(EventPacker.unpackEvents(segment.events(), 0, Integer.MAX_VALUE));
      featureParts.add(mapFeatures(segment.events(), mappings.apply(segment.jobEpoch())));
    }
    return MicroBatch.fromColumns(
        Columns.concatenateEvents(eventParts),
        FloatMatrixCodec.concatenateMatrices(featureParts),
        false);
  }

  private static EventColumns selectAcceptedEvents(OrderedBatch entry, EventColumns events) {
    return entry.getAcceptedRowsCount() == 0
        ? events
        : Columns.concatenateEvents(
            entry.getAcceptedRowsList().stream()
                .map(rows -> Columns.sliceEvents(events, rows.getFirstRow(), rows.getRowCount()))
                .toList());
  }

  private static FloatMatrix mapFeatures(PackedEvents segment, FeatureMapping mapping) {
    int rowCount = segment.getEventCount();
    FloatMatrix features =
        new FloatMatrix(
            ByteStrings.viewArray(segment.getFeatures()), rowCount, mapping.getSourceCount());
    return mapping.isIdentity()
        ? features
        : MicroBatch.viewPlainFeatures(mapping.mapRows(features.unpackRows()), rowCount);
  }
}
