package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.BATCH_LINGER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.RECORD_GROUP_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Packs whole requests into payloads of at most one micro-batch. Under load it releases them in
 * groups, whose records then share their writes, syncs and wake-ups on both holders.
 */
final class MicroBatcher {

  /** With one more request, a payload and its results still fit a log record. */
  private static final int MAX_PAYLOAD_BYTES = 8 << 20;

  /** Keeps the commit, which holds every request's cursor, within the limit of a command. */
  private static final int MAX_RANGE_BYTES = 1 << 20;

  /** A group of this size is released early: it already amortizes its writes. */
  private static final int FULL_GROUP_BYTES = 1 << 20;

  private record SealedBatch(List<PendingRequest> requests, ByteString payload) {}

  private final int eventLimit;
  private final BiConsumer<List<PendingRequest>, ByteString> output;
  private final List<PendingRequest> requests = new ArrayList<>();
  private final List<ByteString> payloads = new ArrayList<>();
  private final List<SealedBatch> sealedBatches = new ArrayList<>();
  private long sealedEventCount;
  private long sealedBytes;
  private long releaseNanos;

  /** Whether the last group had the events of a full micro-batch. */
  private boolean isLoaded;

  private int eventCount;
  private int payloadBytes;
  private int rangeBytes;

  MicroBatcher(int eventLimit, BiConsumer<List<PendingRequest>, ByteString> output) {
    this.eventLimit = eventLimit;
    this.output = output;
  }

  /** A request can exceed {@code eventLimit} after a job update that removed features. */
  void addRequest(PendingRequest request, ByteString payload) {
    if (!requests.isEmpty() && eventCount + request.range().getEventCount() > eventLimit) {
      sealBatch();
    }
    requests.add(request);
    payloads.add(payload);
    eventCount += request.range().getEventCount();
    payloadBytes += Math.max(payload.size(), request.range().getResultBytes());
    rangeBytes += request.range().getSerializedSize();
    if (eventCount >= eventLimit
        || payloadBytes >= MAX_PAYLOAD_BYTES
        || rangeBytes >= MAX_RANGE_BYTES) {
      sealBatch();
    }
  }

  /**
   * Releases a group if one is due. It includes a partial micro-batch once that has lingered, or at
   * once if nothing else is in flight.
   */
  void poll(long nowNanos, boolean isWriterIdle) {
    if (isLoaded
        && sealedBytes < FULL_GROUP_BYTES
        && nowNanos - releaseNanos < RECORD_GROUP_INTERVAL_NANOS) {
      return;
    }
    if (!requests.isEmpty()
        && (isWriterIdle
            || nowNanos - requests.getFirst().arrivalNanos() >= BATCH_LINGER_TIMEOUT_NANOS)) {
      sealBatch();
    }
    if (!sealedBatches.isEmpty()) {
      isLoaded = sealedEventCount >= eventLimit;
      releaseNanos = nowNanos;
      sealedEventCount = 0;
      sealedBytes = 0;
      sealedBatches.forEach(batch -> output.accept(batch.requests(), batch.payload()));
      sealedBatches.clear();
    }
  }

  private void sealBatch() {
    ByteString payload = ByteString.copyFrom(payloads);
    sealedBatches.add(new SealedBatch(List.copyOf(requests), payload));
    sealedBytes += payload.size();
    sealedEventCount += eventCount;
    requests.clear();
    payloads.clear();
    eventCount = 0;
    payloadBytes = 0;
    rangeBytes = 0;
  }
}
