package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.THROTTLE_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.wire.DriverHeartbeat;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Delays the accepted requests of each producer while its {@link FloodWindow} is full. Results
 * leave in one order, so a quiet producer can pass a flood only here (journal/fairness.md).
 */
final class FloodThrottle {
  private record DelayedRequest(PendingRequest request, ByteString payload) {}

  private record ProducerQueue(Queue<DelayedRequest> requests, long lastReleaseNanos) {}

  private final ProducerShares shares;
  private final FloodWindow window;
  private final Function<ProducerRange, Optional<ProduceResponse>> findFinalResponse;
  private final BiConsumer<PendingRequest, ByteString> output;

  /** The queues that are not empty, in the order of their last release. */
  private final LinkedHashMap<String, ProducerQueue> queuesByProducer = new LinkedHashMap<>();

  private long scoredBatchCount;

  /** {@code findFinalResponse} returns the response to a range that is committed or fenced. */
  FloodThrottle(
      ProducerShares shares,
      FloodWindow window,
      Function<ProducerRange, Optional<ProduceResponse>> findFinalResponse,
      BiConsumer<PendingRequest, ByteString> output) {
    this.shares = shares;
    this.window = window;
    this.findFinalResponse = findFinalResponse;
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
    shares.addReleasedEvents(request.range().getProducerId(), -request.range().getEventCount());
    window.recordAnswer(request, order.getNextOffset());
  }

  void recordHeartbeat(DriverHeartbeat heartbeat, long nowNanos) {
    scoredBatchCount = Math.max(scoredBatchCount, heartbeat.getNextBatch());
    window.recordDriverClock(heartbeat.getClockNanos(), nowNanos);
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
    window.setHasDelayedRequests(!queuesByProducer.isEmpty());
  }

  private boolean tryReleaseRequest(String producerId, long endOffset, long nowNanos) {
    ProducerQueue queue = Objects.requireNonNull(queuesByProducer.get(producerId));
    removeDuplicates(queue.requests());
    if (queue.requests().isEmpty()) {
      queuesByProducer.remove(producerId);
      return false;
    }
    if (!window.hasCapacity(shares.classifyRate(producerId), endOffset, nowNanos)
        && nowNanos - queue.lastReleaseNanos() < THROTTLE_TIMEOUT_NANOS) {
      return false;
    }
    DelayedRequest delayed = queue.requests().remove();
    queuesByProducer.remove(producerId);
    if (!queue.requests().isEmpty()) {
      queuesByProducer.put(producerId, new ProducerQueue(queue.requests(), nowNanos));
    }
    shares.addReleasedEvents(producerId, delayed.request().range().getEventCount());
    window.recordRelease(delayed.request(), nowNanos);
    output.accept(delayed.request(), delayed.payload());
    return true;
  }

  /**
   * Removes the leading requests that are committed, fenced or cancelled. After a refusal or a
   * failover a producer resends every unacknowledged request, and duplicates would fill the window.
   */
  private void removeDuplicates(Queue<DelayedRequest> requests) {
    while (!requests.isEmpty()) {
      PendingRequest request = requests.element().request();
      if (!request.call().isClosed()) {
        Optional<ProduceResponse> response = findFinalResponse.apply(request.range());
        if (response.isEmpty()) {
          return;
        }
        request.call().answerRequest(response.get());
      }
      shares.removeRequest(requests.remove().request());
    }
  }

  private long findScoredOffset(BatchOrder order) {
    long nextBatch = Math.max(scoredBatchCount, order.getCheckpoint().getNextBatch());
    return nextBatch < order.getNextBatch()
        ? order.getBatch(nextBatch).getFirstOffset()
        : order.getNextOffset();
  }
}
