package io.ecstream.bench.load;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.PreparedRequest;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerOptions;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.EventColumns;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Producers of the Java client, with fresh producer ids. */
public final class ClusterProducers implements RequestTarget, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterProducers.class);

  /** Each opening waits for a commit, and concurrent ones share it. */
  private static final int MAX_OPENING_THREAD_COUNT = 64;

  private final Map<Integer, Producer> producerByIndex = new ConcurrentHashMap<>();

  private ClusterProducers() {}

  /**
   * Opens the producers of {@code indexes}. Consecutive indexes prefer consecutive sources.
   *
   * @param connectionCount the most connections to each source; null for the client's default
   */
  public static ClusterProducers open(
      ClientConfig config, List<Integer> indexes, @Nullable Integer connectionCount)
      throws InterruptedException {
    ProducerOptions options =
        connectionCount == null
            ? ProducerOptions.DEFAULTS
            : ProducerOptions.DEFAULTS.withMaxConnectionCount(connectionCount);
    String idPrefix = "bench-" + UUID.randomUUID().toString().substring(0, 8) + "-";
    ClusterProducers producers = new ClusterProducers();
    Queue<Integer> unopenedIndexes = new ConcurrentLinkedQueue<>(indexes);
    try (TaskGroup openers = new TaskGroup()) {
      for (int count = Math.min(indexes.size(), MAX_OPENING_THREAD_COUNT); count > 0; count--) {
        openers.startTask(
            "opener",
            () -> {
              for (Integer index; (index = unopenedIndexes.poll()) != null; ) {
                producers.producerByIndex.put(
                    index,
                    Producer.open(
                        config, idPrefix + index, options.withPreferredSourceIndex(index)));
              }
            });
      }
      openers.awaitTasks();
      return producers;
    } catch (ExecutionException e) {
      producers.close();
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } catch (InterruptedException e) {
      producers.close();
      throw e;
    }
  }

  /** A request counts as refused if its producer saw any refusal while it was uncommitted. */
  @Override
  public Request prepareRequest(int producerIndex, EventColumns events) {
    Producer producer = Objects.requireNonNull(producerByIndex.get(producerIndex));
    PreparedRequest request = producer.prepareRequest(events);
    return () -> {
      long refusalCount = producer.getStatus().refusalCount();
      return producer
          .send(request, ByteString.EMPTY)
          .thenApply(
              _ ->
                  producer.getStatus().refusalCount() == refusalCount
                      ? Acknowledgement.ACCEPTED
                      : Acknowledgement.ACCEPTED_AFTER_REFUSAL);
    };
  }

  @Override
  public void close() {
    for (Producer producer : producerByIndex.values()) {
      try {
        producer.close(Duration.ZERO);
      } catch (UnknownOutcomeException e) {
        LOGGER.warn(e.getMessage());
      }
    }
  }
}
