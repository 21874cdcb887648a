package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.kafka.format.JoinJson;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;

/** Runs the {@link IdJoin} on one partition of ids, and expires its entries. */
final class JoinProcessor implements Processor<String, byte[], byte[], byte[]> {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  /** A longer time between two ticks is a pause of the process or an outage of Kafka. */
  private static final long MAX_TICK_MILLIS = 5_000;

  private final JoinJson json;
  private final Duration window;
  private final Map<TaskId, Map<JoinCounter, Long>> publishedCounters;

  @SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
  private ProcessorContext<byte[], byte[]> context;

  @SuppressWarnings("NullAway.Init")
  private JoinState state;

  private long lastTickMillis;

  JoinProcessor(
      JoinJson json, Duration window, Map<TaskId, Map<JoinCounter, Long>> publishedCounters) {
    this.json = json;
    this.window = window;
    this.publishedCounters = publishedCounters;
  }

  @Override
  public void init(ProcessorContext<byte[], byte[]> context) {
    this.context = context;
    this.state = new JoinState(context);
    this.lastTickMillis = Long.MAX_VALUE;
    context.schedule(TICK_INTERVAL, PunctuationType.WALL_CLOCK_TIME, _ -> handleTick());
  }

  @Override
  public void process(Record<String, byte[]> record) {
    advanceClock();
    new IdJoin(state, record.key())
        .addInput(JoinInput.parseBytes(record.value()), this::writeEvent);
  }

  @Override
  public void close() {
    // Kafka Streams also closes a processor whose state it was still restoring.
    if (context != null) {
      publishedCounters.remove(context.taskId());
    }
  }

  private void writeEvent(String stream, byte[] event, double label, double servedPrediction) {
    // With the timestamp of an old input, the output topic's retention could delete it at once.
    context.forward(
        new Record<>(
            stream.getBytes(UTF_8),
            json.addLabel(event, label, servedPrediction),
            context.currentSystemTimeMs()));
  }

  private void advanceClock() {
    long nowMillis = context.currentSystemTimeMs();
    state.advanceClock(Math.clamp(nowMillis - lastTickMillis, 0, MAX_TICK_MILLIS));
    lastTickMillis = nowMillis;
  }

  private void handleTick() {
    advanceClock();
    for (JoinState.Arrival arrival : state.takeExpiredArrivals(window)) {
      new IdJoin(state, arrival.id()).expireEntry(arrival.nanos());
    }
    publishedCounters.put(context.taskId(), state.readCounters());
  }
}
