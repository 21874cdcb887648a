package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventTotals;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.TextIdException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Text ids and served predictions, from {@link Event} to {@link Result}. */
class OptionalColumnsTest {
  private final EventValidator validator =
      new EventValidator(
          JobDescription.newBuilder()
              .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
              .setMaxRequestEvents(100)
              .build());
  private final EventColumnsBuilder builder = new EventColumnsBuilder();

  @Test
  void eachRowKeepsItsValuesThroughSplittingPackingAndConcatenation() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      double share = Math.pow(random.nextDouble(), 3);
      List<Event> events =
          IntStream.range(0, 60).mapToObj(row -> drawEvent(random, share)).toList();
      int firstRow = random.nextInt(events.size());

      List<EventColumns> requests =
          Columns.splitEvents(buildColumns(events), random.nextInt(1, 40)).stream()
              .map(EventPacker::packEvents)
              .map(this::validateAndUnpack)
              .toList();
      ResultBatch batch = createResults(Columns.concatenateEvents(requests));

      assertThat(new ResultColumns(Columns.sliceResults(batch, firstRow)))
          .as("seed %d", seed)
          .containsExactlyElementsOf(
              IntStream.range(firstRow, events.size())
                  .mapToObj(row -> createExpectedResult(row, events.get(row)))
                  .toList());
    }
  }

  @Test
  void unusedColumnsStayEmptyInAReusedBuilder() {
    EventColumns used =
        buildColumns(List.of(Event.createUnlabelled("s", "a", 1).withServedPrediction(0.5)));
    EventColumns unused = buildColumns(List.of(Event.createUnlabelled("s", 7, 1)));

    assertThat(List.of(used.getTextIdLengths(), used.getTextIds(), used.getServedPredictions()))
        .noneMatch(ByteString::isEmpty);
    assertThat(
            List.of(
                unused.getTextIdLengths(),
                unused.getTextIds(),
                unused.getServedPredictions(),
                EventPacker.packEvents(unused).getTextIds(),
                EventPacker.packEvents(unused).getServedPredictions()))
        .allMatch(ByteString::isEmpty);
  }

  @Test
  void aTextIdIsNeverReadAsAnInteger() {
    ResultColumns results =
        new ResultColumns(
            createResults(buildColumns(List.of(Event.createUnlabelled("s", "007", 1)))));

    assertThat(results.formatId(0)).isEqualTo("007");
    assertThatThrownBy(() -> results.getEventId(0)).isInstanceOf(TextIdException.class);
    assertThatThrownBy(() -> results.getResult(0).eventId()).hasMessageContaining("the text '007'");
  }

  @Test
  void invalidValuesAreNamed() {
    Event event = Event.createUnlabelled("s", "a", 1);

    assertInvalid(Event.createUnlabelled("s", "", 1), "event_id is empty text");
    assertInvalid(Event.createUnlabelled("s", "\ud800", 1), "event_id has no UTF-8 encoding");
    assertInvalid(Event.createUnlabelled("s", "a".repeat(1024), 1), "together have 1025 bytes");
    assertInvalid(event.withServedPrediction(1.5), "event_id a): served_prediction is 1.5");
  }

  private void assertInvalid(Event event, String message) {
    assertThatThrownBy(() -> event.validateValues(validator))
        .isInstanceOf(InvalidEventException.class)
        .hasMessageContaining(message);
  }

  private EventColumns buildColumns(List<Event> events) {
    events.forEach(builder::addEvent);
    return builder.takeColumns();
  }

  private EventColumns validateAndUnpack(PackedEvents packed) {
    EventColumns events = EventPacker.unpackEvents(packed, 0, Integer.MAX_VALUE);
    assertThat(validator.validatePackedEvents(packed)).isEqualTo(EventTotals.countEvents(events));
    return events;
  }

  private static Event drawEvent(SplittableRandom random, double share) {
    String stream = "s".repeat(random.nextInt(3));
    Event event =
        random.nextDouble() < share
            ? Event.createUnlabelled(stream, "ö-" + random.nextInt(200), 1)
            : Event.createUnlabelled(stream, random.nextLong(), 1);
    return random.nextDouble() < share ? event.withServedPrediction(random.nextDouble()) : event;
  }

  private static ResultBatch createResults(EventColumns events) {
    return ResultBatch.newBuilder()
        .setEvents(events)
        .setPredictions(ByteString.copyFrom(new byte[events.getLabels().size()]))
        .build();
  }

  private static Result createExpectedResult(int offset, Event event) {
    return new Result(
        offset,
        0,
        0,
        event.stream(),
        event.eventId(),
        event.label(),
        0,
        event.textId(),
        event.servedPrediction());
  }
}
