package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber whose sink has skipped the offsets 0 to 99, and 200 to 399 in two ranges. */
final class SkippedEventsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void pollsResultsAndSkipsInOffsetOrder(int pollDelayMillis) throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.lostBatches = List.of(0L, 2L, 3L);
      sink.endOffset = 500;
      sink.start();
      List<String> polls = new ArrayList<>();

      try (Subscriber subscriber =
          Subscriber.open(new ClientConfig(List.of(), List.of(sink.getAddress())), "default")) {
        assertThat(subscriber.getNextOffset()).isZero();
        Thread.sleep(pollDelayMillis);
        while (subscriber.getNextOffset() < 500) {
          polls.add(describePoll(subscriber) + ", next " + subscriber.getNextOffset());
        }
        subscriber.commit(500);
      }

      assertThat(polls)
          .containsExactly(
              "skipped 0 to 100, next 100",
              "results from 100, next 200",
              "skipped 200 to 300, next 300",
              "skipped 300 to 400, next 400",
              "results from 400, next 500");
      assertThat(sink.committedOffsets).contains(500L);
    }
  }

  private static String describePoll(Subscriber subscriber) throws InterruptedException {
    try {
      return "results from "
          + subscriber.poll(Duration.ofMinutes(1)).get(0).iterator().next().offset();
    } catch (EventsSkippedException e) {
      return "skipped %d to %d".formatted(e.getFirstOffset(), e.getEndOffset());
    }
  }
}
