package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import io.ecstream.kafka.format.JoinJson;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link IdJoin} on one partition of ids. Each tick applies the labels that precede the
 * last barrier, and then expires the entries whose window ended before the previous one.
 */
final class JoinProcessor implements Processor<String, byte[], byte[], byte[]> {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** A longer time between two ticks is a pause of the process or an outage of Kafka. */
  private static final long MAX_TICK_MILLIS = 5_000;

  /**
   * Bounds one tick of all partitions together. One thread can own them all, and it commits only
   * between ticks, while Kafka aborts a transaction after 10 s.
   */
  private static final Duration MAX_TOTAL_WORK_TIME = Duration.ofSeconds(1);

  /** Leaves a part of each tick interval to the inputs. */
  private static final Duration MAX_WORK_TIME = Duration.ofMillis(200);

  private static final int MAX_CACHED_ID_COUNT = 10_000;

  private final FormatCache<JoinJson> json;
  private final JoinOptions options;
  private final JoinServices services;
  private final long workNanos;

  @SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
  private ProcessorContext<byte[], byte[]> context;

  @SuppressWarnings("NullAway.Init")
  private JoinState state;

  /** For recently used ids, the barrier up to which their pending arrivals are applied. */
  private final Map<String, Long> appliedNanosById =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_CACHED_ID_COUNT)
          .<String, Long>build()
          .asMap();

  private long lastTickMillis;
  private @Nullable InputBarrier awaitedBarrier;
  private long awaitedBarrierNanos;

  /** Every record that was in an input topic at this time of the state's clock has arrived. */
  private long barrierNanos;

  /** Every record that was in an input topic at this time precedes {@link #barrierNanos}. */
  private long previousBarrierNanos;

  JoinProcessor(JoinOptions options, JoinServices services) {
    this.json =
        new FormatCache<>(
            services.latestFormat(), format -> new JoinJson(format.names().getJob(), format));
    this.options = options;
    this.services = services;
    this.workNanos =
        Math.min(MAX_WORK_TIME.toNanos(), MAX_TOTAL_WORK_TIME.toNanos() / options.partitionCount());
  }

  @Override
  public void init(ProcessorContext<byte[], byte[]> context) {
    this.context = context;
    this.state = new JoinState(context);
    this.lastTickMillis = Long.MAX_VALUE;
    this.awaitedBarrier = null;
    appliedNanosById.clear();
    this.barrierNanos = -1;
    this.previousBarrierNanos = -1;
    context.schedule(TICK_INTERVAL, PunctuationType.WALL_CLOCK_TIME, _ -> handleTick());
  }

  @Override
  public void process(Record<String, byte[]> record) {
    advanceClock();
    if (record.value() == null) {
      return; // The tombstone only carries a transaction marker.
    }
    if (record.key() != null) {
      addInput(record.key(), JoinInput.parseBytes(record.value()));
    } else if (InputBarrier.parseBytes(context.taskId().partition(), record.value())
        .equals(awaitedBarrier)) {
      previousBarrierNanos = barrierNanos;
      barrierNanos = awaitedBarrierNanos;
      requestBarrier();
    }
  }

  @Override
  public void close() {
    // Kafka Streams also closes a processor whose state it was still restoring.
    if (context != null) {
      services.counters().removeCounts(context.taskId());
    }
  }

  private void handleTick() {
    advanceClock();
    state.startTick();
    if (awaitedBarrier == null) {
      requestBarrier();
    }
    // Kafka fences a former owner of the partition only if it commits the offset of a record.
    if (barrierNanos >= 0) {
      state.checkStores();
      handleDueArrivals();
    }
    services.counters().publishCounts(context.taskId(), state.readCounters());
  }

  private void handleDueArrivals() {
    long endNanos = services.nanoTime().getAsLong() + workNanos;
    BooleanSupplier isOverdue = () -> services.nanoTime().getAsLong() - endNanos >= 0;
    if (state.getPendingArrivals().drainArrivals(barrierNanos, this::applyLabels, isOverdue)) {
      appliedNanosById.clear();
      long lastNanos = previousBarrierNanos - TimeUnit.NANOSECONDS.convert(options.window());
      state
          .getArrivals()
          .drainArrivals(lastNanos, arrival -> expireEntries(arrival, lastNanos), isOverdue);
    }
  }

  /** Reads all pages of an id only once per page of inputs. A later tick pairs their results. */
  private void addInput(String id, JoinInput input) {
    if (input.entry().kind() == JoinEntry.Kind.UNSCORED_EVENT) {
      state.incrementCounter(JoinCounter.KEPT_EVENTS);
    }
    EntryPages pages = new EntryPages(state, id);
    if (pages.hasEarlierPages() && !pages.isNewestPageFull()) {
      JoinEntry entry = state.addArrival(id, input.entry(), input.json());
      pages.appendEntry(entry);
      state.addPendingArrival(entry.arrivalNanos(), id);
    } else {
      openJoin(id, pages).addInput(input, services.maxEntryCount());
    }
  }

  private boolean applyLabels(ArrivalQueue.Arrival arrival) {
    if (arrival.nanos() > appliedNanosById.getOrDefault(arrival.id(), -1L)) {
      IdJoin join = openJoin(arrival.id(), new EntryPages(state, arrival.id()));
      if (!join.applyLabels()) {
        return false;
      }
      // A settled label can turn a waiting one into a repeat, which only the next call removes.
      if (!join.hasChanges()) {
        appliedNanosById.put(arrival.id(), barrierNanos);
      }
    }
    state.getPendingArrivals().deleteArrival(arrival.nanos());
    return true;
  }

  private boolean expireEntries(ArrivalQueue.Arrival arrival, long lastNanos) {
    // The call for an earlier arrival of the id may have deleted this one.
    if (state.getArrivals().readJson(arrival.nanos()) == null) {
      return true;
    }
    // With one call per entry, the expiry of several pages would take quadratic time.
    EntryPages pages = new EntryPages(state, arrival.id());
    return openJoin(arrival.id(), pages)
        .expireEntries(arrival.nanos(), pages.hasEarlierPages() ? lastNanos : arrival.nanos());
  }

  private void requestBarrier() {
    awaitedBarrier =
        new InputBarrier(context.taskId().partition(), ThreadLocalRandom.current().nextLong());
    awaitedBarrierNanos = state.getClockNanos();
    services.requestBarrier().accept(awaitedBarrier);
  }

  private IdJoin openJoin(String id, EntryPages pages) {
    return new IdJoin(state, id, pages, barrierNanos, options, this::writeEvent);
  }

  private void writeEvent(String stream, byte[] event, double label, double servedPrediction) {
    // With the timestamp of an old input, the output topic's retention could delete it at once.
    context.forward(
        new Record<>(
            stream.getBytes(UTF_8),
            json.getValue().addLabel(event, label, servedPrediction),
            context.currentSystemTimeMs()));
  }

  private void advanceClock() {
    long nowMillis = context.currentSystemTimeMs();
    state.advanceClock(Math.clamp(nowMillis - lastTickMillis, 0, MAX_TICK_MILLIS));
    lastTickMillis = nowMillis;
  }
}
