package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import org.junit.jupiter.api.Test;

class EventColumnsBuilderTest {
  private static final Event VALID_EVENT = Event.createUnlabelled("s", 0, 1, 2);

  @Test
  void rejectsTextWithAnUnpairedSurrogate() {
    assertRejected(Event.createUnlabelled("s\ud83d", 1, 1, 2), "stream has no UTF-8 encoding");
    assertRejected(Event.createUnlabelled("s", "id\ud83d", 1, 2), "event_id has no UTF-8 encoding");
  }

  @Test
  void rejectsAnotherFeatureCountThanTheFirstEventHas() {
    assertRejected(Event.createUnlabelled("s", 1, 1, 2, 3), "features has 3 values");
  }

  private static void assertRejected(Event event, String expectedMessage) {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    builder.addEvent(VALID_EVENT);
    EventColumns expectedColumns = builder.takeColumns();
    builder.addEvent(VALID_EVENT);

    assertThatThrownBy(() -> builder.addEvent(event))
        .isInstanceOf(InvalidEventException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(builder.takeColumns()).isEqualTo(expectedColumns);
  }
}
