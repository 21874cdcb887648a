package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source answers a malformed or invalid packed request with INVALID, and names the field. */
class PackedRequestTest {
  /** The decimal transform without digits or a table, and a block of zeros. */
  private static final ByteString ZEROS = parseHex("00 00 00 00");

  private static final PackedEvents VALID_EVENTS =
      PackedEvents.newBuilder()
          .setEventCount(500)
          .setStreams(parseHex("01 73 01 0000 0000"))
          .setEventIds(parseHex("00 0000"))
          .setTextIds(parseHex("01 74 01 0000 0000"))
          .setLabels(ZEROS)
          .setSampleWeights(ZEROS)
          .setServedPredictions(ZEROS)
          .setFeatures(ZEROS.concat(ZEROS))
          .build();

  private final RequestPreparer preparer =
      new RequestPreparer(
          new JobCatalog(
              new Job(
                  List.of(new Feature("a", 0, 1), new Feature("b", 0, 1)),
                  List.of(0.0, 0.0),
                  0,
                  Loss.LOGISTIC,
                  OptimizerSettings.DEFAULTS,
                  500),
              MetadataState::new));

  @Test
  void chargesTheBacklogForTheUnpackedResults() {
    ValidatedRequest prepared = prepareEvents(VALID_EVENTS);

    assertThat(prepared.rejection()).isNull();
    assertThat(prepared.range().getLabelledCount()).isEqualTo(500);
    assertThat(prepared.range().getResultBytes()).isEqualTo(500 * (3 + 3 + 4 * 8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"streams", "text_ids"})
  void dropsUnusedEntriesThatExceedTheCharge(String column) {
    // The entries have 1 and 65,535 bytes, and every row has the first.
    PackedEvents events =
        replaceColumn(column, parseHex("00 02 0010 0100 ffff 73" + "ff".repeat(65_535) + "0000"));

    ValidatedRequest prepared = prepareEvents(events);

    PackedEvents stored = prepared.events().toSegment().events();
    assertThat(stored.getSerializedSize()).isLessThan(prepared.range().getResultBytes());
    assertThat(EventPacker.unpackEvents(stored, 2, Integer.MAX_VALUE))
        .isEqualTo(EventPacker.unpackEvents(events, 2, Integer.MAX_VALUE));
  }

  @Test
  void dropsATextIdColumnWithoutText() {
    assertThat(
            prepareEvents(replaceColumn("text_ids", parseHex("00 01 0000 0000")))
                .events()
                .toSegment())
        .matches(segment -> segment.events().getEventCount() > 0)
        .isEqualTo(prepareEvents(replaceColumn("text_ids", ByteString.EMPTY)).events().toSegment());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      streams            | ""                          | column streams is malformed
      streams            | 00 ffffffff07               | streams is malformed: the entry count
      streams            | 00 01 feffffff0f00          | streams is malformed: an entry length
      streams            | 00 01 0000 0200             | streams is malformed: an index is 1
      streams            | 01 ff 01 0000 0000          | stream is not valid UTF-8
      streams            | 00 01 1200 6161616161616161ff 0000 | stream is not valid UTF-8
      text_ids           | 01 c3 01 0000 0000          | event_id is not valid UTF-8
      text_ids           | 00 00 0000 0000             | text_ids is malformed: an index
      event_ids          | 02 0000                     | event_ids is malformed: the integer encoding
      event_ids          | 00 0008 0102                | event_ids is malformed: 500 bytes are needed
      event_ids          | 00 8080808080808080808000   | event_ids is malformed: the varint
      event_ids          | 00 0e00                     | event_ids has 7 beside a text id
      labels             | ""                          | column labels is malformed
      labels             | 00 ffffffff07               | labels is malformed: a table size
      labels             | 00 00 0400                  | label is 2.0
      sample_weights     | 13 00 0000                  | sample_weights is malformed: a digit count
      sample_weights     | 00 01 000000000000f87f 0000 | sample_weight is NaN
      served_predictions | 00 00 003a                  | served_predictions is malformed: a bit width
      served_predictions | 00 01 000000000000f07f 0000 | served_prediction is Infinity
      features           | 00000000                    | column features is malformed
      features           | 00000000 00000000 00000000  | features is malformed: the packed data has 12
      features           | 00000000 74 00 fe3f00       | feature 'b' is -Infinity
      """)
  void namesTheInvalidColumn(String column, String hex, String expectedMessage) {
    assertInvalid(replaceColumn(column, parseHex(hex)), expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 501, Integer.MAX_VALUE, -1})
  void checksTheEventCountBeforeItUnpacks(int eventCount) {
    assertInvalid(
        VALID_EVENTS.toBuilder().setEventCount(eventCount).build(),
        "1 to 500 events, found " + Integer.toUnsignedString(eventCount));
  }

  @ParameterizedTest
  @ValueSource(strings = {"streams", "text_ids"})
  void boundsTheExpansionOfText(String column) {
    assertInvalid(
        replaceColumn(column, parseHex("ffff03" + "61".repeat(65_535) + "01 0000 0000")),
        column + " is malformed: the unpacked size is 32767500");
    assertInvalid(
        replaceColumn(column, parseHex("8008" + "61".repeat(1024) + "01 0000 0000")),
        "stream and event_id together have 1025 bytes");
  }

  @Test
  void treatsARandomColumnLikeItsUnpackedForm() {
    SplittableRandom random = new SplittableRandom(1);
    List<FieldDescriptor> fields = PackedEvents.getDescriptor().getFields();
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 2000; iteration++) {
      FieldDescriptor field = fields.get(random.nextInt(1, fields.size()));
      byte[] column = ((ByteString) VALID_EVENTS.getField(field)).toByteArray();
      column[random.nextInt(column.length)] = (byte) random.nextInt(1 << random.nextInt(9));
      PackedEvents events = replaceColumn(field.getName(), ByteString.copyFrom(column));
      ValidatedRequest prepared = prepareEvents(events);
      EventColumns unpacked;
      try {
        unpacked = EventPacker.unpackEvents(events, 2, 1 << 20);
      } catch (InvalidEventException malformed) {
        assertThat(prepared.rejection()).isNotNull();
        continue;
      }
      ValidatedRequest expected =
          preparer.prepareRequest(createRequest().setEvents(unpacked).build());
      assertThat(prepared.rejection()).isEqualTo(expected.rejection());
      assertThat(prepared.range()).isEqualTo(expected.range());
      acceptedCount += prepared.rejection() == null ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(1, 1999);
  }

  @Test
  void refusesARequestWithoutAnOwnerToken() {
    ProduceRequest request =
        ProduceRequest.newBuilder()
            .setProducerId("p")
            .setEpoch(1)
            .setPackedEvents(VALID_EVENTS)
            .build();

    assertThatThrownBy(() -> preparer.prepareRequest(request))
        .hasMessageContainingAll("owner_token is 0", "upgrade the client");
  }

  private void assertInvalid(PackedEvents events, String expectedMessage) {
    ProduceResponse rejection = Objects.requireNonNull(prepareEvents(events).rejection());

    assertThat(rejection.getStatus()).isEqualTo(ProduceResponse.Status.STATUS_INVALID);
    assertThat(rejection.getMessage()).contains(expectedMessage);
  }

  private ValidatedRequest prepareEvents(PackedEvents events) {
    return preparer.prepareRequest(createRequest().setPackedEvents(events).build());
  }

  private static ProduceRequest.Builder createRequest() {
    return ProduceRequest.newBuilder().setProducerId("p").setEpoch(1).setOwnerToken(1);
  }

  private static PackedEvents replaceColumn(String name, ByteString value) {
    return VALID_EVENTS.toBuilder()
        .setField(PackedEvents.getDescriptor().findFieldByName(name), value)
        .build();
  }

  private static ByteString parseHex(String hex) {
    return ByteString.copyFrom(HexFormat.of().parseHex(hex.replace(" ", "")));
  }
}
