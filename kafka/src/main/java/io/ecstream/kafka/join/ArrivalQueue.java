package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** A store of ids, each with an optional JSON text, in the order of their unique arrival times. */
final class ArrivalQueue {
  private static final int SCAN_ARRIVAL_COUNT = 1_000;

  /** Identifies the entry of {@code id} that arrived at {@code nanos}. */
  record Arrival(long nanos, String id) {}

  private final KeyValueStore<Long, byte[]> store;

  /** No arrival is below this. A scan from 0 would pass the tombstone of every deleted one. */
  private long firstNanos;

  ArrivalQueue(KeyValueStore<Long, byte[]> store) {
    this.store = store;
  }

  void addArrival(long nanos, String id, ByteString json) {
    byte[] idBytes = id.getBytes(UTF_8);
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + idBytes.length + json.size());
    json.copyTo(value.putInt(idBytes.length).put(idBytes));
    store.put(nanos, value.array());
  }

  byte @Nullable [] readJson(long nanos) {
    byte[] value = store.get(nanos);
    return value == null
        ? null
        : Arrays.copyOfRange(value, Integer.BYTES + ByteBuffer.wrap(value).getInt(), value.length);
  }

  void deleteArrival(long nanos) {
    // Unlike delete, this does not read the old value.
    store.put(nanos, null);
  }

  /**
   * Passes the arrivals up to {@code lastNanos} to {@code handler}, which must delete each or
   * return false to get it again, until {@code isOverdue} is true after one. Returns whether none
   * remains.
   */
  boolean drainArrivals(long lastNanos, Predicate<Arrival> handler, BooleanSupplier isOverdue) {
    while (firstNanos <= lastNanos) {
      List<Arrival> arrivals = scanArrivals(lastNanos);
      for (Arrival arrival : arrivals) {
        while (!handler.test(arrival)) {
          if (isOverdue.getAsBoolean()) {
            return false;
          }
        }
        firstNanos = arrival.nanos() + 1;
        if (isOverdue.getAsBoolean()) {
          return false;
        }
      }
      if (arrivals.size() < SCAN_ARRIVAL_COUNT) {
        firstNanos = lastNanos + 1;
      }
    }
    return true;
  }

  private List<Arrival> scanArrivals(long lastNanos) {
    List<Arrival> arrivals = new ArrayList<>();
    try (KeyValueIterator<Long, byte[]> range = store.range(firstNanos, lastNanos)) {
      while (arrivals.size() < SCAN_ARRIVAL_COUNT && range.hasNext()) {
        KeyValue<Long, byte[]> pair = range.next();
        int idLength = ByteBuffer.wrap(pair.value).getInt();
        arrivals.add(new Arrival(pair.key, new String(pair.value, Integer.BYTES, idLength, UTF_8)));
      }
    }
    return arrivals;
  }
}
