package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.ArrivalQueue.Arrival;
import io.ecstream.kafka.join.JoinInput.Kind;
import io.ecstream.protocol.InvalidEventException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;

/**
 * Runs the {@link EventJoin} and the {@link GroupJoin} on one partition of ids. Each input is
 * applied when it arrives. Each tick writes the matches that were deferred before the last barrier,
 * and expires the windows that ended before the previous one.
 */
final class JoinProcessor implements Processor<byte[], byte[], Route, byte[]>, JoinOutput {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** A longer time between two ticks is a pause of the process or an outage of Kafka. */
  private static final long MAX_TICK_MILLIS = 5_000;

  /**
   * Bounds one tick of all partitions of this process. One thread can own them all, and it commits
   * only between ticks, while Kafka aborts a transaction after 10 s.
   */
  private static final Duration MAX_TOTAL_WORK_TIME = Duration.ofSeconds(1);

  /** Leaves a part of each tick interval to the inputs. */
  private static final Duration MAX_WORK_TIME = Duration.ofMillis(200);

  /** Bounds the barriers that a partition requests during a backlog. */
  static final int MAX_AWAITED_BARRIER_COUNT = 32;

  /** The times are the values of the processor's fields once {@code barrier} has arrived. */
  private record AwaitedBarrier(
      InputBarrier barrier, long barrierNanos, long previousBarrierNanos) {}

  private final FormatCache<OutputEncoder> encoders;
  private final JoinOptions options;
  private final JoinServices services;

  @SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
  private ProcessorContext<Route, byte[]> context;

  @SuppressWarnings("NullAway.Init")
  private JoinState state;

  @SuppressWarnings("NullAway.Init")
  private EventJoin events;

  @SuppressWarnings("NullAway.Init")
  private GroupJoin groups;

  @SuppressWarnings("NullAway.Init")
  private StateMigration migration;

  /** The headers of the input record that is being applied. */
  private Headers sourceHeaders = new RecordHeaders();

  private long lastTickMillis;

  /** In the order of their requests. */
  private final Deque<AwaitedBarrier> awaitedBarriers = new ArrayDeque<>();

  /** Every record that was in an input topic at this time of the state's clock has arrived. */
  private long barrierNanos;

  /** Every record that was in an input topic at this time precedes {@link #barrierNanos}. */
  private long previousBarrierNanos;

  JoinProcessor(JoinOptions options, JoinServices services) {
    this.encoders = new FormatCache<>(services.latestFormat(), OutputEncoder::new);
    this.options = options;
    this.services = services;
  }

  @Override
  public void init(ProcessorContext<Route, byte[]> context) {
    this.context = context;
    this.state = new JoinState(context);
    this.events = new EventJoin(state, options, this);
    this.groups = new GroupJoin(state, options, this);
    this.migration = new StateMigration(state, options, this, events, groups);
    this.lastTickMillis = Long.MAX_VALUE;
    this.awaitedBarriers.clear();
    this.barrierNanos = -1;
    this.previousBarrierNanos = -1;
    context.schedule(TICK_INTERVAL, PunctuationType.WALL_CLOCK_TIME, _ -> handleTick());
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    advanceClock();
    if (record.value() == null) {
      return; // The tombstone only carries a transaction marker.
    }
    if (RecordCodec.isLegacyRecord(record.value())) {
      if (record.key() != null) {
        migration.addLegacyInput(ByteString.copyFrom(record.key()), record.value());
      }
    } else if (record.key() != null) {
      sourceHeaders = record.headers();
      addInput(JoinInput.parseBytes(record.value()));
    } else {
      handleBarrier(InputBarrier.parseBytes(context.taskId().partition(), record.value()));
    }
  }

  @Override
  public void writeEvent(String stream, ByteString event, double label, double servedPrediction) {
    byte[] key = stream.getBytes(UTF_8);
    byte[] value;
    try {
      value =
          event.isEmpty()
              ? null
              : encoders.getValue().encodeEvent(key, event.toByteArray(), label, servedPrediction);
    } catch (InvalidEventException e) {
      rejectStoredEvent(ByteString.copyFrom(key), event, e);
      return;
    }
    if (value == null) {
      state.incrementCounter(JoinCounter.FEATURELESS_EVENTS);
      return;
    }
    forwardRecord(new Route(Route.Destination.OUTPUT_TOPIC, key), value);
    state.incrementCounter(JoinCounter.LABELLED_EVENTS);
    if (Double.isNaN(servedPrediction)) {
      state.incrementCounter(JoinCounter.AMBIGUOUS_PREDICTIONS);
    }
  }

  @Override
  public void sendInput(JoinInput input) {
    forwardRecord(Route.createInputRoute(input), input.toBytes());
  }

  @Override
  public void rejectRecord(SourceRecord source, String reason) {
    new InvalidRecordHandler(options, services)
        .handleRecord(context, source, sourceHeaders, new InvalidEventException(reason));
  }

