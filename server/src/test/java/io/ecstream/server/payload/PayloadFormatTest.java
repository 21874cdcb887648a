package io.ecstream.server.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Payload;
import io.ecstream.server.wire.RowRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayloadFormatTest {
  private static final FeatureMapping IDENTITY = new FeatureMapping(List.of("x"), List.of("x"));
  private static final OrderedBatch ALL_ROWS = OrderedBatch.getDefaultInstance();

  /** The features of so many rows are shared instead of copied. */
  private static final int LARGE_ROW_COUNT = 10_000;

  /** Only the second of the three segments has the optional columns. */
  private final ByteString threeSegments =
      writeSegment(createEvents(0, 20))
          .concat(
              writeSegment(
                  createEvents(20, 21).toBuilder()
                      .setEventIds(ByteString.copyFrom(new byte[Long.BYTES]))
                      .setTextIdLengths(ByteString.copyFrom(new byte[] {2, 0}))
                      .setTextIds(ByteString.copyFromUtf8("20"))
                      .setSampleWeights(encodeDoubles(3))
                      .setServedPredictions(encodeDoubles(0.5))
                      .build()))
          .concat(writeSegment(createEvents(21, 40)));

  @Test
  void readsOneSegment() {
    MicroBatch batch = readBatch(ALL_ROWS, writeSegment(createEvents(0, 20)));

    assertRows(batch, IntStream.range(0, 20).toArray());
    assertThat(batch.rows().isStandardized()).isFalse();
  }

  @Test
  void concatenatesSegmentsAndFillsTheirAbsentColumns() {
    MicroBatch batch = readBatch(ALL_ROWS, threeSegments);

    assertRows(batch, IntStream.range(0, 40).toArray());
    EventView results = viewResults(batch);
    assertThat(IntStream.range(0, 40).filter(results::hasTextId)).containsExactly(20);
    assertThat(IntStream.range(19, 22).mapToDouble(results::getServedPrediction).toArray())
        .isEqualTo(new double[] {Double.NaN, 0.5, Double.NaN});
    assertThat(batch.rows().sampleWeights().substring(19 * Double.BYTES, 22 * Double.BYTES))
        .isEqualTo(encodeDoubles(1, 3, 1));
  }

  @Test
  void omitsRejectedRows() {
    assertRows(readBatch(acceptRows(20, 1), threeSegments), 20);
    assertRows(readBatch(acceptRows(20, 20), threeSegments), IntStream.range(20, 40).toArray());
  }

  @Test
  void readsRowRangesThatCutSegments() {
    assertRows(readBatch(acceptRows(3, 2), threeSegments), 3, 4);
    assertRows(readBatch(acceptRows(5, 30), threeSegments), IntStream.range(5, 35).toArray());
    assertRows(
        readBatch(acceptTwoRowsFrom(0, 9, 19, 38), threeSegments), 0, 1, 9, 10, 19, 20, 38, 39);
  }

  @Test
  void readsEachMicroBatchOfARun() {
    List<MicroBatch> batches =
        PayloadFormat.readMicroBatches(
            List.of(acceptRows(0, 21), acceptRows(21, 19)), threeSegments, _ -> IDENTITY);

    assertThat(batches).hasSize(2);
    assertRows(batches.get(0), IntStream.range(0, 21).toArray());
    assertRows(batches.get(1), IntStream.range(21, 40).toArray());
  }

  @Test
  void aRejectedSegmentAddsNoColumn() {
    MicroBatch batch =
        readBatch(
            acceptRows(0, 20).toBuilder().mergeFrom(acceptRows(21, 19)).build(), threeSegments);

    assertRows(batch, IntStream.range(0, 40).filter(id -> id != 20).toArray());
    assertThat(batch.resultColumns().getServedPredictions()).isEmpty();
  }

  @Test
  void writesTheBytesOfThePayloadMessageAndSharesLargeFeatures() {
    PackedEvents small = EventPacker.packEvents(createEvents(0, 1));
    PackedEvents large = EventPacker.packEvents(createEvents(1, 1 + LARGE_ROW_COUNT));
    List<PackedEvents> segments = List.of(small, large, large, small, small);

    ByteString payload =
        PayloadFormat.writePayload(
            segments.stream().map(events -> new PayloadFormat.Segment(events, 300)).toList());

    Payload.Builder expected = Payload.newBuilder().setFormatVersion(2);
    segments.forEach(events -> expected.addSegments(events).addJobEpochs(300));
    assertThat(payload).isEqualTo(expected.build().toByteString());
    MicroBatch batch = readBatch(acceptRows(1, LARGE_ROW_COUNT), payload);
    assertRows(batch, IntStream.rangeClosed(1, LARGE_ROW_COUNT).toArray());
    assertThat(batch.rows().features().viewBytes().array())
        .isSameAs(ByteStrings.viewArray(large.getFeatures()).array());
  }

  @Test
  void readsAPayloadWhereverItsPartsEnd() {
    ByteString payload =
        ByteString.copyFrom(writeSegment(createEvents(0, LARGE_ROW_COUNT)).toByteArray());
    MicroBatch expected = readBatch(ALL_ROWS, payload);

    for (int offset = 0; offset <= payload.size(); offset += offset < 20 ? 1 : 997) {
      MicroBatch batch =
          readBatch(ALL_ROWS, payload.substring(0, offset).concat(payload.substring(offset)));
      assertThat(batch.resultColumns()).isEqualTo(expected.resultColumns());
      assertThat(batch.rows().packRows()).isEqualTo(expected.rows().packRows());
    }
  }

  @Test
  void packsOnlyTheLabelledRows() {
    double[] labels =
        IntStream.range(0, 60).mapToDouble(id -> id % 3 == 0 ? id % 2 : Double.NaN).toArray();
    EventColumns events = createEvents(0, 60).toBuilder().setLabels(encodeDoubles(labels)).build();

    Rows rows =
        Rows.unpackRows(readBatch(ALL_ROWS, writeSegment(events)).rows().packLabelledRows(), 1);

    assertThat(ByteString.copyFrom(rows.features().unpackRows()))
        .isEqualTo(encodeDoubles(IntStream.range(0, 20).mapToDouble(i -> 3 * i / 10.0).toArray()));
    assertThat(rows.labels())
        .isEqualTo(encodeDoubles(IntStream.range(0, 20).mapToDouble(i -> i % 2).toArray()));
  }

  @Test
  void readsVersion1AsStandardized() {
    MicroBatch batch = readBatch(acceptTwoRowsFrom(1, 9), createEvents(0, 20).toByteString());

    assertRows(batch, 1, 2, 9, 10);
    assertThat(batch.rows().isStandardized()).isTrue();
  }

  @Test
  void stopsAtANewerVersion() {
    ByteString payload = Payload.newBuilder().setFormatVersion(99).build().toByteString();

    assertThatThrownBy(() -> readBatch(ALL_ROWS, payload))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("format version 99");
  }

  private static void assertRows(MicroBatch batch, int... expectedIds) {
    assertThat(ByteString.copyFrom(batch.rows().features().unpackRows()))
        .isEqualTo(encodeDoubles(IntStream.of(expectedIds).mapToDouble(id -> id / 10.0).toArray()));
    assertThat(batch.rows().unpackLabels().labels())
        .isEqualTo(encodeDoubles(IntStream.of(expectedIds).mapToDouble(id -> id % 2).toArray()));
    EventView results = viewResults(batch);
    for (int row = 0; row < expectedIds.length; row++) {
      int id = expectedIds[row];
      assertThat(results.formatId(row)).isEqualTo(Integer.toString(id));
      assertThat(results.getStream(row)).isEqualTo("s" + id);
      assertThat(results.getLabel(row)).isEqualTo(id % 2);
    }
  }

  private static EventView viewResults(MicroBatch batch) {
    return new EventView(EventPacker.unpackEvents(batch.resultColumns(), 0, Integer.MAX_VALUE));
  }

  private static MicroBatch readBatch(OrderedBatch entry, ByteString payload) {
    return PayloadFormat.readMicroBatches(List.of(entry), payload, _ -> IDENTITY).getFirst();
  }

  private static OrderedBatch acceptRows(int firstRow, int rowCount) {
    return OrderedBatch.newBuilder()
        .addAcceptedRows(RowRange.newBuilder().setFirstRow(firstRow).setRowCount(rowCount))
        .build();
  }

  private static OrderedBatch acceptTwoRowsFrom(int... firstRows) {
    OrderedBatch.Builder entry = OrderedBatch.newBuilder();
    for (int firstRow : firstRows) {
      entry.addAcceptedRowsBuilder().setFirstRow(firstRow).setRowCount(2);
    }
    return entry.build();
  }

  private static ByteString writeSegment(EventColumns events) {
    return PayloadFormat.writePayload(
        List.of(new PayloadFormat.Segment(EventPacker.packEvents(events), 0)));
  }

  /** Returns events whose every field is a function of their id. */
  private static EventColumns createEvents(int firstId, int endId) {
    return Columns.concatenateEvents(
        IntStream.range(firstId, endId).mapToObj(PayloadFormatTest::createEvent).toList());
  }

  private static EventColumns createEvent(int id) {
    ByteString stream = ByteString.copyFromUtf8("s" + id);
    return EventColumns.newBuilder()
        .setStreamLengths(ByteString.copyFrom(new byte[] {(byte) stream.size(), 0}))
        .setStreamNames(stream)
        .setEventIds(ByteString.copyFrom(LittleEndian.allocateBytes(Long.BYTES).putLong(0, id)))
        .setLabels(encodeDoubles(id % 2))
        .setFeatures(encodeDoubles(id / 10.0))
        .build();
  }

  private static ByteString encodeDoubles(double... values) {
    return ByteString.copyFrom(LittleEndian.encodeDoubles(values));
  }
}
