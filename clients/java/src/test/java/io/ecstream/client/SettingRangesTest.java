package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SettingRangesTest {
  private static final Duration MAX_DURATION = ChronoUnit.FOREVER.getDuration();
  private static final Duration MIN_DURATION = Duration.ofSeconds(Long.MIN_VALUE);

  @Test
  void subscribesWithTheLongestTimeout() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.start();
      ClientConfig config = createSinkConfig(sink).withTimeout(MAX_DURATION);
      try (Subscriber subscriber = Subscriber.open(config, "default")) {
        assertThat(subscriber.getNextOffset()).isZero();
      }
    }
  }

  @Test
  void pollReturnsWithTheMostNegativeTimeout() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.start();
      try (Subscriber subscriber = Subscriber.open(createSinkConfig(sink), "default")) {
        assertThat(subscriber.poll(MIN_DURATION)).isEmpty();
      }
    }
  }

  @Test
  void flushReturnsWithTheMostNegativeTimeout() throws Exception {
    try (FakeSource source = new FakeSource(new FakeOrder())) {
      source.refusedSequence = 0;
      source.start();
      Producer producer = Producer.open(createSourceConfig(source), "p");
      try {
        var unused = producer.send(Event.createUnlabelled("s", 0, 1));
        assertThat(producer.flush(MIN_DURATION)).isFalse();
      } finally {
        ProducerTest.closeProducer(producer);
      }
    }
  }

  @Test
  void producesWithTheLargestSettings() throws Exception {
    ProducerOptions options =
        ProducerOptions.DEFAULTS
            .withMaxWindowBytes(Long.MAX_VALUE)
            .withMaxConnectionCount(Integer.MAX_VALUE)
            .withPreferredSourceIndex(Integer.MAX_VALUE);
    try (FakeSource source = new FakeSource(new FakeOrder())) {
      source.start();
      ClientConfig config = createSourceConfig(source).withTimeout(MAX_DURATION);
      try (Producer producer = Producer.open(config, "p", options)) {
        assertThat(producer.send(Event.createUnlabelled("s", 0, 1)).get()).isEqualTo(1);
      }
    }
  }

  @Test
  void namesANegativeSourceIndex() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ProducerOptions.DEFAULTS.withPreferredSourceIndex(-1))
        .withMessageContaining("preferredSourceIndex");
  }

  @Test
  void refusesANegativeOffsetBeforeItFencesTheShard() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.start();
      // FakeSink rejects OpenShards, with a ClientException.
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Subscriber.openShard(createSinkConfig(sink), "default", 0, -1, ""))
          .withMessageContaining("firstOffset");
    }
  }

  private static ClientConfig createSinkConfig(FakeSink sink) {
    return new ClientConfig(List.of(), List.of(sink.getAddress()));
  }

  private static ClientConfig createSourceConfig(FakeSource source) {
    return new ClientConfig(List.of(source.getAddress()), List.of());
  }
}
