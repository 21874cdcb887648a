package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** A store of keys, each with a payload, in the order of their unique, positive arrival times. */
final class ArrivalQueue {
  private static final int SCAN_ARRIVAL_COUNT = 1_000;

  /** Starts a window at {@code nanos} for the record of {@code key} in the {@link JoinState}. */
  record Arrival(long nanos, ByteString key, ByteString payload) {}

  private final KeyValueStore<Long, byte[]> store;

  /** No arrival is below this. A scan from 0 would pass the tombstone of every deleted one. */
  private long firstNanos;

  ArrivalQueue(KeyValueStore<Long, byte[]> store) {
    this.store = store;
  }

  void putArrival(long nanos, ByteString key, ByteString payload) {
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + key.size() + payload.size());
    key.copyTo(value.putInt(key.size()));
    payload.copyTo(value);
    store.put(nanos, value.array());
  }

  @Nullable Arrival readArrival(long nanos) {
    byte[] value = store.get(nanos);
    if (value == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    ByteString key = ByteString.copyFrom(input, input.getInt());
    return new Arrival(nanos, key, ByteString.copyFrom(input));
  }

  /** The arrival must exist. */
  ByteString readPayload(long nanos) {
    return Objects.requireNonNull(readArrival(nanos)).payload();
  }

  void deleteArrival(long nanos) {
    // Unlike delete, this does not read the old value.
    store.put(nanos, null);
  }

  /**
   * Passes the arrivals up to {@code lastNanos} to {@code handler}, which must delete each, until
   * {@code isOverdue} is true after one. Returns whether none remains.
   */
  boolean drainArrivals(long lastNanos, Consumer<Arrival> handler, BooleanSupplier isOverdue) {
    while (firstNanos <= lastNanos) {
      List<Long> times = scanTimes(lastNanos);
      for (long nanos : times) {
        // The handler of an earlier arrival can have changed or deleted this one.
        Arrival arrival = readArrival(nanos);
        if (arrival != null) {
          handler.accept(arrival);
        }
        firstNanos = nanos + 1;
        if (isOverdue.getAsBoolean()) {
          return false;
        }
      }
      if (times.size() < SCAN_ARRIVAL_COUNT) {
        firstNanos = lastNanos + 1;
      }
    }
    return true;
  }

  private List<Long> scanTimes(long lastNanos) {
    List<Long> times = new ArrayList<>();
    try (KeyValueIterator<Long, byte[]> range = store.range(firstNanos, lastNanos)) {
      while (times.size() < SCAN_ARRIVAL_COUNT && range.hasNext()) {
        times.add(range.next().key);
      }
    }
    return times;
  }
}
