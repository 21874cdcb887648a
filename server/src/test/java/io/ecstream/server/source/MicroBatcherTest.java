package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.RECORD_GROUP_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MicroBatcherTest {
  private final List<String> payloads = new ArrayList<>();
  private final MicroBatcher batcher =
      new MicroBatcher(3, (_, payload) -> payloads.add(payload.toStringUtf8()));

  @Test
  void releasesSingleEventsAtOnceWhileIdle() {
    addAndPoll("a", 0);
    addAndPoll("b", 1);

    assertThat(payloads).containsExactly("a", "b");
  }

  @Test
  void releasesOneGroupPerIntervalUnderLoad() {
    addAndPoll("abc", 0);
    addAndPoll("def", 1);
    addAndPoll("g", 2);
    addAndPoll("h", RECORD_GROUP_INTERVAL_NANOS - 1);
    assertThat(payloads).containsExactly("abc");

    batcher.poll(RECORD_GROUP_INTERVAL_NANOS, true);
    assertThat(payloads).containsExactly("abc", "def", "gh");
  }

  @Test
  void releasesALargeGroupEarly() {
    addAndPoll("abc", 0);
    addAndPoll("d".repeat(1 << 20), 1);

    assertThat(payloads.size()).isEqualTo(2);
  }

  /** Adds a request with one event for each character of {@code payload}. */
  private void addAndPoll(String payload, long nowNanos) {
    ProducerRange range = ProducerRange.newBuilder().setEventCount(payload.length()).build();
    batcher.addRequest(
        new PendingRequest(
            new ProduceCall(new FloodThrottleTest.DiscardingStream()), range, 0, nowNanos),
        ByteString.copyFromUtf8(payload));
    batcher.poll(nowNanos, true);
  }
}