  @Override
  public void close() {
    // Kafka Streams also closes a processor whose state it was still restoring.
    if (context != null) {
      services.counters().removeCounts(context.taskId());
    }
  }

  /** The state has neither the event's partition and offset nor its headers. */
  private void rejectStoredEvent(ByteString key, ByteString event, InvalidEventException fault) {
    sourceHeaders = new RecordHeaders();
    rejectRecord(
        new SourceRecord(options.topics().events(), -1, -1, 0, key, event),
        "a waiting event with its label is invalid under the current job: " + fault.getReason());
  }

  private void handleTick() {
    advanceClock();
    state.startTick();
    // A request only after the awaited barrier would add that one's wait to each new match.
    if (awaitedBarriers.isEmpty()
        || (awaitedBarriers.size() < MAX_AWAITED_BARRIER_COUNT
            && state.hasPendingArrivalAfter(awaitedBarriers.getLast().barrierNanos))) {
      requestBarrier();
    }
    // Kafka fences a former owner of the partition only if it commits the offset of a record.
    if (barrierNanos >= 0) {
      state.checkStores();
      state.recordStreamMatching(options.matchesStreams());
      handleDueArrivals();
    }
    state.flushCaches();
    services.counters().publishCounts(context.taskId(), state.readCounters());
  }

  private void handleDueArrivals() {
    // A partition has published its counts before its first barrier arrives.
    long workNanos =
        Math.min(
            MAX_WORK_TIME.toNanos(),
            MAX_TOTAL_WORK_TIME.toNanos() / services.counters().countPartitions());
    long endNanos = services.nanoTime().getAsLong() + workNanos;
    BooleanSupplier isOverdue = () -> services.nanoTime().getAsLong() - endNanos >= 0;
    if (state
        .getPendingArrivals()
        .drainArrivals(barrierNanos, this::completePendingId, isOverdue)) {
      long lastNanos = previousBarrierNanos - TimeUnit.NANOSECONDS.convert(options.window());
      state.getArrivals().drainArrivals(lastNanos, this::expireArrival, isOverdue);
    }
  }

  private void addInput(JoinInput input) {
    state.recordStreamMatching(options.matchesStreams());
    var _ = migration.migrateRecord(RecordCodec.createEventKey(input.getRoutingId(), null));
    if (input.kind() == Kind.GROUP_MEMBER) {
      groups.addInput(input);
    } else if (input.kind() == Kind.GROUP_LABEL) {
      groups.addLabel(input.labelId(), input);
    } else {
      EventSlot slot = events.findSlot(input.eventId(), input.stream());
      if (input.kind() == Kind.LABEL
          && slot.status == EventSlot.Status.MIGRATED_TO_GROUP
          && slot.acceptsStream(input.stream())) {
        groups.addLabel(input.eventId(), input);
      } else {
        events.addInput(slot, input);
      }
    }
  }

  private void completePendingId(Arrival arrival) {
    var _ = migration.migrateRecord(arrival.key());
    events.writeDeferredMatch(arrival.key());
    state.getPendingArrivals().deleteArrival(arrival.nanos());
  }

  private void expireArrival(Arrival arrival) {
    if (RecordCodec.isGroupKey(arrival.key())) {
      groups.expireArrival(arrival);
      return;
    }
    // The migration can replace or delete the arrival.
    Arrival current =
        migration.migrateRecord(arrival.key())
            ? state.getArrivals().readArrival(arrival.nanos())
            : arrival;
    if (current != null) {
      events.expireArrival(current);
    }
  }

  private void handleBarrier(InputBarrier barrier) {
    // A barrier also follows the records of each one that was requested before it.
    while (awaitedBarriers.stream().anyMatch(awaited -> awaited.barrier.equals(barrier))) {
      AwaitedBarrier passed = awaitedBarriers.removeFirst();
      barrierNanos = passed.barrierNanos;
      previousBarrierNanos = passed.previousBarrierNanos;
      if (awaitedBarriers.isEmpty()) {
        requestBarrier();
      }
    }
  }

  private void requestBarrier() {
    var barrier =
        new InputBarrier(context.taskId().partition(), ThreadLocalRandom.current().nextLong());
    awaitedBarriers.add(new AwaitedBarrier(barrier, state.getClockNanos(), barrierNanos));
    services.requestBarrier().accept(barrier);
  }

  private void forwardRecord(Route route, byte[] value) {
    // With the timestamp of an old input, the topic's retention could delete the record at once.
    context.forward(new Record<>(route, value, context.currentSystemTimeMs()));
  }

  private void advanceClock() {
    long nowMillis = context.currentSystemTimeMs();
    state.advanceClock(Math.clamp(nowMillis - lastTickMillis, 0, MAX_TICK_MILLIS));
    lastTickMillis = nowMillis;
  }
}
