package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.processor.api.ProcessingContext;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;

/**
 * The state stores of one partition. The arrival store is in the order of expiry, and holds the
 * events' JSON, so that a change of an id's entries rewrites only a few bytes.
 *
 * <p>The clock counts only the time during which a join has owned the partition. So neither
 * downtime nor a record's timestamp can expire an event whose label is still unread.
 */
final class JoinState {
  private static final String ENTRY_STORE = "entries";
  private static final String ARRIVAL_STORE = "arrivals";
  private static final String COUNTER_STORE = "counters";
  private static final String CLOCK_KEY = "CLOCK_NANOS";

  /** Identifies the entry of {@code id} that arrived at {@code nanos}. */
  record Arrival(long nanos, String id) {}

  private final KeyValueStore<String, byte[]> entries;
  private final KeyValueStore<Long, byte[]> arrivals;
  private final KeyValueStore<String, Long> counters;
  private long clockNanos;

  /** No arrival is below this. A scan from 0 would pass the tombstone of every deleted one. */
  private long scannedNanos;

  JoinState(ProcessingContext context) {
    this.entries = context.getStateStore(ENTRY_STORE);
    this.arrivals = context.getStateStore(ARRIVAL_STORE);
    this.counters = context.getStateStore(COUNTER_STORE);
    this.clockNanos = readNumber(CLOCK_KEY);
  }

  static Set<StoreBuilder<?>> defineStores() {
    return Set.of(
        Stores.keyValueStoreBuilder(
                Stores.persistentKeyValueStore(ENTRY_STORE), Serdes.String(), Serdes.ByteArray())
            .withCachingEnabled(),
        Stores.keyValueStoreBuilder(
            Stores.persistentKeyValueStore(ARRIVAL_STORE), Serdes.Long(), Serdes.ByteArray()),
        Stores.keyValueStoreBuilder(
                Stores.persistentKeyValueStore(COUNTER_STORE), Serdes.String(), Serdes.Long())
            .withCachingEnabled());
  }

  /** Returns a mutable list, in the order of arrival. */
  List<JoinEntry> readEntries(String id) {
    List<JoinEntry> list = new ArrayList<>();
    ByteBuffer input = ByteBuffer.wrap(Objects.requireNonNullElse(entries.get(id), new byte[0]));
    while (input.hasRemaining()) {
      list.add(JoinEntry.readEntry(input));
    }
    return list;
  }

  void writeEntries(String id, List<JoinEntry> list) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    list.forEach(entry -> output.writeBytes(entry.toBytes()));
    entries.put(id, list.isEmpty() ? null : output.toByteArray());
  }

  /** Starts the window of {@code entry}, and returns it with its time of arrival. */
  JoinEntry addArrival(String id, JoinEntry entry, ByteString json) {
    counters.put(CLOCK_KEY, ++clockNanos);
    byte[] idBytes = id.getBytes(UTF_8);
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + idBytes.length + json.size());
    json.copyTo(value.putInt(idBytes.length).put(idBytes));
    arrivals.put(clockNanos, value.array());
    return new JoinEntry(entry.kind(), clockNanos, entry.stream(), entry.value());
  }

  /** Deletes the arrival of {@code event}, and returns its JSON. */
  byte[] takeJson(JoinEntry event) {
    byte[] value = arrivals.delete(event.arrivalNanos());
    return Arrays.copyOfRange(value, Integer.BYTES + ByteBuffer.wrap(value).getInt(), value.length);
  }

  void deleteArrival(JoinEntry entry) {
    // Unlike delete, this does not read the old value.
    arrivals.put(entry.arrivalNanos(), null);
  }

  /** Returns the arrivals that are older than {@code window}, which the caller must delete. */
  List<Arrival> takeExpiredArrivals(Duration window) {
    long endNanos = clockNanos - TimeUnit.NANOSECONDS.convert(window);
    List<Arrival> expired = new ArrayList<>();
    if (endNanos > scannedNanos) {
      try (KeyValueIterator<Long, byte[]> range = arrivals.range(scannedNanos, endNanos - 1)) {
        range.forEachRemaining(pair -> expired.add(new Arrival(pair.key, decodeId(pair.value))));
      }
      scannedNanos = endNanos;
    }
    return expired;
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

  private long readNumber(String key) {
    return Objects.requireNonNullElse(counters.get(key), 0L);
  }

  private static String decodeId(byte[] value) {
    return new String(value, Integer.BYTES, ByteBuffer.wrap(value).getInt(), UTF_8);
  }
}
