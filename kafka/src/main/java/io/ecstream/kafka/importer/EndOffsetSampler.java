package io.ecstream.kafka.importer;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.loss.TopicPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;

/**
 * Requests the end offsets of some partitions on its own thread. Unread records accumulate while
 * the sending thread waits for the cluster, so that thread cannot observe them.
 */
final class EndOffsetSampler implements AutoCloseable {
  record Sample(int partition, OffsetAndMetadata end) {}

  private record Key(int leaderEpoch, int partition) {}

  private final NavigableMap<Key, Sample> samples =
      new ConcurrentSkipListMap<>(
          Comparator.comparingInt(Key::leaderEpoch).thenComparingInt(Key::partition));
  private final Thread thread;

  EndOffsetSampler(Supplier<Future<Map<Integer, OffsetAndMetadata>>> request, Duration interval) {
    this.thread = Thread.startVirtualThread(() -> repeatRequest(request, interval));
  }

  /** Removes and returns the last sample of each leader epoch and partition, by rising epoch. */
  List<Sample> takeSamples() {
    List<Sample> taken = new ArrayList<>();
    for (var entry = samples.pollFirstEntry(); entry != null; entry = samples.pollFirstEntry()) {
      taken.add(entry.getValue());
    }
    return taken;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void repeatRequest(
      Supplier<Future<Map<Integer, OffsetAndMetadata>>> request, Duration interval) {
    try {
      while (true) {
        Thread.sleep(interval);
        try {
          KafkaClients.awaitResult(request.get()).forEach(this::addSample);
        } catch (KafkaException _) {
          // A leaderless partition must not stop the import of the others.
        }
      }
    } catch (InterruptedException _) {
      // The sampler is closed.
    }
  }

  private void addSample(int partition, OffsetAndMetadata end) {
    samples.put(new Key(TopicPosition.getEpoch(end), partition), new Sample(partition, end));
  }
}
