package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.processor.api.ProcessingContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.jspecify.annotations.Nullable;

/**
 * The state stores of one partition. The arrival store is in the order of expiry, and holds the
 * events' JSON, so that a change of an id's entries rewrites only a few bytes. The pending store
 * has the arrivals after which a label may be applied.
 *
 * <p>The clock counts only the time during which a join has owned the partition. So neither
 * downtime nor a record's timestamp can expire an event whose label is still unread.
 */
final class JoinState {
  private static final String ENTRY_STORE = "entries";
  private static final String ARRIVAL_STORE = "arrivals";
  private static final String PENDING_STORE = "pending";
  private static final String COUNTER_STORE = "counters";
  private static final String CLOCK_KEY = "CLOCK_NANOS";
  private static final String SCORED_KEY_PREFIX = "SCORED_NANOS_";

  private final KeyValueStore<byte[], byte[]> entries;
  private final ArrivalQueue arrivals;
  private final ArrivalQueue pendingArrivals;
  private final KeyValueStore<String, Long> counters;

  /** After a kill, each store returns to its own last flush, so each needs its own check. */
  private final List<TombstoneCheck<?>> tombstoneChecks;

  private long clockNanos;

  private boolean hasReplacedSentinel;

  JoinState(ProcessingContext context) {
    this.entries = context.getStateStore(ENTRY_STORE);
    KeyValueStore<Long, byte[]> arrivalStore = context.getStateStore(ARRIVAL_STORE);
    this.arrivals = new ArrivalQueue(arrivalStore);
    this.pendingArrivals = new ArrivalQueue(context.getStateStore(PENDING_STORE));
    this.counters = context.getStateStore(COUNTER_STORE);
    this.tombstoneChecks =
        List.of(
            TombstoneCheck.inspectEntries(entries, context.taskId()),
            TombstoneCheck.inspectArrivals(arrivalStore, context.taskId()));
    this.clockNanos = readNumber(CLOCK_KEY);
  }

  static Set<StoreBuilder<?>> defineStores() {
    return Set.of(
        defineStore(ENTRY_STORE, Serdes.ByteArray(), Serdes.ByteArray()).withCachingEnabled(),
        defineStore(ARRIVAL_STORE, Serdes.Long(), Serdes.ByteArray()),
        defineStore(PENDING_STORE, Serdes.Long(), Serdes.ByteArray()),
        defineStore(COUNTER_STORE, Serdes.String(), Serdes.Long()).withCachingEnabled());
  }

  /** Returns a record of {@link EntryPages}. */
  byte @Nullable [] readEntries(byte[] key) {
    tombstoneChecks.forEach(TombstoneCheck::requireCompleteStore);
    return entries.get(key);
  }

  /** Deletes {@code key} if {@code page} is null. */
  void writeEntries(byte[] key, byte @Nullable [] page) {
    if (!hasReplacedSentinel) {
      replaceSentinels();
    }
    entries.put(key, page);
  }

  /** Only a tick deletes ids, and Kafka Streams commits only between ticks. */
  void startTick() {
    hasReplacedSentinel = false;
  }

  /** Throws TaskCorruptedException if a store differs from its changelog. Adds absent sentinels. */
  void checkStores() {
    tombstoneChecks.forEach(TombstoneCheck::requireCompleteStore);
    if (!tombstoneChecks.stream().allMatch(TombstoneCheck::hasSentinel)) {
      replaceSentinels();
    }
  }

  /** Records that {@code event} has got a result which is certainly its own. */
  void recordScoredEvent(JoinEntry event) {
    String key = SCORED_KEY_PREFIX + event.origin().partition();
    counters.put(key, Math.max(readNumber(key), event.arrivalNanos()));
  }

  /** Returns whether an event of the same input partition arrived later, and has been scored. */
  boolean hasScoredLaterEvent(JoinEntry entry) {
    return readNumber(SCORED_KEY_PREFIX + entry.origin().partition()) > entry.arrivalNanos();
  }

  /** Starts the window of {@code entry}, and returns it with its time of arrival. */
  JoinEntry addArrival(String id, JoinEntry entry, ByteString json) {
    long arrivalNanos = createUniqueTime();
    arrivals.addArrival(arrivalNanos, id, json);
    return entry.withArrival(arrivalNanos);
  }

  void addPendingArrival(long arrivalNanos, String id) {
    pendingArrivals.addArrival(arrivalNanos, id, ByteString.EMPTY);
  }

  byte @Nullable [] readJson(JoinEntry event) {
    return arrivals.readJson(event.arrivalNanos());
  }

  void deleteArrival(long arrivalNanos) {
    arrivals.deleteArrival(arrivalNanos);
  }

  ArrivalQueue getArrivals() {
    return arrivals;
  }

  ArrivalQueue getPendingArrivals() {
    return pendingArrivals;
  }

  long getClockNanos() {
    return clockNanos;
  }

  /** The clock is stored with the next arrival, so a restart can only lengthen a window. */
  void advanceClock(long millis) {
    clockNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  void incrementCounter(JoinCounter counter) {
    counters.put(counter.name(), readNumber(counter.name()) + 1);
  }

  Map<JoinCounter, Long> readCounters() {
    return Stream.of(JoinCounter.values())
        .collect(Collectors.toMap(counter -> counter, counter -> readNumber(counter.name())));
  }

  private void replaceSentinels() {
    long uniqueNumber = createUniqueTime();
    tombstoneChecks.forEach(check -> check.replaceSentinel(uniqueNumber));
    hasReplacedSentinel = true;
  }

  private long createUniqueTime() {
    counters.put(CLOCK_KEY, ++clockNanos);
    return clockNanos;
  }

  private long readNumber(String key) {
    return Objects.requireNonNullElse(counters.get(key), 0L);
  }

  private static <K, V> StoreBuilder<KeyValueStore<K, V>> defineStore(
      String name, Serde<K> keySerde, Serde<V> valueSerde) {
    return Stores.keyValueStoreBuilder(Stores.persistentKeyValueStore(name), keySerde, valueSerde);
  }
}
