package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.processor.api.ProcessingContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.jspecify.annotations.Nullable;

/**
 * The state stores of one partition. The entry store has each {@link EventSlot} and {@link
 * LabelGroup}. The arrival store is in the order of expiry, and holds the events' JSON, so that a
 * change of a slot rewrites only a few bytes. The pending store names the ids that can have a
 * complete match after the next barrier: deferred ones, and those of an earlier release.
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
  private static final String MATCH_STREAMS_KEY = "MATCH_STREAMS";

  private final KeyValueStore<byte[], byte[]> entries;
  private final ArrivalQueue arrivals;
  private final ArrivalQueue pendingArrivals;
  private final KeyValueStore<String, Long> counters;

  /** After a kill, each store returns to its own last flush, so each needs its own check. */
  private final List<TombstoneCheck<?>> tombstoneChecks;

  private long clockNanos;
  private long lastPendingNanos;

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

  /** Returns a slot, a group or a record of {@link LegacyPages}. */
  byte @Nullable [] readRecord(ByteString key) {
    tombstoneChecks.forEach(TombstoneCheck::requireCompleteStore);
    return entries.get(key.toByteArray());
  }

  /** Deletes {@code key} if {@code record} is null. */
  void writeRecord(ByteString key, byte @Nullable [] record) {
    if (!hasReplacedSentinel) {
      replaceSentinels();
    }
    entries.put(key.toByteArray(), record);
  }

  /** Only a tick deletes ids, and Kafka Streams commits only between ticks. */
  void startTick() {
    hasReplacedSentinel = false;
  }

  /**
   * Starts the cached changes' writes to the changelogs. A commit would write those of one
   * partition at a time, and wait for Kafka after each. No public API of Kafka Streams does this.
   */
  void flushCaches() {
    ((CachedStateStore<?, ?>) entries).flushCache();
    ((CachedStateStore<?, ?>) counters).flushCache();
  }

  /** Throws TaskCorruptedException if a store differs from its changelog. Adds absent sentinels. */
  void checkStores() {
    tombstoneChecks.forEach(TombstoneCheck::requireCompleteStore);
    if (!tombstoneChecks.stream().allMatch(TombstoneCheck::hasSentinel)) {
      replaceSentinels();
    }
  }

  /** Throws if keys with a stream were stored, which a join without that option would not find. */
  void recordStreamMatching(boolean matchesStreams) {
    boolean hasMatchedStreams = readNumber(MATCH_STREAMS_KEY) != 0;
    if (hasMatchedStreams && !matchesStreams) {
      throw new KafkaException(
          "the join's state was written with --match-streams; pass that option, or a new --application-id");
    }
    if (matchesStreams && !hasMatchedStreams) {
      counters.put(MATCH_STREAMS_KEY, 1L);
    }
  }

  /** Starts a window for the record of {@code key}, and returns its time of arrival. */
  long addArrival(ByteString key, ByteString payload) {
    long arrivalNanos = createUniqueTime();
    arrivals.putArrival(arrivalNanos, key, payload);
    return arrivalNanos;
  }

  /** {@code key} becomes due with the first barrier that is requested after this call. */
  void addPendingArrival(ByteString key) {
    lastPendingNanos = createUniqueTime();
    pendingArrivals.putArrival(lastPendingNanos, key, ByteString.EMPTY);
  }

  /** Considers only the calls of {@link #addPendingArrival} on this instance. */
  boolean hasPendingArrivalAfter(long nanos) {
    return lastPendingNanos > nanos;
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
