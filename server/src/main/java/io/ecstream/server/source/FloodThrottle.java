package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.THROTTLE_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.BatchOrder;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Delays the accepted requests of flooding producers while the {@link FloodWindow} is full. Results
 * leave in one order, so a quiet producer can pass a flood only here (journal/fairness.md).
 */
final class FloodThrottle {
  private record DelayedRequest(PendingRequest request, ByteString payload) {}

  private record ProducerQueue(Queue<DelayedRequest> requests, long lastReleaseNanos) {}

  private final ProducerShares shares;
  private final FloodWindow window;
  private final BiConsumer<PendingRequest, ByteString> output;

  /** The queues that are not empty, in the order of their last release. */
  private final LinkedHashMap<String, ProducerQueue> queuesByProducer = new LinkedHashMap<>();

  private long scoredBatchCount;

  FloodThrottle(
      ProducerShares shares, FloodWindow window, BiConsumer<PendingRequest, ByteString> output) {
    this.shares = shares;
    this.window = window;
    this.output = output;
  }

  /** Queues a request for {@link #poll}. */
  void addRequest(PendingRequest request, ByteString payload) {
    queuesByProducer
        .computeIfAbsent(
            request.range().getProducerId(),
            _ -> new ProducerQueue(new ArrayDeque<>(), request.arrivalNanos()))
        .requests()
        .add(new DelayedRequest(request, payload));
  }

  void recordAnswer(PendingRequest request, BatchOrder order) {
    window.recordAnswer(request, order.getNextOffset());
  }

  /** Notes a sink's first micro-batch without results. */
  void recordSinkProgress(long nextBatch) {
    scoredBatchCount = Math.max(scoredBatchCount, nextBatch);
  }

  /** Releases the requests that may proceed, one per producer in turn. */
  void poll(BatchOrder order, long nowNanos) {
    window.poll(findScoredOffset(order), order.getNextOffset(), nowNanos);
    boolean hasReleased = true;
    while (hasReleased && !queuesByProducer.isEmpty()) {
      hasReleased = false;
      for (String producerId : List.copyOf(queuesByProducer.keySet())) {
        hasReleased |= tryReleaseRequest(producerId, order.getNextOffset(), nowNanos);
      }
    }
  }

  private boolean tryReleaseRequest(String producerId, long endOffset, long nowNanos) {
    ProducerQueue queue = Objects.requireNonNull(queuesByProducer.get(producerId));
    // A producer that has failed over resends these, so they would fill the window with duplicates.
    while (!queue.requests().isEmpty() && queue.requests().element().request().call().isClosed()) {
      shares.removeRequest(queue.requests().remove().request());
    }
    if (queue.requests().isEmpty()) {
      queuesByProducer.remove(producerId);
      return false;
    }
    if (shares.isFlooding(producerId)
        && !window.hasCapacity(endOffset, nowNanos)
        && nowNanos - queue.lastReleaseNanos() < THROTTLE_TIMEOUT_NANOS) {
      return false;
    }
    DelayedRequest delayed = queue.requests().remove();
    queuesByProducer.remove(producerId);
    if (!queue.requests().isEmpty()) {
      queuesByProducer.put(producerId, new ProducerQueue(queue.requests(), nowNanos));
    }
    window.recordRelease(delayed.request(), nowNanos);
    output.accept(delayed.request(), delayed.payload());
    return true;
  }

  private long findScoredOffset(BatchOrder order) {
    long nextBatch = Math.max(scoredBatchCount, order.getCheckpoint().getNextBatch());
    return nextBatch < order.getNextBatch()
        ? order.getBatch(nextBatch).getFirstOffset()
        : order.getNextOffset();
  }
}
